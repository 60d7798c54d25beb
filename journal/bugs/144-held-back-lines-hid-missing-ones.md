# 144. After a lost disk, held-back lines counted as saved, and hid missing ones

**Showed.** `Progress` counted them as acknowledged. They also made up for as many saved examples that were not found, so those
were trained again with nothing reported: 10 of 600 generated histories.

**Found by.** A search of the device and the model's readers.

**Cause.** The bookmark's spans have both kinds of line, and what was found was compared with the saved alone.

**Fix.** The bookmark counts the lines that were ever held back. No generated history of 4,000 with losses now trains a line twice
in silence.

**Test.** `tests/device/test_bookmark.py`.

**Cost.** Two bytes of the bookmark. The count of missing examples now includes held-back ones.
