# 1841. On a full disk, `rollback --descendants withdraw` said that it was done, and left the bad release

**Found by.** A model testing the operator's commands.

**Showed.** The disk of `authority/` was full. The command said "It is done, but", and `export` still gave the bad version.

**Cause.** The descendants go first, and the first one's failed note ended the command.

**Fix.** It rolls all of them back, and then says which note is missing.

**Test.** `test_a_rollback_goes_on_from_its_descendants_though_it_cannot_be_noted`.

**Cost.** None.
