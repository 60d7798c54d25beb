# 1103. Three ways left secrets within reach on a device's disk

**Found by.** A model that read the code.

**Showed.** If the disk was too full to erase as a device started with a new `--replace`, `fetch` still used its held-back examples. A killed `forget` left `examples.db.draft`, with the text that waited. And any user could read `notes.json`, which has the rules, and a rule may spell out a secret.

**Cause.** The first was known only to the device's process. The draft was removed only by the next `forget`. The notes had the default mode.

**Fix.** An empty file withdraws the held-back examples for all processes. Any write removes the draft. The notes have mode 0600.

**Test.** `tests/device/test_awkward_disks.py`.

**Cost.** None. A disk that cannot even make an empty file still leaves the first case.
