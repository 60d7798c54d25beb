# 193. An inventory of an older format ended the device with a traceback

**Showed.** After an upgrade, every device failed at its start with a `ValueError`.

**Found by.** A tester of the operator's commands.

**Cause.** Only an inventory with a wrong checksum was taken for lost.

**Fix.** So is one that cannot be parsed.

**Test.** `test_an_inventory_of_another_format_counts_as_lost`.

**Cost.** Such a device goes on as after a lost state folder, under its own name.
