# 2017. A box on a fast link got the scanner's light plan

**Showed.** At 1B every device got four bits and trained its own layer in one pass of eight, even a box on 200 Mbit/s. The only way out, a higher `coordinator.light_above_kb`, took the scanners off the light plan too.

**Cause.** The rule knew what an example costs a link, and nothing of the link.

**Fix.** The operator declares it: `coordinator.wide_links` names the kinds of device whose links are fast and not metered, and `fleettune plan` advises the list. Such a device still gets the light plan if it proves slow.

**Turned down.** *Measuring the link* by the passes' turnarounds shows that it is fast, and never that it is free: a scanner under a good mast would spend 1,100 MB of a metered link, where 600 are allowed.
*Going by the byte cap* would put every scanner that has none on the full plan, and double the site's traffic on the night of an upgrade.

**Test.** `tests/coordinator/test_wide_links.py`, with real devices of both kinds.
