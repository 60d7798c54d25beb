# 721. A clone ignored a token for its own name

**Showed.** `status` says to enroll each clone under its own name. A clone that was given such a token kept the shared name, and said nothing.

**Found by.** A model testing privacy, on `66e4b0a1`.

**Cause.** A device that had joined took only addresses from a token, and never read its name.

**Fix.** It refuses a token that is neither for its name nor for its depot, and lists what to remove to part a clone. It does not take the name by itself: a token given by mistake would then have its saved examples trained again.

**Test.** `test_a_clone_refuses_a_token_for_another_name_and_says_how_to_part_it`, in `tests/security/test_one_name.py`.

**Cost.** A device that was started with another's token, for its addresses, now needs its own or none.
