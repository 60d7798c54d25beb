# 96. An adapter in the model's folder was ignored

**Showed.** A folder with an `adapter_config.json` beside its weights was trained as the plain model, where transformers
adds the adapter.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** Nothing looked for that file.

**Fix.** The folder is refused, with the advice to merge the adapter or move it away.

**Test.** `tests/model/test_as_transformers.py`, `test_a_stray_file_of_weights_is_left_alone`.

**Cost.** None.
