# 703. One broken link between two workers stops the night

**Showed.** Two lent machines lost the link between them. Nothing was saved for 120 s, until the test ended, and `status` said that all was well.

**Found by.** A model testing the weights on several machines.

**Cause.** A holder that could not send its layers tried for ever. The mark on the unreached server was cleared each second by the owner's own probe, which takes another link.

**Fix.** Aggregators keep failures by link, and share the broken ones. They leave out one end: it is sent no devices, and a replica moves off it with all its steps. The link itself is probed until it works. A holder that answers but fails an order is passed over for a minute. `status` says each of these. See [the design](../sums-carry-their-passes.md#broken-links).

**Test.** `test_every_device_trains_on_when_links_between_workers_break` and the three after it, and `tests/ops/console/test_step_troubles.py`.

**Cost.** One machine idles until a minute after the link is mended. In simulation, devices stall for 15 to 24 s after a silent cut.
