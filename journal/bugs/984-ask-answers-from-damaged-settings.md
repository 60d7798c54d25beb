# 984. `ask --state` answers from damaged settings files, and `fetch` mends none

**Showed.** One flipped bit in `adapter_config.json`, or in the chat template, changed the answer, and `ask` ended with 0. With one in `model/config.json`, `ask` and `fetch` failed with wrong advice.

**Found by.** A model testing the fix of 914.

**Cause.** `adapter_config.json` is only parsed. The chat template is in no hash. `config.json` is parsed before it is checked.

**Open.** No fix was tried. Each file would have to be checked before it is used.

**Test.** An expected failure in `tests/ops/operator/test_open_bugs.py`. It covers only `fetch` and `adapter_config.json`.
