# Restarts, restores and monitors

**A restarted split server could lose a leg.** It announced itself at once, but cannot judge a ticket's expiry until it has
heard a coordinator's clock, up to a second later; a device gives up after three quick tries. This was found by reading,
while adding the check of its model. It now says nothing until it has heard one. With that, restarting all seven servers
in turn under three training devices, and adding and removing a split server, abandoned no leg (`tests/operator`).

**The epoch after a restore.** The obvious "the backup's epoch plus one" is wrong: restore the same backup twice, and
the second life reuses the first one's version numbers. The backup cannot know what came after it. So each epoch is noted
beside the authority before it is used, and is at least the number of hours since 2026, in case that folder is an old copy
too. Minutes would be safer, but would take version numbers past 2^53, where JSON readers and Prometheus round them.

Restoring also puts the round's number back. A device that waited for "a round after 3" would have slept through two
nights, and one that had marked a file as finished would never have offered it again. The greeting now carries the epoch,
and on a new one a device forgets both and asks the ledger. In the test it trains exactly the 48 examples that were lost.

Everything that a restore changes is one record: the epoch, the revocations, and the blobs that the backup lacks. An update
without its blob is given up and its device's position moved back, unless later examples of that file stand.

**A wrong guess.** I took "the store already holds another log" to guard against restoring onto a live cluster. The test
showed otherwise: just after a backup, an idle cluster's log *is* the backup's, so the restore went through and voided every
token. It now listens for heartbeats first.

**Monitors.** Counting a call (two counters and a histogram) takes 3 microseconds, beside a step of many milliseconds,
and the Prometheus client adds 3.4 MB to a server. Everything else is read only when somebody asks. The pages are served on
the server's event loop and not on the client's own thread, so that a server which hangs fails its health check. I first wrote
the HTTP by hand (commit 163acf3), sure that aiohttp would add a fifth to each server's memory. Measured, it adds 1.5 MB,
because the NATS client imports most of it anyway. The hand-written server went.

On a crowded machine a test then saw a store node report no replicas just after the store had taken a write. Two things could
do that, and I did not find which had: each reading dialled the node afresh with one second to spare, and a reading that
had waited in vain counted as fresh from its end. The monitor now keeps its connection, and dates a reading from its start.

**As a new user, on a fresh clone.** The first command crashed. Without transformers to hold it back, pip chose
tokenizers 1.0, which has another API; no test could see that, since the tests' environment has transformers. It is pinned
now. `fleettune restart` with nothing running waited two minutes before it complained, and now does so at once.

**Left as it is.** The ledger is never trimmed, and its state keeps a position for every file that a device has ever
trained, because forgetting one could count a returning file twice. At one file a night, 40,000 devices add 15 million
entries a year to each coordinator's and aggregator's memory (projected). One growing file for each device avoids it.

**A sound store node failed its health check under load**, in up to one reading in twenty. The rolling-restart test found it, on
two cores. My first guess was right but not the whole: any write puts a follower one entry behind for a moment. The other
cause is that NATS gives a silence of 0 for a follower that it has only just heard, as for one that it has never heard. A
reading now looks again, for up to a second. It then failed none of 430 polls, where it had failed 4 of 330 and 12 of 250.

## A restart checks first

`restart` parsed the changed cluster file, and so seemed to check it. But a missing model, another token limit, missing keys, a
taken port or reordered store machines showed only when the successor started, with the old server already gone. It now builds
each server's context as the successor will, and reads the ledger with a server's own keys, before it stops any
([`preflight.py`](../src/fleettune/ops/launch/preflight.py)). Starting the successor beside the old server would check everything, but two
servers of one name would take each other's place in the heartbeats. A restart of store nodes alone does not read the ledger,
since it is the cure for a full one.
