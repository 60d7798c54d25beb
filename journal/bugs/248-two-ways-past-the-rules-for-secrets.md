# 248. A speaker's number passed the rules for secrets, and a second finder of the same name erased nothing

**Showed.** In a log of messages whose speakers are phone numbers, the number in the text was replaced and the speaker's was trained. And a device that was given
`--finder b:find` beside `a:find` went on measuring with held-back examples that had what the new one finds.

**Found by.** A tester of the device.

**Cause.** No `role` was searched, lest a rule change one that a template looks for. A rule was known by its function's bare name, and rules were compared as sets.

**Fix.** Only the usual roles are left alone. A function is known by its module and qualified name, and rules of one name are counted.

**Test.** `test_so_is_a_speaker_that_is_none_of_the_usual_roles` and `test_nor_one_that_is_called_as_an_old_one_is`.

**Cost.** None. A function whose code changes under the same name is still the same rule: run `fleettune forget` then.
