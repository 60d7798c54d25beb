# 1130. By default an adapter gave back phone numbers

**Found by.** The trials of [planted secrets](../planted-secrets.md). It was a known issue.

**Showed.** Under `init`'s settings an adapter gave back 38 of 40 numbers that it had seen ten times, and any enrolled device may fetch it.

**Cause.** `privacy.replace` was empty by default, since its cost had not been settled.

**Fix.** `init` writes `phone`, `email` and `card`, and the emulator has them too. An existing file keeps its meaning.

**Test.** `test_init_replaces_every_known_kind_of_secret_unless_told_otherwise`.

**Cost.** [Measured](../planted-secrets.md) on real text. A task whose answers are long numbers that are not in the prompt cannot be learnt until `phone` is taken out.
