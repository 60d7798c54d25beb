# Thieves and seams

Eight parts were rebuilt side by side. Someone who wrote none of them then attacked the whole: first with stolen devices, and then with
the operator's commands and servers' failures in pairs.

## Stolen devices

The bar: with 1% of a cluster's devices colluding all night, each task is released within 0.05 of its loss without them, and no server ends.

`python -m benchmarks.robustness.thieves` runs it with real processes. Each [thief](../src/fleettune/lab/workloads/thefts.py) trains on
reversed gradients, never runs out of examples, goes on for 40 s after the others, and reports the worst losses. The fleet is 100 devices of 100
examples, with no slow ones and no links, on one split server of 24 slots. So, as in a large fleet, a thief is a large part of a step. The figures are
single nights on a very busy machine ([all of them](../benchmarks/results/thieves.jsonl)), and honest nights differ by 0.02.

| Theft | Cost in held-out loss, before | After |
| --- | --- | --- |
| Waits for the tail, and pads its answers | **0.52** | -0.01 |
| The same, after the owner was killed | **5.64**, and released | -0.01, 0.00 |
| Pads its answers all night | 0.03 | 0.02 |
| Always has 400 examples left | 0.03 | 0.02, 0.00 |
| Claims ten million | 0.02 | 0.02 |
| Poses as slow, and pads | | 0.00 |
| Hands no leg in | | 0.01 |
| Waits for the tail and poses as slow | | 0.00; 0.03 after the owner was killed |
| Four of 400 devices wait for the tail, quick or slow | | -0.01, 0.00 |
| Three tasks; waits, poses as slow, and the owner is killed | | 0.04 with one thief in a hundred; **0.28** with two |

No server ended. A wrecked first version is released because it is still better than the base model.

The allowance bounds a device's *examples*, but the replica counts *tokens*, and three things lay in the gap.

- **Padding.** A device says where its answers begin. With every position scored, its steps were many times longer, and weighed as much more in
  the published mean. Now an example counts for the tokens of the cluster's median device, and a worker reports no tokens at all. Clipping at
  twice the median would have kept more of the honest counts, but the harm in a tail goes with the square of the share.
- **A new replica forgot the night.** It took its first step for the usual size, and its own tokens for the whole night's, so the mean followed
  whoever was left. An honest tail would be followed in the same way. A version's record now carries both figures.
- **A floor of one token a step** let a device with no allowance left go on moving the weights. This was found by reading, and did not show in 40 s.

**A wrong start.** The first trials used a window that the honest devices filled, and no limit on slots. Every theft cost under 0.02, since there was
no tail. A trial of this kind must leave the thieves time alone.

### Squatters

A server asks for no more legs while about eight have yet to start, and the device that claims most gets the next. So ten devices for each server,
which is 1% of 40,000 on forty servers, can take every ticket and use none. The honest devices crawled, and the night took 423 s, against 160.

A device now goes last once it has had four times the usual number of legs, and a few more. That alone did little (393 s), since the limit came late
in so short a night. Counting an unused ticket as five gave 144 s. The machine was quieter by then, and the old code took 303 s at about that load.
Going last denies no device a leg, which a lock-out might do to an honest one after several faults. The losses were 0.03, 0.01 and 0.03 higher,
with a tenth of the data missing. A first version counted a device's stored examples, which a squatter never has.

### What is left

- **A slow thief in the tail.** A slow device joins twelve batches into a pass, so by itself it makes a step of the usual size, which enters the mean
  in full. That is the likely cause of the last row: one thief in a hundred is just inside the bar, and two are far outside it. Steps of few passes have since been kept out of the mean, and that row was not run again.
- **Thieves that are as many as train at once** look like honest devices that call late. Only a smaller allowance, or a gate that can fall back on an earlier
  version of the night, would help. Not measured.
- **A device chooses its cluster,** so 1% of a large one can be most of a small one, and own its medians and its vote. Not measured.
- **Stalling.** A device that is late with one gradient in three keeps its lane, and costs those steps their deadline. Not measured.

## Pairs of mishaps

[`test_seams.py`](../tests/ledger/test_seams.py) plays three nights on the ledger's rules, with an imported adapter, a cluster founded from it, a device of two
tasks and carried updates, and sweeps the blobs after every record. Eleven mishaps, in ordered pairs, at any two of fifteen moments, make 14,520 histories. All
pass now, and the suite runs a seventh of them.

| Found | Mended |
| --- | --- |
| An imported adapter was deleted at its first release, so no rollback could reach it | It is kept like a night's last version |
| A new cluster is compared with its parent's release, which could be swept while it was being measured | The sweep and backups share one list of needed blobs, which has it |
| A restore that lacked the head went on from the newest kept version, even a held or withdrawn one | Only from one that was released |
| `release`, given during the next night, dropped that night's acknowledged work and cancelled its verdict | It is refused |
| A revoked device was still awaited, and its vote counted | It is struck off |

A restore also undoes any rollback or retirement since the backup. The runbook now says so.
[`test_mishaps.py`](../tests/ops/operator/test_mishaps.py) takes the suspicious ones through the real commands in a row, and found nothing more.

Read and left: after a rebase, the blobs of clusters whose names are not used again are never swept, and a device keeps the old model's adapter until the first new release.

**Found later, by the trial of wrong clocks.** A cluster that was founded in mid-night was not yet in the census, so its usual device was taken to have 100 examples.
Devices that moved there had spent that allowance already, and their next legs were acknowledged with a weight of 10⁻¹⁷. Such a cluster is now taken to be like the others.

**And by the last campaign.** As devices moved out of a cluster, its median fell to that of the few small ones that stayed, and an honest device that had yet to move had
spent the new allowance already. Two legs had that weight of 10⁻¹⁷. Those that have left now still count, if that raises the median.
The price is that a liar counts in each cluster that it has trained, and not only in its last.
