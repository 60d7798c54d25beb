# The store's start gate, and what bad disks do to NATS

All figures are measured, with three nodes and the client on four shared cores and one disk of a busy machine.

## The problem

Raft assumes that a node never forgets, and a restored or replaced disk breaks that. Two nodes acknowledge 100 writes
while the third is away. Then one of the two stays down and the other returns without them.

| The returning disk | NATS alone | With the gate |
| --- | --- | --- |
| old | all 100 lost, and the store goes on | waits for the third node; none lost |
| empty, the laggard restarted too | no leader in 60 s | waits; none lost |
| empty, the laggard only cut off | all 100 lost, and the store goes on | waits; none lost |

The middle row was my first attempt at the empty disk, and I expected a loss. NATS discounts an empty node's vote, and
that held. It fails when the laggard still leads the servers' own Raft group: it teaches the empty node about the
streams, which then votes as if they were new. With that order the loss came in two of the first three runs. In the
third the blobs elected a leader and the log did not, a race inside NATS, and on two cores six trials in a row
once went that way. So that test now shows what always holds: the majority that runs lacks the writes, and loses them if it
elects a leader. Emptying the disk again does not reopen the race: three stores had no leader after seven tries each.
`tests/store/test_gate.py` keeps both controls, and all three orders with the gate.

## The design

A node starts either after an empty write has committed without it, or as one of a pair that holds the newest logs.

- **The empty write is a purge that matches nothing.** A marker message would have been an entry in the log, which every
  reader would have to skip. The purge goes through Raft and leaves no trace. A test freezes one peer's server to show
  that it does need both.
- **Invitations.** When all three wait, the first to decide changes its answer to "running", so its partner never sees
  three waiting nodes. The first therefore names its partner, by a token that is new each time a node begins to wait.
- **Every poll is made twice** and must agree, or a node that was paused between two answers could join a stale pair.
- **Two empty disks stop the store.** I first let the survivor start with one empty node, and tested for that. NATS never
  elected a leader, and the test was wrong to want it: with two disks gone, writes may be lost, and a person should say
  "go on". The gate now says what to copy.
- **The way out is a one-time word for one disk**, not the removal of a peer, which has lost writes in NATS before and
  would have to be undone later.

The cost is availability: with one node down, no other can restart unless someone vouches for it.

## Random crashes under load

One, two or three nodes are killed, half of the time with another lagging; one may return with an old or empty disk.
At the end each replica is compared with what the client was told.

**The first 100 crashes (seeds 2 to 5) had one failure: seed 3 stopped for good.** A node was back with an old disk and
NATS called it current, but only its Raft log was: it was still fetching the stream's older messages. The test then paused
the second node and emptied the leader's disk. So one node had the newest entries and could not lead, and the other had
the old ones and could not win. Nothing was wrong or lost, but nothing moved. Copying one's stream folder to the other
brought those very disks back, with a clean scrub.

At first I did not automate that copy, since all three nodes seemed to be at fault, and made the random test wait until
each replica really serves the newest message. That hid a real fault: see the next section. With that wait, on the same seeds: 100 crashes, 83 with an
old or empty disk, **none of 117,673 entries lost or doubled**; 8,312 blobs were put, and the 40 kept at the end of each
run were right on every replica. The longest pause was 21.5 s, which covers restarting the nodes as well as the election.

## The leader dies during a catch-up

The independent check met the same stall with one bad disk: a node healed from a cut-off was fetching, with a Raft log one
entry ahead of the whole node's, when the leader died. A plain kill does it too. The two running nodes cannot elect, so the
empty write never commits and the only node that could lead is never let in. `tests/store/test_gate_stall.py` forces the
state, by taking a node's message files away. The old gate was still down after 120 s with the same, an old and an empty disk.

| Option | Verdict |
| --- | --- |
| Let the waiting node in after a while | No: with an old disk it can elect the laggard. |
| Keep a fetching node from acknowledging | NATS has no such setting that I know of. |
| Empty the fetching node | No: its last entries may be acknowledged, and on no other disk. |
| Stop and compare disks | Needed, but not enough. The fetching node and the leader have equal logs, so the wrong pair could be chosen. |
| Also read from each disk whether its messages reach its snapshot | Chosen. It mends the plain kill. |
| Copy a whole peer's message files to the fetching node | Chosen, for when no node with the newest log can lead. |

**Why the copy is safe.** Message files hold only committed writes. If the peer's reach the fetching node's snapshot, then
that node's own Raft log has everything after it, and it is in the state that any crash leaves: a snapshot, a log, and
messages somewhere between the two. No log, term or vote is changed, and NATS holds the election. Both nodes are stopped,
the sender confirms at the end that it stayed so, and the old files go only once the new ones are synced.

**The running nodes decide to stop, not the waiting one**, and only after failing to commit themselves. Otherwise a node
with a bad link of its own could stop a healthy pair again and again. The patience doubles, so a slow start is not cut short for ever.

| Measured | Result |
| --- | --- |
| The disks that the check left behind | up by themselves in 16 s, with a clean scrub |
| A real fetch of 300 MB, the leader killed in the middle and emptied | writes again after 41 s; the blob that only two nodes had was on all three |
| The same with a plain kill | the fetch ended first, so this case rests on the forced test |
| Random crashes with their first wait back, seeds 2 to 5, on a first draft | 100 crashes, none of 104,862 entries lost or doubled, longest pause 19.4 s |
| Seeds 2 and 3 with the 18 s patience | 50 crashes, none of 65,450 entries lost or doubled, longest pause 20.8 s |
| Seed 3 on the final code | 25 crashes, none of 41,902 entries lost or doubled, longest pause 14.3 s |

