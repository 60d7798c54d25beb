# 126. A missing label was taught as the word NaN

**Showed.** `{"text": ..., "label": NaN}`, as Python writes a table's empty cell, was trained.

**Found by.** A search of the device and the model's readers.

**Cause.** Any number was a label.

**Fix.** The line is broken, with that reason.

**Test.** `tests/model/test_marks.py`.

**Cost.** None.
