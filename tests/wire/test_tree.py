"""The shape of a step's tree."""

import random
from collections.abc import Iterator

from fleettune.wire.steps import Callee
from fleettune.wire.tree import FAN_OUT, branches


def calls(places: list[int]) -> list[tuple[str, str, int]]:
    """Who calls whom, and how far down the tree."""

    def below(caller: str, workers: list[Callee], depth: int) -> Iterator[tuple[str, str, int]]:
        assert len(branches(workers)) <= FAN_OUT
        for head, *rest in branches(workers):
            yield caller, head.name, depth
            yield from below(head.name, rest, depth + 1)

    return list(below("owner", [Callee(str(place), "", [], place) for place in places], 1))


def test_every_worker_is_called_once_and_a_thousand_are_four_deep():
    for count, deepest in (0, 0), (1, 1), (8, 1), (64, 2), (1000, 4):
        made = calls([*range(count)])
        assert [called for _, called, _ in made] == [*map(str, range(count))]
        assert max((depth for *_, depth in made), default=0) == deepest


def test_connections_stay_few_while_workers_come_and_go():
    draw = random.Random(0).random
    made = {each[:2] for _ in range(100) for each in calls([place for place in range(1000) if draw() < 0.9])}
    assert sum(caller == "owner" for caller, _ in made) <= FAN_OUT and len(made) < 4 * 1000
