# Third checks of 0.3.0

These follow [the later ones](later-checks-of-0.3.0.md), from `ebd01ef3`. Every tester and checker was a model.

## What the testers found

Three began on `ebd01ef3`, and found 30 bugs: 1200 to 1203, 1220 to 1235 and 1240 to 1249. 1200 lost confirmed data.
The tester of the core checked 56 rounds and 1,258 updates against the list of promises: 88 rows held, 11 were broken, and 220 had no case. No update was lost or merged twice. It judged few bounds of time, since its cores were saturated.

Three more tried the fixes, and found 15: 1400 to 1407, 1415, 1416 and 1430 to 1434. **All but 1404 were holes in a fix, beside one, or made by one.** They ran no load with cut links.

- They only read 412, 951, 1080, 1170, 1171, 1261, 1262, 1282 to 1287, 1302, 1325, 1327 to 1333 and 1353 to 1357.
- No tester has had 1201 to 1203, 1229, 1230, 1232 to 1235, 1245, 1246, 1248, 1249, 1303, 1380, or any fix from 1400 on.
- The tests of 1203, 1226, 1240, 1248, 1333, 1350 and 1351 were not seen to fail without their fixes.
- The scripts of 1231, 1249 and 1430 still fail, on what their files say is left. Those of 1247 and 1416 were not run again.

## The ten runs that had failed

These are the runs of [the last check](promise-check.md#the-last-check), on `71d8ad7f`, so before nearly all of these fixes. Each had four cores, which the last four shared with the full tests. Their other options were not recorded then, and were guessed.

| Seed | Result |
| --- | --- |
| 1204, 1205, 1206, 1207, 1212, 1215 | Held |
| 1203 | **F4**: the round waited for a device that slept at its cap, which is 474 |
| 1210, with a folder | **R10**: after the retirement, one task had no cluster. Not traced. The fix of 1260 came later |
| 1213 | **F2, F3**: a device waited 97 s, with a fault only in the last second. Not traced |
| 1216 | **D1, D3, P6**: 96 examples were acknowledged twice, which became 1380. It holds after that fix, with a check of F4 that allows the parked lines |

No night has run on a GPU: none was to be had.

## Tests that fail now and then

| Test | State |
| --- | --- |
| The latecomer in `test_company.py` | Its one accuracy of 0.656 was not repeated. With fewer examples 0.2.0 was as bad, by 1300, which is mended |
| `test_unread_after_a_loss.py` | Not traced. A server that failed to start is now named at once, and a failed test stops its devices |
| `test_draining.py`, new | Probably it failed once, and the output was lost. Over 240 other runs passed |

## What the fixes cost

Each bug's file has its own. These change what was promised.

| Bug | Cost |
| --- | --- |
| 1351 | Two liars of ten keep every night from release, until the operator releases one. Before, a fifth could not |
| 1260 | Unnamed work no longer waits for ever to be declared. It trains in a side cluster, which a later declaration may not adopt (1432) |
| 1380 | A doubted file's new lines are parked too, against F4. The bookmark has format 2, and format 1 is still read |
| 1326, 1350, 1352 | Scripts that name ids or roll back may need a step, which the changelog has |

All of the round's fixes, by the method of the later checks, on the small model. SmolLM2 was again not to be had there, so 1301's change to the last merge is unmeasured on it.

| Median (range) | `66e4b0a1` | `cc9409a7` |
| --- | --- | --- |
| Tokens a second | 23,483 (22,754 to 28,910) | 22,984 (19,676 to 24,743) |
| MB written | 333 (332 to 334) | 477 (464 to 478) |
| Fall in held-back loss from the base model's | 1.913 (1.883 to 1.916) | 1.905 (1.883 to 1.917) |
## Tests that were changed

A model that wrote none of them checked them, up to `16d7f251`, and took fixes out where it doubted.

| Test | Finding |
| --- | --- |
| A few liars change no verdict | **Weaker** for two of ten (1351) |
| A new evaluation set is the operator's word | **Narrower**, with reason: a set that the release answers as well shows no change (1240, 1402) |
| The promise check's F4 | **Weaker**: it excused any parked lines of a device with a lost disk and a trimmed file. It was then bounded by that file's lines, which nobody else has checked |
| `test_strays.py` | Its 40 strays had become 24. Both are now cases, and nobody else has checked the new one |
| The oracle of `test_mishaps_at_random.py`, and the promise check's `_members` | Each stricter in one way and looser in another. Accepted |
| Those of 951 and 1080, `test_catching_up.py`, `test_runs.py`, `test_lineage.py`, two of secrets, clusters' ids, and stand-ins | As strict, or stricter. A gap in 1080's tests was filled |

## Contradictions in the manual

Pages that promised more than the product or another page now agree on late updates, the quorum, how long an answer is kept, what `audit` checks, `retrain`, when an example is trained again, and which commands take `--json`. **Those were mended in words, not in the product.** The rest of the 45 were not gone through one by one.

## Not reached

- Why aggregators ended in the largest night, floods and their memory, slow devices' delay of others, and stalls over 10 s (K31, K37, K38, K60, K63). The night of 3,000 devices, and 100 kills at twelve split servers.
- One server's key opens the whole store (K46), monitors speak plain HTTP (K55), and 16-bit rounding under `privacy.epsilon` (K52). K42 and half of K39 are not traced.
- K21 and K22 each have [a fix that helps in simulation](small-fleets.md), and is not built.
- 474, 1066, 1123, K25, K48 and K49 are said to have no fix [by argument](what-no-server-can-tell.md), not by a trial.
- What is left of 404, 951, 1228, 1241 to 1243, 1245, 1249, 1282, 1302, 1327, 1404, 1430 and 1433 has no expected failure, nor has most of what is left of 1380.
- Every command against each stage of `restore`, `rebase` and `rekey`, and each of the manual's cures word for word.

## Leads

They are from reading, unless marked as seen.

- Seen: two devices with 75 examples each of a new task founded no cluster, though 100 in all should do.
- Seen: after a rebase, a device with 12 examples is refused each night as `too_few_examples`.
- After a held night is released as a change of answers, a rebase trains the old and the new answers together.
- A rollback does not ask about a descendant whose first night was held, or a retired one with no release.
- Leftovers get new rows at a new export or `--field`, and then unsay a device's named task.
- `retrain` still misses a large rewritten file that was settled by `queue drop`.
- Under `privacy.epsilon`, a wipe in mid-leg parks the inbox's next files.
- Seen earlier: a slow link between workers stalled the fleet for 58 to 112 s.
