# Outages and clocks: two ways in which a round closed with hours left

Removed: the rule of the first half, which guessed at outages. [Closing a round](closing-a-round.md) says why. The second half stands.

## An outage looked like a finished fleet

300 devices were cut off from all servers for 90 s, and the round closed after 43 s with a third of its examples trained. The
rule asked only whether the servers were up. From a server, a device that is cut off and one that is switched off look the same.

| Option | |
| --- | --- |
| A longer grace | Any constant is shorter than some outage, and every night with one silent device pays it. |
| Never close before the window's end | Right, and simple, but the morning's adapter is hours late on a short night. |
| Finished devices as witnesses that the network is up | They call once an hour between scheduled rounds, and say nothing of another depot's link. |
| **Look at who is missing** | Chosen. Devices fail one by one, and links fail for many at once. |

The round stays open if the missing are over a fifth of the fleet, or most of one depot, or most of the last eight devices heard.
The first two alone would miss a cut late in the night, when only the slow devices are still at work; the third catches it,
because in a sound night the last devices to be heard are heard finishing. Up to four devices are always "a few", unless they
are most of the fleet. So a cut that takes four or fewer, or under a fifth of a fleet that has no depots while the rest go on,
still ends the round; their examples wait for the next. A false alarm costs only a later close, and `status` says why it waits.

## The store's clock closed a round

A process that has only just started does not know the ledger's time, so its first record took the store's wall clock to bridge
the gap since the last. With the store five hours fast, any `fleettune status` ended the night.

Taking the lesser of the store's and the proposer's wall clocks would fail on a machine that runs both. Asking a coordinator
would add a heartbeat's wait to every command, and fail when it restarts with the store. So during a round nothing is bridged. The
price is that if every coordinator and aggregator is down, the window is lengthened by that time. Between rounds the bridge
stays, since a token must expire even then; a fast clock makes tokens expire early, which is the safe way.

Writing the test showed the mirror image. With a slow store clock, `fleettune open` after a quiet day would date the round hours
in the past, and the coordinator would close it at once. The leading coordinator now writes the time to a ledger that has been
quiet for 15 s, which bounds that error: at most 5,760 tiny records a day.

**That price has now been seen, once.** In the trial of wrong clocks, a wiped device was given a token, the round closed, and the store's lead went to a node
that was 400 days fast. The token expired six seconds old, the device could not join and ended, and the trial failed.

| Option | |
| --- | --- |
| Limit the bridge | Tokens would not age while every coordinator is down. |
| Ask the coordinator's own clock | It is wrong too if it shares the store's machine, and a slow one would lengthen every token. |
| **No long gap takes a token's first five minutes** | Chosen: a pure rule, which needs no second clock. |

An older token can still expire early, and is then made again. The price is that one made in the last five minutes before every coordinator stopped, or
while they were down, works for the rest of those minutes when they return. Short gaps count in full, or commands in a loop would keep a token fresh.
