# What became of the leads on recovery

A model followed [the leads](later-checks-of-0.3.0.md#leads) on the store, restores and upgrades. Most were bugs: 1320 to 1333, and the rest of 1080. These were not, or cannot be mended.

| Lead | Finding |
| --- | --- |
| One cluster's proof that the log has gone back spares every cluster the backup's check | Sound, by reading. There is one log, so any cluster's head may have been swept. Only a restore mends that store, and the backup names each version that it lacks |
| A clone that rehearses the upgrade gets the bucket | Harmless, by reading. Its new store has another identity, and so its own prefix and claims. The old nodes run with no aggregator, so nothing sweeps |
| A device's losses under the base model outlive a rebase | They are never used for another model, whose identity is in each example's key |
| K9: no run had met the fix of bug 580 | One now has. A real device joined after a backup and saved 65 queued examples. After the restore and a new token, it trained all 65 again. That a restore loses what came after its backup is its nature |
| K28: counts after an upgrade from 0.1.0 | Both were mended. `test_an_empty_state_folder_finds_its_saved_lines_by_the_old_bookmark` compares `queue` with the ledger, and `test_a_file_whose_lines_the_two_releases_accept_differently_trains_none_again` has the appended file |
| K29: a ledger from shortly before 0.1.0 | No fix is possible. The newest snapshot has the writer's own verdicts, so only later records can be judged otherwise. The log holds only proposals, and the same bytes could have come from the release |
| K39: two sightings under load | The passed deadline on a clock five hours behind is what [bug 988](bugs/988-the-rigs-wrong-clock-broke-calls.md) describes, a fault of the rig. The split server that never came up at a load of 700 matches bug 470, as [below](#two-old-sightings) |
| The backup of a store whose log has gone back may lack the newest version | It is meant to, since only a restore mends that store, and it names what it lacks. The versions of the lost records cannot be used without them. The night is then set aside, and a device whose update was lost with it may park those examples, which `queue train` settles. The runbook now has the exception |
| A clone with one emptied node outside the first group gets a fresh claim on the bucket | Not examined |
| K41 | The first half is bug 1333. `test_each_machine_upgrades_its_node_and_tokens_stay_valid` has a case in which every machine has the authority, and all end well |

## Two old sightings

**A split server was killed as it started, and the other never came up (K39).** On `d551248e`, a server that connected before the worker listened took the worker's starter for the worker (bug 470). If that seemed stopped or silent, it killed it, and so ended its own watch. The real worker and its connection stayed, so it never asked for the worker's state again, and never became ready.

| With the starter paused for 10 s as its worker began | |
| --- | --- |
| `d551248e` | The starter was killed, and the servers were not up after 75 s |
| `ec92f639` | Nothing was killed, and all came up |

Each was run once. A first try also paused the worker, and both came up: probably the kernel ended that stopped orphan with its starter. The first sighting's logs are gone, so this is a cause that gives the same signs, and no proof.

**A paused store node died (K42).** It stays unexplained. In the code of that time the only SIGKILLs that could reach the node's NATS server were sent by the node, which was itself stopped, or by the kernel once the node had died. The test sent none until its end, and its nodes had no supervisor. So the node was killed from outside, as by the kernel for want of memory or by another program on that shared machine. No log can tell now. A killed node is a fault that the store is tested to survive, and `up` restarts one.

## Real disks

Each was run once, on `e2bacff4` or just before it.

| Disk | Result |
| --- | --- |
| A node's folder on a FUSE mount that never answers | `up` started the other servers, and `status` ended with one line after 20 s. The two sound nodes waited for the third, as after any cold start. All were up within seconds of the unmounting. `status` did not name the hung disk |
| All of `servers/` mounted read-only | `up` ran on, and all were up once it took writes again |
