# Getting votes through

**The problem.** A verdict is due within two minutes of the close. With 700 devices and a short window, [no vote came at all](bugs/2380-a-short-window-cut-the-vote-off.md).

`python -m benchmarks.control_plane.votes` has a real coordinator, store and split server with one engine, a made-up night, and light voters. All shared four cores of a machine whose load was 35 to 90. Each figure is one run.

| Three tasks of 233 voters, a window of 40 or 50 s | Votes | Verdicts | After the close | Tickets | CPU seconds of the coordinator; the split server |
| --- | --- | --- | --- | --- | --- |
| 48ebc51c | 0 | `unmeasured` | 10 s | 1,608 | 4.8; 9.0 |
| A queue at the server, one connection, and no cut-off while votes come | 681 | Released | 42 s | 2,539 | 23.5; 29.2 |
| **Also: votes counted in turn, a longer wait in the queue and after a refusal** | **699** | **Released** | **26 s** | **1,425** | **8.7; 18.6** |

The last row also has the split server that answers without grpcio. Its engine was busy for 21 of those 26 s.

## The options

| Option | Why, or why not |
| --- | --- |
| A queue in order of arrival | Not built. Every voter would measure its first version before any measured its second, so the first vote would come after half of all the work |
| **A queue by the ticket's age** | A voter's later versions go first, and the server keeps nothing about it between them |
| Voters always get 100 s | Not built. A night on which every voter is silent would overrun its window for nothing, and rented servers may go then |
| Close short windows earlier | Not built. It takes from every night's training what few votes need |
| **10 s more after each vote, in any cluster** | It needs no guess at how long measuring takes. It does not help if the very first vote takes over 10 s, as on a real model with few engines and a window of minutes |
| **Each cluster's voters at its own share of the servers** | Otherwise each worker reads and prepares two versions of every task. It is tested, and its gain across machines is not measured |
| Smaller panels where there are many tasks | Not built. A ruined depot of a tenth of the fleet would be missed by one panel of 64 in nine |

**The coordinator counted too often.** After each vote it asked whether the missing ones could change the verdict, which takes 0.4 s for 512 voters. That is the likely reason for the second row's 23.5 s, though it was not profiled. It now counts one cluster at a time, and rests three times as long.

## At 100,000 devices

A cluster has about 256 to 512 voters whatever the fleet's size, so their work does not grow. Two things did, and both were found by reading and in [a simulated night](cheap-devices.md#waiting-devices).

- **A fleet that could not finish stormed its coordinators just before the close.** Devices were sent away for a quarter of the time that was left, so they came to 19,400 connections a second. They now come back at 100 a second, or twice as fast as legs start.
- **A voter that had been sent away could be gone for ten minutes.** After a close by hand, each that came would have kept the vote open for another minute. A device that may be drawn is now back within 40 s.

So the verdict is due after the last merge, at most 40 s for the voters to call, and a minute for any that are absent. **That is projected:** no fleet of that size has voted on this source.

## A real model

With 24 tasks of two voters on SmolLM2-135M-Instruct, all were released 48 s after the close, on one engine that was busy for 46. No voter was turned away.
That is 0.03 s of an engine for each example of 40 tokens. A run with 240 voters had given 2 of its 24 verdicts when it was stopped after about four minutes, as that rate predicts.

A voter measures 16 examples on a first night, and up to 48 later. So the limit is the engines' arithmetic:

| 24 tasks of | Engine seconds, on a later night | Engines for a verdict in 100 s (projected) |
| --- | --- | --- |
| 10 devices | 350 | 4 |
| 256 or more | 8,800 | 88 |

That is about as much as training 16 more examples of each voter. **A fleet of thousands with 24 tasks on a few dozen cores misses the two minutes.**
A third of the work could be done before the close, since the release and the base model are known by then. That is not built.
