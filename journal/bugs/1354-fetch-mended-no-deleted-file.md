# 1354. `fetch` and `ask` mended no deleted `config.json`

**Showed.** They said that no device had trained in that folder.

**Found by.** A model testing devices.

**Cause.** That file stood for the device, and only files that were there were checked.

**Fix.** The model's folder stands for it, and a missing file that measuring needs counts as damaged.

**Test.** `test_fetch_mends_a_deleted_file`.

**Cost.** None.
