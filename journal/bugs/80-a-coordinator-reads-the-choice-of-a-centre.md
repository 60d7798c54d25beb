# 80. A dishonest coordinator can read a secret from the choice of a centre

**Open.**

**Showed.** Knowing a device's other 63 examples, a coordinator that made up centres found a name among 10,000 in 14 questions.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** A device chooses among the centres by its sketches without noise, and answers as often as it is asked.

**Fix.** None was kept. Choosing by the noised fingerprint alone would keep the guarantee, and was tried with exact centres. These shares of
devices then chose another task's cluster:

| Examples | 16 | 32 | 64 | 128 | 256 |
| --- | --- | --- | --- | --- | --- |
| Four tasks of real text, noised | 41% | 27% | 15% | 11% | 8% |
| ... as shipped | 3% | 1% | 2% | 2% | 2% |
| Twins, noised | 50% | 50% | 48% | 19% | 0% |
| ... as shipped | 4% | 4% | 0% | 0% | 0% |

That is [bug 30](30-a-few-examples-were-placed-by-noise.md) for everyone, and a wrong adapter is the worse fault. A limit on the questions
does not help, since one tells two examples apart. The choice now uses another distance, which the attack that was run does not know, but that is no defence.

A second attempt gave the choice noise of its own, drawn once so that it cannot be averaged away, and smaller than a fingerprint's. One question then
told two names apart, in one of 64 examples, and devices with 16, 32 and 64 examples chose another task's centre, as follows:

| Noise on the sum | Told apart | Real text | Python, C and prose | Twins |
| --- | --- | --- | --- | --- |
| None, as shipped | 100% | 0, 0, 0% | 1, 1, 1% | 10, 3, 1% |
| 0.5, and any more | 100%, by the spread | | | |
| 0.5, with answers that occur once left out of the spread | 59 to 69% | 1, 0, 0% | 6, 0, 0% | 15, 4, 2% |
| 1.4, likewise | 57% | 11, 2, 0% | 30, 8, 1% | 28, 21, 9% |
| 4, a fingerprint's, likewise | | 42, 21, 9% | 53, 34, 14% | 48, 39, 34% |

The *spread* is how the device's own examples vary, by which it weighs a distance. Two centres can ask about that alone. The third row beats the attack that was
run, but it lets noise place more small devices, and it bounds nothing. An example that differs more than a name does shows through it. A coordinator
also says where a device's queue begins, so it can ask about the last 16 examples, or about many sets that each get new noise. And whether a device has a centre's
favourite label must depend on single answers, or depots would be taken for tasks. It was not kept.

A budget of questions was measured too. An honest first night of 28 devices that call in waves asks seven, and with 48 centres in each, five to eight found a name
among a thousand in four tries of twelve.

[The noised vote](../voting.md) was tried for runs of every length, on public text. It placed all 138 runs of 300 rightly, but 19 of 1,242 runs of 16 to 32 wrongly, where the odds misplace 9.
And it would close only the choice. A vote cannot say that a run fits no cluster, so founding would still need the odds for each centre, which tell more. It was not kept.

**Test.** `test_made_up_centres_tell_one_example_from_another_no_better_than_a_fingerprint`, an expected failure.

**Cost.** None.

**Since 0.4.0.** It is in the threat model, since coordinators are trusted. The expected failure now asserts what that page says.
