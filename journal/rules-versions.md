# Changing the rules of a running ledger

Removed: `fleettune upgrade` and its converters, since nobody ran the release that they read. The rules' version and the refusal of another stay.

## The problem

The runbook said to upgrade one machine at a time. But every reader judges the log for itself, so for as long as two
releases run, there are two ledgers. A one-line change from this repository's own history (`8b4c502`) was enough: on one
log of eleven records the new rules acknowledged an update, the old ones had refused its leg, and the old sweep listed
both of its halves as garbage. No test could see it, since every test ran one release.

## The options

These were weighed by reading, not by measuring, and only the last was built.

| | For | Against |
| --- | --- | --- |
| Keep every version's rules, and switch at a record | Upgrades in mid-round. Old logs replay anywhere. | The second design changes half of the records. Version 1's records, state and rules are 770 lines that could never be touched again, and its merge would have to stay too. |
| Start from the old release's last snapshot | Needs nothing old. | That snapshot is taken at the close. The round's last versions, and any revocation, token or rollback since, come after it. Replaying only those is the old rules again. |
| Write verdicts into the log | Readers need no rules. | Needs a leader to judge, which [one log](one-log.md) was chosen to avoid. |
| **Run the old release, and convert its state** | No old rule is kept, only a list of fields. It is exact, being the code that gave the answers. | The old release must still be installed, and it is done between rounds. |

A fleet that trains at night has twenty idle hours a day, so the last costs little.

## Stopping a release that knows nothing of versions

Version 1 had to be stopped by what it already does. Reading it gave four traps, each of which shaped the format.

- **It ignores fields that it does not know.** A version number added to the envelope, or to the terms, would have been
  passed over in silence. It does fail on an unknown kind of record, and its error quotes the kind. So the last old
  record's kind is a sentence that tells the operator what to do, and every later record begins with a byte that it cannot decode.
- **It would have loaded a new snapshot**, for the same reason, and gone on from beyond that record. New snapshots have
  another label.
- **Every reader begins by writing a tick.** One new server, or one `fleettune versions`, would have stopped every old
  server in mid-round. So nothing is written before the ledger's rules are known. The other way round cannot be
  prevented, so new readers pass over old records.
- **Asking that all servers be stopped proves nothing**, since a paused one looks stopped. Instead the last old record is
  appended only if the log still ends where the old release stopped reading. The test upgrades with the old servers
  running and the aggregator paused.

`tests/operator/test_upgrade.py` takes `f504c53` from the history, and runs a night on each release with the real commands.

## The guard

The obvious one is a recorded log whose verdicts must not change. But it notices only what that log exercises, and the change
above needed a device that was refused as too small and then came back larger. So the test hashes the rules' code itself,
and everything that it imports. A harmless rename trips it too, which costs one command and makes somebody decide.

## What is left

Version 1's coordinators and aggregators stop with a traceback and are restarted, again and again, until `fleettune up`
is stopped. Once the log has been trimmed they hang instead, logging that an entry is lacking. Its split servers do not
stop; they are never given work. None of them answers or deletes anything.