A seed fixes the faults but not their timing, and none of those random runs needed the copy. They show that the change does no
harm; the forced tests show that it works.

What I got wrong:

- **12 s of patience was too little.** A restarted pair took 13 s to elect, was stopped just as it had, and a damage test
  failed on the extra election. It is 18 s now. In the 50 crashes above, servers still stopped twice with no stall,
  apparently because their tries spanned two crashes. So a node now also asks again whether its peer still waits.
- **I expected a node to be well once its fetch was done.** If it starts in mid-fetch and finds no leader for 5 s, NATS
  finishes the fetch later but never serves reads from it. The gate now prefers a pair of whole nodes, and a node that is
  whole but serves nothing restarts itself while both peers run.

If no peer's messages reach the snapshot, its Raft log may: [that is replayed](bugs/109-the-start-gate-waits-when-it-cannot-tell.md).

On starved cores the gate's fixed 2 s polls kept a node out for almost three minutes. They now lengthen to 6 s. I have not
measured that under starvation.

## A flipped bit

I flipped a bit in a record's length, number, subject length or body, after a crash or a clean stop, and made that node
the leader (20 runs). No read was ever wrong. After a crash NATS rebuilt the stream from its Raft log. After a clean
stop the node kept a silent hole, or lost the rest of a block of blobs. A consumer would be at that replica's mercy, which is one
reason why followers read by number from any replica. Two runs, both with a flipped length, ran out of their 50 s: in the one
that I traced, the node mended itself just then, delayed by my repeated attempts to make it lead.

I feared that a damaged leader would copy its hole to a new node. In these runs the catch-up stalled, and I concluded that it does not.
That was wrong: [once NATS has rebuilt the file, it does](bugs/202-one-damaged-file-erased-the-sound-copies.md). The gate now looks for damage.

## A full disk

On a small tmpfs NATS acknowledged nothing false, but switched its storage off and stayed up, for good, also after the
space was back. The gate took it for a healthy node. The node now watches the server's output, ends it at a failed
write, waits for room and goes through the gate again. With the leader's disk full, writes paused for 7 s; with all
three full, they resumed 7 s after the space was freed.

Under a file size limit the node's own process ended with code 1: the disk showed free space, so it went on to rewrite the
server's settings, and that write failed. It now writes them before the gate, and waits until it can.

NATS meets a lowered quota by dropping the oldest messages, so a typing error in the settings could have erased the log's
beginning. Quotas only grow.

## A second disk is lost before the first has any log

`test_a_disk_lost_while_no_other_is_whole_loses_nothing` passed on a quiet machine and failed on a loaded one. The replaced node
had the ledger's log, but had received nothing of the blobs' when the leader's disk was lost too. The gate started the right
pair, which never elected a leader for that stream: NATS counts the vote of an empty log only if all three vote. Both
disks still held all 40 entries.

| Option | Verdict |
| --- | --- |
| Start all three | No. The node that has just lost its disk may vote as if the streams were new, which is the loss at the top of this page. |
| Warn, and leave it to the operator | Tried first (cf5b7c0). The only manual step, copying a whole folder, loses what the new node alone holds of the other stream. |
| Copy the one stream from the partner, with its Raft log | Chosen. |

**Why this copy is safe too.** The log that is replaced is empty, and the pair was chosen for holding the newest, so the node gets
what that log's leader would have sent it. It also takes its partner's term and vote, and so may forget a later vote of its own.
But no disk has an entry of that later term, and all three servers are stopped, so nothing of that election is left. The messages
are copied before the log: after a crash between the two the log is still empty, and the copy is made again.

| Measured | Before | After |
| --- | --- | --- |
| The state forced, the leader's disk empty (either stream, with and without its folders) | all 4 still down after 120 s | all 4 pass, in 20 to 26 s from first boot |
| The same, the leader's disk old | all 4 pass, after one stall | all 4 pass, with no stall |
| The test that found it, unchanged, 12 at a time on 6 cores | failed in 3 of the last 4 loaded runs | 36 of 36 pass; 11 needed the copy |

I expected the old disk to stop the store for good as well. It did not: during the stall the other stream elected a leader and
caught up, and the next comparison could choose another pair.

The independent review broke the first version. If the new node had no log of *either* stream, it tied with the emptied disk, and the gate could
give the copies to that one, which also lacks the servers' own Raft log: three trials of three stayed down. A disk with any folders now
ranks first. The review also crashed a node 17 times inside the copy, and nothing was lost.

The property test found one more fault. When two nodes tie for the newest log and both lack messages, the gate
asked only whether the first could be helped. It now takes the one that needs least.

## A paused node that never came back

`test_everything_goes_on_without_the_leader[paused]` failed once: the resumed node logged nothing, and was never level. I first read
that as a node that had hung. Its peers' logs show otherwise. All its sockets closed in the same millisecond, two seconds
before the test could have resumed it, and only SIGKILL ends a stopped process. The test sends none there, and I did not find
who did. The test's nodes have no supervisor, so this one stayed dead. Resuming now fails at once, with the exit code, if the node has
ended. In 48 more runs, 12 at a time on four cores, it did not happen again.

## A wrong guess about routes

I took `no_advertise` to mean that nodes dial only the addresses that they are given. They also pass each other's route
addresses on, and in one partition test two nodes connected around the relay that was to cut them. Each node now
advertises an address that leads nowhere.
