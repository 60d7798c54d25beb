# The right adapter

## The problem

Bugs [750](bugs/750-link-stays-on-the-former-task.md) to [756](bugs/756-on-release-misses-a-rollback.md) took devices from 40 of 40 right answers to none, by twelve scripts.
In each the device acted on an event that stood for a fact: a higher number for other weights, an order's number for an order about these weights, a failed attempt for a finding, an attempt for its outcome.
A device that missed the event, or met a second one first, stayed wrong.

## The design

`device/deciding.py` gives the next step from the present situation alone: keep, wait, measure, take, or stand in. `Adapters.update` takes steps until the answer is keep or wait.
A step that fails only changes the situation ("cannot measure", "cannot take"), so each hindrance has the same fallback. The link has a second, smaller function, since it must be decided after all clusters' adapters.

| Fact | Where it is kept | Until |
| --- | --- | --- |
| These weights are ordered | `Versions.imposed` | Any other release |
| These weights are withdrawn | `Versions.withdrawn` | They are released again |
| This release is worse than that adapter, on these nights | The device's `Finding` | It measures another release, has another adapter, or those nights count no more |
| The application has these weights | An empty file's name | The next run of `--on-release` begins |

A hello names each release by eight bytes of its hash, so a device with the right weights makes no further call. Replies in a round carry one number, that of the operator's latest command.

## Options that lost

These were reasoned about, and not measured.

- **No release without a measurement.** A device that holds nothing back would never get one. It follows the verdict unless it has a finding against an earlier release.
- **A finding that lasts for ever.** A device that was off while the operator changed the answers would refuse every later release. So the device names its finding's nights beside those of its examples, and the ledger says which still count.
- **Withdrawn means "not among the kept releases".** That was the rule, and it is why devices deleted sound adapters after `scrub --give-up`. The list costs about 150 bytes for each night that is ever rolled back.
- **The highest release's number as the signal in a round.** Each reissue raises it, so one device's request would have every other look again.
- **Keeping examples only for a finding.** A device that cannot measure for three mornings has none, and loses the nights that would have shown the harm.
- **Withdrawn weights until the device's turn to download.** Turns last hours in a large fleet. The base model may answer worse than the withdrawn adapter, but the operator has said that those weights must go.
- **Trying a failed download at every call.** Under a quota that costs a whole adapter each time. What fails before any byte is tried at every call, and the rest after 1, 2, 4 and more calls.

## What the state machine found

`tests/gate/test_mishaps_at_random.py` keeps its own account of what is ordered and withdrawn. On the first version of this design, which passed every older test, it found:

- a rollback did not raise the number in a round's replies;
- after a restore, a full disk failed the device before it looked at its adapters;
- a named task whose release a restore had undone was no longer followed;
- a release with no verdict, such as a rollback to a head, was forgotten once its blob was given up. Devices then deleted it, and a later rollback would not have withdrawn it.

## Limits

- A device in a leg of another cluster calls no coordinator, so it hears of a rollback when that leg ends.
- If not even the withdrawn weights' room can be had for the stand-in, the link leads nowhere, and `--on-release` runs with version 0 and nothing to load.
