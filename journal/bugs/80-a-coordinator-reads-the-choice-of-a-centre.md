# 80. A dishonest coordinator can read a secret from the choice of a centre

**Open.**

**Showed.** Knowing a device's other 63 examples, a coordinator that made up centres found a name among 10,000 in 14 questions.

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

**Test.** `test_made_up_centres_tell_one_example_from_another_no_better_than_a_fingerprint`, an expected failure.

**Cost.** None.
