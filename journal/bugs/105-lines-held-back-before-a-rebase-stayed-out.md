# 105. Lines that were held back before a restore or a rebase could stay out of training

**Showed.** After a rebase, a line that had been held back and had left the folder came back, and was left out as
perhaps trained, though nothing was.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** When the position went back, holding back was undone only for lines that were still in a file.

**Fix.** It is undone for gone lines too, like their saving.

**Test.** `tests/device/test_setbacks.py`.

**Cost.** None.
