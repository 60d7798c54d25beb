"""The store's recovery as a seeded simulation: the real rules, on disks and a network that are only in memory.

    python -m tests.support.store_model FIRST_SEED COUNT

Of NATS it assumes that a stream is made only while all of its members run, and then gives each number to one entry.
Each synced write is one step, so a crash between two steps is also a power cut.
"""

import itertools
import random
import sys
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from fleettune.store.generation import Generation
from fleettune.store.segments import Marks
from fleettune.store.startup import rules
from fleettune.store.startup.rules import Decision, Report, Step

NODES = (0, 1, 2)


@dataclass(frozen=True)
class Disk:
    identity: str = ""
    marks: Marks = field(default_factory=Marks)
    entries: dict[int, int] = field(default_factory=dict)

    @property
    def holes(self) -> list[int]:
        return [each for each in range(self.marks.trimmed + 1, self.marks.last + 1) if each not in self.entries]


@dataclass(eq=False)
class Node:
    index: int
    disk: Disk = field(default_factory=Disk)
    copies: list[Disk] = field(default_factory=lambda: [Disk()])
    """All that its disk has ever been."""
    removed: list[Disk] = field(default_factory=lambda: [Disk()])
    """Those that were taken out, with whatever only they had."""
    report: Report | None = None
    """None while it is down."""
    decision: Decision | None = None
    """Taken, and not yet acted on."""
    heard: dict[int, Marks] = field(default_factory=dict)
    notes_due: frozenset[str] = frozenset()
    """Those that were confirmed before it last started."""

    @property
    def generation(self) -> Generation | None:
        return self.report and self.report.generation

    @property
    def is_whole(self) -> bool:
        return bool(self.generation) and self.disk.marks.level == self.generation.number and not self.disk.holes

    def write(self, marks: Marks, entries: dict[int, int] | None = None) -> None:
        marks, entries = self.disk.marks.merged(marks), self.disk.entries | (entries or {})
        disk = Disk(self.disk.identity, marks, {key: each for key, each in entries.items() if key > marks.trimmed})
        if disk != self.disk:
            self.disk, self.report = disk, replace(self.report, marks=marks)
            self.copies.append(disk)


