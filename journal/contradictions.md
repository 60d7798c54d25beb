# The 45 contradictions of 0.2.0

A model that read the manual of `66e4b0a1` listed 45 places where it contradicted itself or the brief. Another then read today's manual and help against each. Nothing was run for this table: the bugs' files have the tests.

## Mended in the product

| Was | Now |
| --- | --- |
| X4: `init` kept one copy of each blob | Three. A restore still loses what came after its backup, as R6 says |
| X28: scheduled nights opened without noise after ε was written | Coordinators read `[privacy]` without a restart |
| X31: a night that ruined a fifth of the devices was released | It waits for the operator (1351). Harm to one device, or a twentieth, is still released |
| X36: `up` ended if the blobs' folder was missing | It waits |
| X41: aggregators jammed | 810. Its remainder is 990 |
| X44: a trial missed devices of several tasks | It counts every device of its task |
| X45: a small device waited a night, and one lacked its release | The first is 1282. The second did not repeat on its seed, and was never traced |

## Mended in words

The product is unchanged here, and the pages agree with it.

| Was | Now |
| --- | --- |
| X7: `close --help` left out refusal | It has it. U8 still says "a later round", for the brief's "the next" |
| X15: R16 and R20 against the limits of votes | `releases.md` has them under "What votes cannot see" |
| X16: what follows a hold | The last version that passed, which is the release unless approval is manual |
| X18, X19, X20: when an example is trained again | `data.md` opens with the three cases, and `rollback --help` names `retrain`. **D1 keeps its words, and is listed as broken** by a restore or a rebase |
| X21: a second fingerprint after a rebase | It is bug 212, and P4 is listed as broken |
| X23: a step without a quorum | The architecture says "wherever there can be one", and `learning.md` says where not |
| X24: `close_at_share` | The architecture lists it. It is the operator's order, and 1 by default |
| X25: `--json` | The reference names the two commands without it. Adding it would be a feature |
| X26, X27, X29 | `audit` checks what it has evidence for, an answer is kept for seven rounds, and the changelog names the four stricter rows |

## Still so

| | Why |
| --- | --- |
| X1, X2 | Split learning needs gradients, and a split server can rebuild text from activations. P2 is marked as broken |
| X3, X14, X17, X40 | A hold, a rollback, a revocation and a release by hand are meant to override. Noise in votes needs the 1 to 3%. A revoked device's steps are mixed with others' acknowledged work |
| X5, X8, X11 | The design differs from the brief's letter: any aggregator acknowledges, a slow lane's step enters later, and only the devices' layers are stacked |
| X6, X38, X39 | A lost disk takes its unsaved examples and its records with it. 1380 narrowed X38 |
| X9, X33 | A device needs company, and 474 |
| X10, X30 | 420, 1262, 1280, 1281, 1445 and 1446 |
| X12, X37 | A node cannot know that its disk is not old without both peers |
| X13 | No GPU was to be had, and no real device |
| X22 | The application's own `fetch` and `ask`, and the calls that ask for the next round, can pass the byte cap. D6 is listed as broken |
| X32 | A few devices' examples cannot rank two good versions. R16 holds by its letter, since such a night is unmeasured and not held |
| X34, X35, X42, X43 | 44, 48, 1447, and the limits on idlers and floods |
