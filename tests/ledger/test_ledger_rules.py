"""Any proposals in any order, from servers that may be far behind, keep promises 1, 2 and 4.

Each proposal is made from some state of the past and may land at once, later, or more than once.
"""

from collections import defaultdict

import msgspec
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, invariant, precondition, rule

from fleettune.ledger import records as r
from fleettune.ledger import rules
from fleettune.ledger.answers import ANSWER_ROUNDS, Answer
from fleettune.ledger.state import Leg, State
from fleettune.wire.refusals import Reason

DEVICES = ("a", "b", "c")
PLAN = r.Plan(1, 4, 8, 512, 2, "")
SUMS = r.Arithmetic([], [], [], 0, 0)

devices = st.sampled_from(DEVICES)
choices = st.integers(0, 50)
lags = st.sampled_from([0, 0, 0, 0, 1, 2, 5, 20])
disks = st.sampled_from(["own", "empty", "ahead of the ledger"])
rarely = st.sampled_from([False, False, False, True])


def pick(options, choice):
    """From the end, so that small numbers mean recent things."""
    options = list(options)
    return options[-1 - choice % len(options)] if options else None


def snapshot(state):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=State)


class Ledgers(RuleBasedStateMachine):
    def __init__(self):
        super().__init__()
        self.state, self.follower = State(), State()
        self.past = [State()]
        self.proposed = []
        self.now = 0.0
        # What an outside observer has seen, kept without the rules' help.
        self.round, self.open = 0, False
        self.legs = {}
        self.answers = {}
        self.acknowledged = {}
        self.stored = defaultdict(int)
        self.stored_steps = set()
        self.merged = set()
        self.muted = set()
        self.distrusted = set()
        self.trained = defaultdict(set)
        self.handed = defaultdict(int)
        self.heads = {}
        self.terms = defaultdict(int)

    def view(self, lag):
        return self.past[max(0, len(self.past) - 1 - lag)]

    def propose(self, record, delayed=False):
        self.proposed.append(record)
        if not delayed:
            self.land(record)

    def land(self, record):
        data, sequence, before = r.encode(r.Envelope(record, 0, self.now)), self.state.sequence + 1, self.past[-1]
        verdict = rules.apply(self.state, sequence, self.now, r.decode(data))
        assert rules.apply(self.follower, sequence, self.now, r.decode(data)) == verdict
        self.past.append(snapshot(self.state))
        if isinstance(verdict, rules.Rejected):
            clock = {name: getattr(self.state, name) for name in ("sequence", "time", "store_time")}
            assert self.state == msgspec.structs.replace(before, **clock)
        elif isinstance(verdict, Leg):
            self.observe_leg(verdict)
        elif isinstance(verdict, Answer):
            self.observe_answer(record, verdict)
        elif isinstance(record, r.Publish):
            self.observe_version(record, before)
        elif isinstance(record, r.Takeover):
            assert record.term > self.terms[record.cluster]
            self.terms[record.cluster] = record.term
        elif isinstance(record, r.OpenRound | r.CloseRound):
            assert (record.number, self.open) == (self.round + (not self.open), isinstance(record, r.CloseRound))
            self.round, self.open = record.number, not self.open
        elif isinstance(record, r.Rollback | r.Revoke):
            self.observe_distrust(record, before)

    def observe_distrust(self, record, before):
        for number, leg in self.legs.items():
            if isinstance(record, r.Revoke):
                is_distrusted = leg.assignment.device == record.device
            else:
                is_distrusted = (
                    self.state.clusters[leg.assignment.cluster].head != before.clusters[leg.assignment.cluster].head
                )
                assert is_distrusted or leg.assignment.cluster != record.cluster
            if is_distrusted:
                self.distrusted.add(number)
        self.muted = (self.distrusted & self.acknowledged.keys()) - self.merged

    def observe_replica(self, record, before):
        assert self.open and record.replica >= before.round.opened_in
        for each in record.legs:
            assert each.leg not in self.distrusted and (each.leg, each.steps) not in self.stored_steps
            self.stored_steps.add((each.leg, each.steps))
            self.stored[each.leg] += len(each.steps)

    def observe_leg(self, leg):
        device = leg.assignment.device
        assert self.open and leg.assignment.round == self.round
        assert leg.number > max(self.legs, default=0)
        assert leg.version.number >= max(self.handed[device], leg.assignment.floor)
        self.legs[leg.number], self.handed[device] = leg, leg.version.number

    def observe_answer(self, record, answer):
        if first := self.answers.get(record.leg):
            assert answer == first or self.round - first.round >= ANSWER_ROUNDS
            return
        self.answers[record.leg] = answer
        if answer.reason:
            assert answer.why
            return
        assert isinstance(record, r.Update) and record.leg not in self.distrusted
        assert self.stored[record.leg] >= record.work.steps
        assignment = self.legs[record.leg].assignment
        assert answer.carried == (not self.open or assignment.round != self.round)
        examples = set(range(assignment.position, assignment.position + record.work.examples))
        assert not examples & self.trained[assignment.device]
        self.trained[assignment.device] |= examples
        self.acknowledged[record.leg] = self.round + (not self.open)

    def observe_version(self, record, before):
        assert record.term == self.terms[record.cluster]
        assert record.weights.rpartition("+")[0] == before.clusters[record.cluster].head.weights
        for leg in record.updates:
            assert leg not in self.merged | self.distrusted and self.acknowledged[leg] <= self.round
            assert self.legs[leg].assignment.cluster == record.cluster
        self.merged.update(record.updates)
        if record.replica:
            self.observe_replica(record.replica, before)

    @initialize()
    def start(self):
        self.propose(r.Enroll(list(DEVICES)))
        self.propose(r.OpenRound(1, 100))
        self.propose(r.Regroup(0, {}, [r.NewCluster(b"", None)] * 2, ""))

    @rule(lag=lags, delayed=rarely, seconds=st.integers(0, 60))
    def open_or_close(self, lag, delayed, seconds):
        self.now += seconds
        now = self.view(lag).round
        self.propose(r.CloseRound(now.number, "") if now.open else r.OpenRound(now.number + 1, 100), delayed)

    @rule(lag=lags, delayed=rarely, device=devices, choice=choices, disk=disks)
    def assign(self, lag, delayed, device, choice, disk):
        view = self.view(lag)
        if cluster := pick(view.centres, choice):
            position = view.devices[device].position
            floor = {"own": self.handed[device], "empty": 0, "ahead of the ledger": self.state.number}[disk]
            where = (device, view.round.number, cluster, position, floor)
            self.propose(r.BacklogReport(device, view.round.number, "", 99, cluster))
            self.propose(r.Assignment(*where, PLAN, "s", 1, f"k{choice % 2}", view.sequence), delayed)

    @precondition(lambda self: self.legs)
    @rule(delayed=rarely, choice=st.integers(0, 3), lag=lags, shared=st.booleans())
    def store_a_step(self, delayed, choice, lag, shared):
        """As an owner would, from a head and the legs that it saw with it."""
        view = self.view(lag)
        if first := pick(view.legs.values(), choice):
            name = first.assignment.cluster
            group = [leg for leg in view.legs.values() if leg.assignment.cluster == name] if shared else [first]
            steps = [r.LegSteps(leg.number, leg.assignment.device, 2, (len(self.proposed),)) for leg in group]
            self.propose(
                self.version(name, view.clusters[name], [], r.ReplicaUpdate(view.number, steps, 9, b"")), delayed
            )

    @precondition(lambda self: self.legs)
    @rule(delayed=rarely, choice=st.integers(0, 3), steps=st.integers(0, 3), refuse=rarely)
    def hand_in(self, delayed, choice, steps, refuse):
        leg = pick(self.legs, choice)
        update = r.Update(leg, "", r.Work(steps, steps * 2, 9, 3, 1.0), 1.0, b"")
        self.propose(r.Refusal(leg, Reason.NOT_FINITE, "NaN") if refuse else update, delayed)

    @rule(lag=lags, device=devices, choice=choices)
    def train_a_leg(self, lag, device, choice):
        """Assignment and handing in as one move, so that a run of moves gets as far as merges that collide."""
        self.assign(lag, False, device, choice, "own")
        if self.legs:
            self.store_a_step(False, 0, 0, False)
            self.hand_in(False, 0, 1, False)

    @rule(lag=lags, delayed=rarely, choice=choices, leave=st.integers(0, 1), early=rarely)
    def publish(self, lag, delayed, choice, leave, early):
        view = self.view(lag)
        if name := pick((name for name, cluster in view.clusters.items() if cluster.pending), choice):
            cluster = view.clusters[name]
            legs = list(cluster.pending) if early else [saved.number for saved in view.mergeable(cluster)]
            self.propose(self.version(name, cluster, legs[leave:] or legs), delayed)

    @rule(device=devices, rival=st.sampled_from(["takeover", "merge", "rollback"]))
    def pause_during_a_merge(self, device, rival):
        self.train_a_leg(0, device, 0)
        if not (name := pick((n for n, cluster in self.state.clusters.items() if cluster.pending), 0)):
            return
        cluster = self.state.clusters[name]
        paused = self.version(name, cluster, list(cluster.pending)[-1:])
        if rival == "takeover":
            self.propose(r.Takeover(name, "standby", cluster.term + 1))
        elif rival == "merge":
            self.propose(self.version(name, cluster, list(cluster.pending)[:-1]))
        elif cluster.kept:
            self.propose(r.Rollback(name, min(kept.number for kept in cluster.kept.values())))
        self.propose(paused)

    def version(self, name, cluster, legs, replica=None):
        weights = f"{cluster.head.weights}+{len(self.proposed)}"
        updates = dict.fromkeys(legs, 1.0)
        return r.Publish(name, cluster.term, cluster.head.generation, weights, 8, updates, SUMS, replica)

    @rule(lag=lags, delayed=rarely, choice=choices)
    def take_over(self, lag, delayed, choice):
        if name := pick(clusters := self.view(lag).clusters, choice):
            self.propose(r.Takeover(name, f"g{choice % 2}", clusters[name].term + 1), delayed)

    @rule(lag=lags, delayed=rarely, choice=choices, ends=st.booleans())
    def regroup(self, lag, delayed, choice, ends):
        view = self.view(lag)
        parent = pick(view.centres, choice)
        kept = {name: [b"moved"] for name in view.centres}
        self.propose(r.Regroup(view.grouping, kept, [r.NewCluster(b"", parent)], ""), delayed)
        if ends and parent:
            self.propose(r.Retire(parent, ""), delayed)

    @rule(lag=lags, delayed=rarely, choice=choices, back=st.booleans())
    def renumber(self, lag, delayed, choice, back):
        if name := pick(clusters := self.view(lag).clusters, choice):
            kept = pick(clusters[name].kept.values(), choice)
            head = clusters[name].head
            self.propose(r.Rollback(name, kept.number) if kept and back else r.Republish(name, head.number), delayed)

    @rule(lag=lags, device=devices, revoke=rarely)
    def operate(self, lag, device, revoke):
        self.propose(r.Revoke(device) if revoke else r.Restored(self.view(lag).epoch + 1))

    @rule(choice=st.integers(0, 8))
    def land_late_or_again(self, choice):
        self.land(pick(self.proposed, choice))

    @rule()
    def restart_from_a_snapshot(self):
        self.follower = snapshot(self.follower)

    @invariant()
    def a_snapshot_and_the_rest_equal_the_whole_log(self):
        assert self.follower == self.state

    @invariant()
    def what_is_acknowledged_is_merged_or_waiting(self):
        waiting = [leg for cluster in self.state.clusters.values() for leg in cluster.pending]
        assert sorted([*waiting, *self.merged, *self.muted]) == sorted(self.acknowledged)

    @invariant()
    def no_example_is_skipped(self):
        for device, examples in self.trained.items():
            assert examples == set(range(self.state.devices[device].position))

    @invariant()
    def a_head_changes_only_for_a_higher_number(self):
        for name, cluster in self.state.clusters.items():
            earlier = self.heads.get(name, cluster.head)
            assert cluster.head == earlier or cluster.head.number > earlier.number
            self.heads[name] = cluster.head

    def teardown(self):
        """However it got here, every leg gets an answer, and one more round merges all that was acknowledged."""
        for leg in self.legs.keys() - self.answers.keys():
            self.land(r.Update(leg, "", r.Work(1, 2, 9, 3, 1.0), 1.0, b""))
        if not self.state.round.open:
            self.land(r.OpenRound(self.state.round.number + 1, 100))
        for name, cluster in self.state.clusters.items():
            self.land(self.version(name, cluster, cluster.pending))
        assert self.merged | self.muted == set(self.acknowledged)


TestLedgers = Ledgers.TestCase
TestLedgers.settings = settings(
    max_examples=400, stateful_step_count=60, deadline=None, derandomize=True, database=None
)
