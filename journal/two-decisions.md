# Two decisions in place of guests, heirs, witnesses and stand-ins

**The problem.** In 0.1.0 the ledger modelled which adapter each device used (`uses`, `served`, `withheld`, `waiting`, `left`, guests, stand-ins), and the verdict guessed why
answers had changed, from swapped prompts, a second night, and the overlap of token pairs. Bugs 108, 286 and 287 were open because each guess meets two histories that look alike. Through the real commands,
three devices of five with rotated labels were held on one night and believed on the second, and `export` fell from 64 of 64 right to 0. [Releases](../docs/releases.md) says what is built now.

**The choice.** The device knows what it has, so it decides. Only the operator knows whether answers have changed, so the operator is asked.

## Numbers on demand

Promise 2 forbids handing a device a release under a lower number than it has trained on. 0.1.0 renumbered releases ahead of need, at five kinds of record, and devices fetched in rising order, so one download
that lacked room shut out the others or waited behind them (bugs 218 and 256). A new device still had nothing until its verdict.

| Option | Why not, or why |
| --- | --- |
| Renumber every release at each close | It does not help a fetch in mid-round. Not built. |
| One number for all clusters' releases | Order no longer matters, but one task's rollback changes every task's number. Not built. |
| `Reissue` when a device is about to download | Chosen. It removed the ordering and passing rules on the device, and three renumbering rules in the ledger. |

The first form let any device ask. A reissue has every cluster's head renumbered before its next leg, and a large adapter's turns last all day, so that would have gone on twice a second all night. Now only an application's
`fetch`, or a device with no adapter, asks in mid-round. Asking only after the disk and the cap have room keeps two devices that refuse each other's tasks from renumbering them in turn.

## Manual approval

Comparing each night with the last *approved* version would make a hold throw away every night that waits. So the gate runs unchanged against the last version that *passed*, and approval only moves what devices are offered.

## What was wrong at first

- **A device measured at its turn to download.** Turns can last a day, and rented split servers go with the window. It now measures after the verdict and remembers the losses. That also saves passes:
  a voter with n examples tonight and m earlier ones makes 3n + m passes, where it made about 4n + 2m and more.
- **"Answered badly" over all of a device's examples** missed a device whose labels broke last night, since half right and half wrong has a wide spread. It now looks at the latest night and the earlier ones apart.
- **An unmeasured night that the operator released in mid-round was judged again against itself**, and came out `unmeasured` while released. The state machine found it. A head with its release's weights is no longer measured.
- **Keeping a device's latest four nights** let unmeasured ones push out the released ones, after which nothing could pass. The coordinator now says what to keep.
- **The link moved on the third night even from a task with an evaluation set.** 0.1.0 asked the operator there, and that is kept.
