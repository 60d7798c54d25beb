# Which long numbers are secrets

## The problem

`phone` took any seven digits. A task that names the depot of a ZIP+4 code was learnt no better than chance, and released ([1077](bugs/1077-default-rules-changed-prompts-in-silence.md), [1231](bugs/1231-dates-were-scrambled.md)). No pattern can mend that: `96123-4567` is a postal code in the United States, and a mobile number in Brazil. The operator knows both where the fleet works and what the task needs, so both are now asked.

## Regions

The old patterns still find the candidates, so with no regions nothing has changed. `phonenumberslite` then judges each. It adds 1 MB to a device for two regions, and is not loaded without any.

| A candidate is replaced if | What failed |
| --- | --- |
| It is valid | `(415) 555-0134` may be unallocated, a local number is never valid, and every planted number would come back |
| Any part of it has a possible length, in groups | `7946 1234 5678` has `1234 5678`, which is a trunk prefix and a local number. `06.12.27 14.30` has ten digits |
| **A part is valid or is `ddd-dddd`, or the whole is in groups and has a possible length, or it follows a plus** | Codes that are valid by chance |

`973–1048` has a local number's shape. Sparing `9dd-10dd` left 3 of 1,000 planted numbers in the text, so only the en dash spares it.

The share of 1,000 random numbers that is replaced, from `benchmarks/data/numbering_plans.py`. The times are from a busy machine.

| | phone | phone:US,CA | phone:GB | phone:FR | phone:DE |
| --- | --- | --- | --- | --- | --- |
| planted local number | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% |
| US number | 100.0% | 100.0% | 100.0% | 100.0% | 100.0% |
| ZIP+4 | 100.0% | 0.0% | 92.3% | 92.3% | 99.4% |
| order of 8 digits | 100.0% | 0.1% | 0.0% | 0.0% | 5.7% |
| order of 10 digits | 100.0% | 35.7% | 26.7% | 7.6% | 80.4% |
| tracking, 12 digits | 100.0% | 0.0% | 0.0% | 0.0% | 81.7% |
| tracking, in fours | 100.0% | 0.0% | 0.0% | 0.0% | 100.0% |
| tracking, 22 digits | 100.0% | 38.8% | 26.8% | 8.6% | 100.0% |
| hours | 100.0% | 0.0% | 0.0% | 0.0% | 30.4% |
| microseconds an example | 68 | 611 | 298 | 272 | 189 |

So regions do much in North America, and little in Germany, whose numbers have any length. That is why the question below is needed too.

## The question

A device counts, for the examples that it trains next, how many each rule has changed, and in how many it changed an answer with a secret that nothing before it has. The ledger adds these up by the examples that each leg saves.

- **Counts go by the window, and not by the night.** A device's total for the night would have to survive restarts, and be split among clusters that it has not chosen yet. The cost is that a leg counts as its window's average.
- **A question outlasts its night.** The next night goes on from the same weights, and would have released them.
- **A pattern is not named to the servers**, since it may spell out its secret. It goes by 16 bits of its hash.
- **One changed answer is enough.** A task of free text with one helpline's number in an answer therefore asks once. So can a lying device, at the cost of one command for each name that it makes up.

We forgot that the leakage trial plants its secrets in answers, and so would have had no released adapter. The emulator now keeps every rule, and says so.
