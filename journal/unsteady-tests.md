# Tests that fail now and then

One such failure stops a release, and a rate of 1 in 300 does not show in ten runs. So a model logged the values in each *passing* comparison (pytest's `enable_assertion_pass_hook`), ran the tests more than once, and looked at those that varied near their limit. Most runs had a test on each core, which is four times CI's load.

## Mended

| Test | Cause | Now |
| --- | --- | --- |
| `test_the_attack_wins_if_noise_is_drawn_afresh_every_night` | It asserts a rate on the system's own noise. The attack was right in 84.6% of 1,500 trials, so 60 trials miss the bound of 70% one time in 300 | 240 trials, and the same bound: one time in 10^8 |
| `test_memory_is_flat_in_the_number_of_updates` | It failed once. A full collection empties the interpreter's free lists, and their refilling was traced: 2.75 MB against a limit of 2.73, where 2.58 is usual | A first pass fills them, and the collector is off |
| `test_each_trouble_really_happens` | It failed once, with no cached bytecode: [1890](bugs/1890-an-emulated-device-paid-for-an-import-out-of-its-allowance.md) | The emulator is mended |
| `test_a_falsehood_is_found[skip_a_device_with_no_fault]` | It stopped a release. It takes out a sound device's last update, which in that run had 2 examples. F4's check allowed up to 8 to be missing, and the device had held back only 6 | The check wants just as many missing as the device says that it holds back. Each falsehood was also planted at up to 80 other places in 12 runs, and eleven that could miss now pick a place where they are false |
| `test_a_version_whose_lead_is_lost_does_not_count_as_stored` | It failed once. A deletion returns after two nodes, and the third then supplied the blob. With one node's link slowed, that happened in 8 tries of 12 | It and six like it delete on all three nodes: 0 of 12. `test_blobs.py` waits for the files to go before it reads |
| Three tests of Hypothesis | Each case had its default deadline of 0.2 s. None was seen to miss it | No deadline |

## Not changed

| Test | What is known |
| --- | --- |
| `test_fuzz.py` | A coordinator reads the ledger to its end before it refuses a token, and asks for another try if that takes 3 s. That is the right answer, and the test would fail again in such a stall |
| The rolling restart | A split server ends a leg that no owner has named for 15 s, or for 6 s if it is cut off. Which it was is not known, since the logs are gone. On shared cores the longest silence was 2.7 s |
| `test_the_operator_can_go_on_without_a_node_that_will_never_return` | Its client gives up after 30 s. Nine further runs passed, so it was not traced further |
| `test_draining.py`, the latecomer of `test_company.py`, `test_unread_after_a_loss.py` | Four runs each passed, and the latecomer had every label right in each that was read. Not reproduced |
| About 25 tests that place real devices among several clusters | Their fingerprints have the system's noise. Each passed, and their rate of failure was not measured |

## Steady

- Each of the 56 expected failures failed in all of 11 runs, and no figure that varied was near its limit.
- Each of the rig's falsehoods was caught in two runs, and with 16 other choices of the leg, version and call that they are planted in.
- Hypothesis found nothing in 10,000 cases of each of four unseeded tests, nor in 1,200 of the fifth.
