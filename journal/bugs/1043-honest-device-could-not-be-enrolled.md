# 1043. After the upgrade shut an honest device out, every token for it was refused

**Found by** a model testing the fix of 932.

**How it showed.** A device had taken two names under 0.2.0, and the second was revoked. The changelog's cure, a token for its first name, ended with "has been revoked".

**Cause.** The key was judged by its last name, before the rule that asks for a new key.

**Fix.** A key that the token's own name has had, and lost, is judged by that name. It is still never admitted.

**Test.** `test_a_device_whose_spare_name_was_revoked_is_asked_for_a_new_key_under_its_other`.

**Cost.** None.
