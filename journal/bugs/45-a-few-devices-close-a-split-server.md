# 45. A few devices close a split server, or keep their slots all night

**Showed.** 21 devices that sent empty passes kept everyone from a server of 541 slots. One that repeated its `Open` kept its slot.

**Found by.** The review of `850ef65`.

**Cause.** An empty pass waited for a step like any other, and counted as a queue for as long as its leg had taken no step. Any call at all counted as life.

**Fix.** A pass of the wrong size is refused at once. A leg counts as newly queued only until a step first takes its pass, and is not waited for if its device's
last leg there took no step. Only a request that moves the leg on counts as life. A leg whose passes keep getting no gradient may only close.

**Test.** `tests/split/test_idlers.py`.

**Cost.** None.

**A hole, narrowed.** 21 devices that claimed the most, took tickets and never came kept 40 others from an idle server for the whole of a 100 s trial. A server at which
nobody arrives is sent one device at a time, and each of them held that place for 10 s in turn. That device is now drawn by lot, and one that did not come last time holds a place
for 1 s. The others were then all at work after 39 to 45 s, against 8 s with no such devices. The lot alone gave them 11 legs in 100 s. `tests/coordinator/test_decisions.py`.
After a fault that kept many devices from arriving, a server may be sent a few more than it wants.

**Then, for devices that never come.** Each still held a place for the 10 s after which it has failed to arrive. A place is now kept for 3 s, and the failure is judged at 10 as
before. Beside 21 of them, all 40 others had a ticket within 10 to 18 s and had saved a leg within 14 to 22, against 17 with none (three runs, on crowded cores). The cost: a server whose
devices take over 3 s to arrive, or cannot reach it, is sent up to about three times the legs that it wants, for 10 s. `test_devices_that_take_their_first_tickets_and_never_come_leave_a_place_for_others`.

**Then,** for devices that open a leg and send nothing. Each counts as queued for 15 s, once, so 21 of them kept 40 others waiting for 32 s. With seven of each kind, the third
holding back its gradients, the first step came after 36 s, since they had set the cluster's usual turnaround. Sending devices that gave up their last leg to the back of the queue, half the
time, was built and changed neither figure: at their first leg they have given up nothing. A wide model's honest device needs those 15 s for its first pass.
`test_devices_that_open_their_first_legs_and_send_nothing_leave_a_place_for_others`.

**Fix.** The 15 s were never needed to serve a slow first pass, only to keep others from being admitted meanwhile. Its place in the queue is now kept for 4 s. After that the leg counts
neither as queued nor as working, so an idle server takes on eight a core every 4 s and no faster. Beside 21 idlers, 40 others all had tickets after 7.6 s, against 17.5
(`benchmarks.robustness.idlers`, one run each). Where the idlers did not come first, it was 8 s both ways.
The cost, by arithmetic: devices that need 15 s for a first pass get 32 legs a core at the start, not 8.

**A limit:** those that come first and hold back their gradients look like a fleet that is slow. That was not measured again.
