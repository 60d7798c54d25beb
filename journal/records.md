# A record of each night, and a higher rank

Reports were written only while the dashboard ran, had no settings, and kept their figures in nested tables.

## Which settings a night had

The deployment file may be edited before the report is written, or edited with no restart. `fleettune open` reads that same file. So a coordinator writes the settings that it runs with into the ledger,
once a round, and every report reads them there. Other roles that were restarted on another file are not noticed.

## Who runs `on_night`

| Option | |
| --- | --- |
| The dashboard | A setting that does nothing unless another command runs |
| The leading coordinator | Reports lie on several machines, and the ledger must say which are done |
| The first coordinator, from the lines that it hears | It lacks the night's start after a restart |
| **A child of the first coordinator, from the ledger** | Reads the night once more, and can catch up on several |

With three devices the command ran 1.6 s after `open --wait` had returned. On made-up records the child takes 0.9 s of a core and 90 MB for 100 devices,
and 16 s and 530 MB for 40,000 devices with 440,000 records. A command that fails is not repeated, since it may have done half of its work, and would hold up later nights.

## A higher rank

Rewriting every kept version at the new rank would change their hashes, so every device would fetch the same adapter again. Each version already names its rank. So `rebase` changes only the terms,
and an owner or a device widens what it loads, which also covers a rollback. The new rows are the initial adapter's, so both make the same ones. `at_rank` would not do: it turns the factors, and the lead would no longer fit them.

The audit's probe of the lead depends on the rank, and first called the step a breach. It now says that it has not checked that one step, which a test holds instead.

On banking77 with SmolLM2-135M, a night at rank 32 gave 71.7%, and the next, at rank 64 on as many new examples, 82.0%. That shows that learning goes on. What the rank itself gains was not measured.
