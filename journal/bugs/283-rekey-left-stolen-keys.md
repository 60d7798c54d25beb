# 283. `rekey` left the stolen keys of a server that was not in the file

**Showed.** `split` went from 2 to 1, the keys were replaced, and `split` went back to 2. `fleettune keys` said that every server had its keys, and split-2 started with the stolen ones, trusting only the stolen authority.

**Found by.** A tester of the operator's commands.

**Cause.** `rekey` wrote over the keys of the file's servers only, and a server counts as equipped if it has a certificate.

**Fix.** `rekey` first removes every server's certificate under `keys/`. Comparing certificates with the authority was not chosen: on a machine with an old copy of the authority, `up` would then put stolen keys over new ones.

**Test.** `test_a_server_that_was_out_of_the_file_at_a_rekey_comes_back_without_the_stolen_keys` in `tests/ops/operator/test_founding.py`.

**Cost.** None.
