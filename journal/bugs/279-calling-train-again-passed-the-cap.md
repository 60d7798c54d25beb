# 279. Calling `train` again passed the byte cap

**Showed.** An application that called `train` until all was acknowledged had spent 3.3 MB of a cap of 3 after 85 calls in 150 s.

**Found by.** A tester of devices.

**Cause.** At the cap `train` returns while the round is open. Each later call joined that round again, at about 10 KB, only to stop at once.

**Fix.** The notes have the round in which the cap last stopped the device, and that cap. Under the same cap, `train` waits for a later round, in a new process too. The calls of that wait are those of any waiting device, which the README's known issues describe.

A tester of this fix had that round's number come again after a restore, and the device sat it out. The note now goes with the round's count.

**Test.** `test_a_second_call_of_train_at_the_cap_waits_for_the_next_round_unless_it_is_raised`, and the next.

**Cost.** One more field in the notes. A second call at the cap does not return until the next round, or `stop`.
