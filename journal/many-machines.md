# One emulation on many machines, with no remote shell

**The problem.** A night of 40,000 devices needs a hundred machines that share no disk, some of which we will destroy.
They have to open each night together, suffer the right faults, and leave one report.

**Who decides.** Every machine could follow the ledger and work out the faults for itself, with no conductor at all. But
that is 130 more readers of the log, each with the whole fleet's state, and the test would then load what it measures. So one
machine follows the ledger and the others hear cues on the store's bus.

**States, not orders.** The bus loses messages, and the store is one of the things that we break. A cue is the whole
position (the night, the phase, the faults due so far) repeated twice a second, and a machine's answer is its whole
progress. Nothing is acknowledged or retried, and a restarted machine catches up from the first cue that it hears. A cue
can only name a fault that is already in the machine's own copy of the workload. The conductor's own machine is cued
by a plain call, so an emulation on one machine is the same code, and needs no store to bring the store back.

**Gathering.** Sending the files at the end would lose everything on a destroyed machine. New lines go to the store as a
compressed blob every ten seconds, and a machine does not report a night as over until its lines are there.

**What went wrong.** The first test that destroyed a machine of devices failed the audit: an update was in the ledger,
and the device's history did not say that it had been sent. The line had been lost with the machine. Making each device
wait for its lines to be replicated would close the gap, and change the timing that we want to measure. Instead the
emulator names the devices and the night for which lines may be missing. For those alone, a missing line is reported as
not checked. A line that is there and wrong is still a breach.

**Tried on loopback**, with nine machines that each had an address and folders of their own. In the first night a store node was
cut off, a machine of split servers was killed for good, and one with an aggregator was killed and started again. In the second, the
conductor, all three store machines and half the devices were killed at once and started again. Every device was merged in
full on both nights, and the audit found no breach. Killing is kinder than a power cut, since the page cache survives it.
