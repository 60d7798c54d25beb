# The size of the product

**The problem.** The second design grew by 45% in one batch of work, nearly all of it in rules that were each added for one failure. The third design
was to leave fewer lines and fewer constants than it found. **It did not.** The product grew by 8%, and has about as many constants as it had.

Lines are those of Python in `src/`, without `lab/` or generated code. A constant is a number that a module gives a name in capitals. Before is `e90aad6`.

| Package | Lines before | After | Constants before | After | What moved them |
| --- | --- | --- | --- | --- | --- |
| `aggregator/` | 813 | 943 | 18 | 29 | It now holds the replica, its lanes and its clock. Cycles and outer momentum went. |
| `coordinator/` | 2,773 | 2,323 | 93 | 67 | Forecasts, cycles, unions and the guess at outages went. Votes and evaluation sets came. |
| `device/` | 2,594 | 3,575 | 39 | 51 | Replacing secrets, `check`, runs of several tasks, and fetching releases. |
| `ledger/` | 1,474 | 1,502 | 11 | 9 | Unions and forecast weights went. Declared tasks, holds and `rebase` came. |
| `model/` | 3,121 | 3,782 | 49 | 46 | The optimizer, many passes in one product, a GPU engine for them, and adapters in and out. |
| `ops/` | 5,637 | 5,868 | 71 | 64 | The fitted plan and the converters went. The proxy, the pool, `status` from coordinators and more pages came. |
| `split/` | 1,334 | 1,132 | 20 | 17 | Workers keep no replica. |
| `store/` | 2,590 | 2,629 | 56 | 57 | The gate is as it was. |
| `wire/` | 1,160 | 1,542 | 42 | 56 | The tree between servers, signs of life, and one address. |
| **All**, with the top-level files | **21,589** | **23,393** | **400** | **397** | |

The laboratory grew too, from 5,700 lines to 6,900. The roles and the recipe have 20 settings, where they had 22.

**What worked** was replacing a guess by something that is seen or told: [admission](admission.md), [closing a round](closing-a-round.md),
[founding a cluster](founding.md), and [four limits for a plan](plan.md), which took `ops/capacity/` from 760 lines to under 340. The coordinator and the split server
lost a sixth of their lines, and a quarter of their constants.

**What did not** was the hope that one replica would simply delete code. Much of it moved: the aggregator and `wire/` gained
more than half of what those two lost, since a step across machines needs its own deadlines. The rest of the growth is new features, most of them on the device.

**Tidied last.** Some 190 docstrings began in mid-sentence ("Of the fleet, for..."), and now name their thing. Five limits that were defined twice are
defined once, and a field of the check-in that nothing read is gone. No file is over 400 lines.

**Left as it is.** `fleettune plan` repeats the planner's rule for the rank, in three lines. `emulate --seats` and two old names of fault points are still taken,
so that older workloads run. A ledger's `Plan` still carries the cut, though it is now the same for all.

## Release 0.2.0: both aims were missed

The product was to end under 0.1.0's 32,601 lines, and has about 42,200. The manual was to go from 49,000 words to 15,000, and has about 26,400.

**Dead code is not why the product is long.** Three searches found eleven lines to remove.

| Search | What it found |
| --- | --- |
| `vulture`, which goes by names | Nothing: each report was a library's hook, or a field that is serialised or unpacked |
| Names resolved through imports, and the protocol's fields | A logger and an attribute. `AdapterReply.examined` is unused too, and stays in the protocol |
| Each attribute resolved to its class by mypy's types | Two methods, which others of the same name had hidden |

`model/inference.py`, the server halves' `load` and `take_sum`, and `Device.pull` serve only the lab, benchmarks and tests. They are about 50 lines, and stay.
Five files are over 400 lines. None was split: `ops/launch/deployment.py` could give up its layout of ports, and `model/shapes.py` its reading of a conversation's turns.

**The manual had been cut past clarity.** Its 26,100 words held such sentences as "Over four cores share four" and "Followed files cannot tell these, and the queue can".
Making them plain added about as many words as moving internals and runs to the journal took out. What is left is mostly formats, limits and procedures, and 3,900 words of promises,
so 15,000 would have meant dropping facts that are still true. The wrong guess was that the rest was repetition.
