# 1332. Around an upgrade, two messages gave wrong advice

**Found by** a model testing upgrades.

**How it showed.** On a full disk, `upgrade` named a scratch folder that had gone, and advised `trim`, which cannot run then. On a read-only one it gave a traceback. An old device was told to ask for a new token, though its own was good.

**Cause.** Each used the words of the usual case.

**Fix.** The real folder is named, and the advice is to mend the disk and run `upgrade` again. The device is told to upgrade, and to give the same token.

**Test.** `test_an_upgrade_onto_a_bad_disk_ends_with_advice_that_can_be_followed`, and `test_a_device_of_another_release_cannot_join_since_it_does_not_say_its_former_names`.

**Cost.** None.
