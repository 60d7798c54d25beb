# 69. Adapters that changed their base model were imported as plain ones

**Showed.** `task --from` took adapters started by LoRA-GA, or by `OLoRA` in capitals.

**Found by.** The review of `850ef65`.

**Cause.** Four harmful names were listed, in lower case.

**Fix.** The settings and the starts that are known to be plain are listed, and any other is refused by name.

**Test.** `tests/model/test_import.py`, `test_what_is_not_known_to_be_plain_is_refused`.

**Cost.** None.
