# One order of waits

**The problem.** A device that waits for company, and a stray that waits for founders, each worked out alone who might still come. So they [waited for each other](bugs/582-a-device-waits-for-company-that-cannot-come.md) until a timer ran out.

**The choice.** Waits are ordered: company in each cluster, by its founding, and founders last (`coordinator/rounds/waits.py`). No device waits for one whose wait is later, and the later one rehearses meanwhile.

| Option | What is wrong with it |
| --- | --- |
| Leave every stray out of a cluster's members | On a first night all devices are strays, so the first to call after the census would have a quorum of one. Reasoned, not run |
| Infer "waits for founders" from a census that is over | The same, until each stray has called again |
| **Record it, with the number of clusters that its work is unlike** | One more record for each stray. A founding makes them all members again, so a new cluster's first caller has its quorum |

**The check.** `tests/coordinator/test_waits.py` runs the real admission, scheduler, rules and close in simulated time, with models of 2 to 10 devices, their steps and the census. Each device has up to three tasks in any order, and some have work of no cluster.
It asks that some device saves, puts off or is refused within every 60 s, that the round closes, that every wait has a reason, and that no refusal is false. Of 3,000 fleets all hold, and 40 are in the suite.
It found [bug 1120](bugs/1120-a-leg-given-up-hid-a-waiting-device.md). It has no faults, clones, slow devices or foundings.
