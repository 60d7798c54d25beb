# Where a night's time goes

## The question for many machines

One machine holds about a thousand devices with a day's examples, and Kestrel has 40,000.
**At that size, on release 0.3.0, how far is the night from its limit, and is the gap in computing, in waiting or in the tail?**
The smallest group that holds them has 45 machines of 32 GB for the devices, and 19 for the servers.
A night of SmolLM2 on one quiet machine of 32 cores comes first.
