# 1662. A wiped device with another `--field` trained its files again

**Found by.** A model, as a remainder of bug 1380.

**Showed.** A device lost its state folder, and was started again without one of its `--field`s. Lines that it had saved were acknowledged again in silence.

**Cause.** Every hash in a bookmark depends on the fields, and a file that matched none was new.

**Fix.** The bookmark has a hash of the fields. If that differs and saved lines are not found, the first reading that has any file parks the untrained lines of all.

**Test.** `test_files_that_are_read_by_other_fields_after_a_loss_are_parked_once`.

**Cost.** Four bytes. New lines are parked with the old, once. Clones with different fields park each other's new lines. A bookmark of 0.2.0 has no such hash.
