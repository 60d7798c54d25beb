# 1230. Three tables were misread with code 0

**Showed.** Sound rows above the header were dropped as titles. A joined table with its columns in another order had prompts and answers swapped. An empty answer in a template was trained as "Send it to .".

**Found by.** A model testing the device.

**Cause.** Any line above the header was a title, only an equal header was a header, and a template's own words made its answer non-empty.

**Fix.** A row above the header that makes an example is broken. A second, different header refuses the file, even where it has run into the row before. A prompt or answer whose fields are all empty is empty. In a table of one column any line makes an example, so none is a title.

**Test.** `tests/device/test_files.py`.

**Cost.** A title with a cell for each column, as over a table of one, must be removed, or passed over with `--skip-broken`.
