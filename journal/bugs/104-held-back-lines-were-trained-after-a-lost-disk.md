# 104. Held-back lines were trained after a lost disk

**Showed.** A run of faults trained 8 examples that had been held back and measured. In generated histories with nights
cut short, a lost or old disk did that one time in four. With new lines put on top of files, saved lines were trained
twice as well.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** The bookmark describes six spans, and takes the rest for the openings of files. It chose the six latest. But
held-back lines bear the position at which their night began, and lie below lines that are trained later. Once such a
span was not among the six, nothing described it, and its lines were new.

**Fix.** A span ranks at least as high as any above it in its file, and highest if untrained lines lie above it. So what
is left over is always a file's opening. On an old disk, a span that it knows already also marks where that opening
ends.

**Test.** `tests/device/test_bookmark.py`.

**Cost.** None in size. Where over six spans lie below untrained lines, some files are unsure after a loss.
