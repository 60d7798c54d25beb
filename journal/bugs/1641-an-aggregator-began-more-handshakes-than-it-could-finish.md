# 1641. An aggregator whose loop was never late began more handshakes than it could finish

**Showed.** In [a night of 3,000 devices](../three-thousand.md), two aggregators with 14 to 18% of a core each acknowledged next to nothing for over two minutes, while some 550 updates waited.
Their counts of `HandIn` stood still. Of twelve probes, eleven were hung up on after their handshake, and one before.

**Found by.** A model running that night.

**Cause.** The door [paces its callers](../standing-backlog.md) only when its event loop is late, and the kernel's long queue showed that it was not pacing. So it began up to 96 handshakes.
The rest is inferred: they shared the time, and each connection was closed as an idler's before its call had begun.

**Fix.** It also paces, for 30 s, once the fleet's handshakes that led to no call outnumber the others by 16 while devices queue. Strangers' do not count.

**Test.** `test_a_door_begins_few_handshakes_once_most_of_the_fleets_lead_to_no_call`, of the rule alone.

**Not shown.** Those aggregators were restarted with this fix, and took in the backlog at about four a second. The restart alone might have done that. The second night, with this fix, did not jam.
600 light devices did not repeat the jam on the earlier code, at shares of about 10 and 17%.

**Cost.** Devices that hang up in mid-handshake while others queue can keep an aggregator to four handshakes at once.
