# NN. A missing label was taught as the word NaN

**Showed.** `{"text": ..., "label": NaN}`, as Python writes a table's empty cell, was trained.

**Cause.** Any number was a label.

**Fix.** The line is broken, with that reason.

**Test.** `tests/model/test_marks.py`.

**Cost.** None.