class World:
    """Raises `AssertionError` as soon as anything confirmed is lost or changed."""

    def __init__(self, seed: int) -> None:
        self.seen: Counter[str] = Counter()
        """What has happened, so that a caller can tell that a run was not idle."""
        self._dice, self._words = random.Random(seed), itertools.count(1)
        self._nodes = [Node(index) for index in NODES]
        self._cut: set[frozenset[int]] = set()
        self._streams: dict[Generation, list[int]] = {}
        self._earlier_stores: frozenset[str] = frozenset()
        self._begin_a_store()

    def suffer(self, spells: int) -> None:
        """Each run has only some kinds of fault, so that the rare sequences of each kind come up."""
        dice = self._dice
        harms = dice.sample([self._age, self._age, self._empty, self._damage], dice.randint(1, 3))
        others = dice.sample([self._partition, self._vouch, self._trim, self._restore, self._stall], dice.randint(0, 3))
        haste, calm = dice.choice([0.0, 0.1, 0.5]), dice.choice([0.0, 0.2, 0.8])
        load = dice.choice([0.1, 0.5, 1.0])
        for _ in range(spells):
            for node in self._nodes:
                if not node.report and dice.random() > haste / 2:
                    self._wait(node)
            for node in dice.choices(self._nodes, k=dice.randint(0, 8) if dice.random() < haste else 16):
                self._use_the_gate(node)
            for node in dice.choices(self._some_nodes(), k=dice.choice([1, 2, 3, 5, 12])):
                if dice.random() < load:
                    self._append(node)
                self._replicate(node)
            if is_calm := dice.random() < calm:
                self._settle()
            for node in self._some_nodes()[1:] if is_calm or dice.random() < haste else self._nodes:
                node.report = node.decision = None
            if dice.random() < 0.6 and (node := self._node_to_harm()):
                self._bad.add(node)
                dice.choice(harms)(node)
            for fault in others:
                if dice.random() < 0.25:
                    fault()

    def recover(self) -> None:
        """With all three up and in touch, and no operator, every disk gets everything and the log goes on."""
        self._cut, before = set(), len(self._confirmed)
        for _ in range(3):
            for node in self._nodes:
                if not node.report:
                    self._wait(node)
            for node in self._nodes * 6:
                self._use_the_gate(node)
            self._append(self._nodes[0])
            self._settle()
            if len(self._confirmed) > before and all(node.is_whole for node in self._nodes) and not self._bad:
                assert all(node.disk.marks.last == len(self._confirmed) for node in self._nodes), "an entry is lost"
                return
            for node in self._nodes:
                self._stall(node)
        raise AssertionError("the store does not recover")

    def _settle(self) -> None:
        disks = None
        while disks != (disks := [node.disk for node in self._nodes]):
            for node in self._nodes * 2:
                self._replicate(node, hears_all=True)

    def _begin_a_store(self) -> None:
        self._confirmed: dict[int, int] = {}
        self._replaced: frozenset[str] = frozenset()
        self._bad = set(self._nodes)  # until each has caught up

    def _some_nodes(self) -> list[Node]:
        return self._dice.sample(self._nodes, self._dice.choice([1, 1, 2, 2, 3]))

    def _in_touch(self, node: Node) -> list[Node]:
        return [each for each in self._nodes if each is not node and {node.index, each.index} not in self._cut]

    def _fellows(self, node: Node) -> list[Node]:
        return [each for each in self._in_touch(node) if each.generation == node.generation]

    def _wait(self, node: Node, is_vouched: bool = False, has_run: bool = False) -> None:
        node.decision, node.heard, node.notes_due = None, {}, self._replaced
        node.report = Report(
            index=node.index,
            spell=f"{self._dice.random():.12f}",
            since_ns=self._dice.choice([0, self._dice.getrandbits(36)]),
            identity=node.disk.identity,
            marks=node.disk.marks,
            holes=tuple((each, each) for each in node.disk.holes),
            is_vouched=is_vouched,
            has_run=has_run,
        )

    def _use_the_gate(self, node: Node) -> None:
        if not (me := node.report):
            return
        peers = [*(each.report for each in self._in_touch(node)), None, None][:2]
        if decision := node.decision:
            self._enter(node, decision)
        elif not me.generation:
            decision = rules.decide(me, peers)
            if decision.step is Step.FOUND or (decision.step is Step.JOIN and self._hold_all(self._in_touch(node))):
                node.decision = decision
        elif rules.must_stop(me, peers):
            self._stall(node)
        elif me.invited and len(self._fellows(node)) == len(me.generation.members) - 1:
            self._streams.setdefault(me.generation, [])

    def _enter(self, node: Node, decision: Decision) -> None:
        keeps, marks = rules.entering(node.report, decision)
        self.seen.update([decision.step.name, *["pair"] * decision.generation.is_pair])
        if not keeps:
            self.seen["set aside"] += bool(node.disk.entries)
            node.disk = Disk(decision.identity)
        node.decision, node.report = None, rules.started(node.report, decision)
        node.write(marks)

    def _hold_all(self, pair: Sequence[Node]) -> bool:
        if (generation := pair[0].generation) not in self._streams or pair[-1] not in self._fellows(pair[0]):
            return False
        end = generation.base + len(self._streams[generation])
        return all(min(self._confirmed_at(each), each.disk.marks.last) >= end for each in pair)

    def _append(self, node: Node) -> None:
        if node.generation in self._streams and (fellows := self._fellows(node)):
            self._streams[node.generation].append(next(self._words))
            if self._dice.random() < 0.3 and node.is_whole and fellows[0].is_whole:
                self._replaced |= {*self._earlier_stores, f"note {next(self._words)}"}
                for each in (node, fellows[0]):
                    each.write(Marks(replaces=self._replaced))

    def _replicate(self, node: Node, hears_all: bool = False) -> None:
        """One synced write, as `Replica` makes it."""
        if (generation := node.generation) not in self._streams:
            return
        fellows = [each for each in self._fellows(node) if hears_all or self._dice.random() < 0.8]
        node.heard |= {each.index: each.disk.marks for each in fellows}
        marks, entries = node.disk.marks, {}
        for heard in node.heard.values():
            marks = marks.merged(Marks(trimmed=heard.trimmed, replaces=heard.replaces))
        sources = [each.disk.entries for each in self._dice.sample(fellows, len(fellows))]
        sources.append(dict(enumerate(self._streams[generation], generation.base + 1)))
        for wanted, source in itertools.product([marks.last + 1, *node.disk.holes], sources):
            if wanted in source and not entries:
                entries, marks = {wanted: source[wanted]}, marks.merged(Marks(last=wanted))
        level_peers = sum(each.level == generation.number for each in node.heard.values())
        node.write(generation.credited(marks, level_peers), entries)
        self._check(node)

    def _confirmed_at(self, node: Node) -> int:
        known = [node.disk.marks, *node.heard.values()]
        return sorted([0, 0, *(each.last for each in known if each.level == node.generation.number)])[-2]

    def _check(self, node: Node) -> None:
        confirmed = self._confirmed_at(node)
        for number, entry in node.disk.entries.items():
            if number <= confirmed:
                assert self._confirmed.setdefault(number, entry) == entry, "a confirmed entry has changed"
        if node in self._bad and node.is_whole and node.disk.marks.last >= len(self._confirmed):
            self._bad.remove(node)
        assert not node.is_whole or node.disk.marks.replaces >= node.notes_due, "a note is lost"

    def _node_to_harm(self) -> Node | None:
        """One bad disk at a time, and none of which the operator's word is out."""
        if len(self._bad) < 2 and not any(node.report and node.report.is_vouched for node in self._nodes):
            return next(iter(self._bad), self._dice.choice(self._nodes))
        return None

    def _age(self, node: Node) -> None:
        """Not to a store that an unfinished restore has yet to replace: that is for the operator."""
        copies = self._dice.choice([node.copies, node.copies[-6:], node.removed, node.removed[-1:]])
        copies = [each for each in copies if each.identity not in self._earlier_stores - self._replaced]
        self._empty(node)
        node.disk = self._dice.choice(copies or [Disk()])

    def _empty(self, node: Node) -> None:
        node.removed.append(node.disk)
        node.report, node.disk = None, Disk()

    def _damage(self, node: Node) -> None:
        if entries := dict(node.disk.entries):
            del entries[self._dice.choice(sorted(entries)[-3:])]
            node.disk = replace(node.disk, entries=entries)

    def _partition(self) -> None:
        self._cut = {frozenset(pair) for pair in itertools.combinations(NODES, 2) if self._dice.random() < 0.3}

    def _vouch(self) -> None:
        """Truly, though the third node may only be cut off."""
        gone, *survivors = self._dice.sample(self._nodes, 3)
        if self._bad <= {gone}:
            self._cut = {frozenset((gone.index, each.index)) for each in survivors}
            for node in (each for each in survivors if not each.generation):
                self._wait(node, is_vouched=True)

    def _trim(self) -> None:
        for node in self._some_nodes():
            if node.generation in self._streams:
                node.write(Marks(trimmed=self._dice.randint(0, len(self._confirmed))))

    def _stall(self, node: Node | None = None) -> None:
        if (node := node or self._dice.choice(self._nodes)).generation:
            self._wait(node, has_run=node.report.is_level or node.report.has_run)

    def _restore(self) -> None:
        if not self._bad:
            self.seen["restore"] += 1
            self._earlier_stores |= {self._nodes[0].disk.identity}
            for node in self._nodes:
                self._empty(node)
            self._begin_a_store()


def simulate(seed: int) -> Counter[str]:
    world = World(seed)
    try:
        world.suffer(spells=25)
        world.recover()
    except AssertionError as error:
        error.add_note(f"with the seed {seed}")
        raise
    return world.seen


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    print(dict(sum(map(simulate, range(first, first + count)), Counter())))
