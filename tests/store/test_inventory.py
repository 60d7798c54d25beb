"""What a node knows of its copies, and how two nodes find where they differ."""

import random

from fleettune.store.blobs.calls import OWED
from fleettune.store.blobs.inventory import Inventory


def copy_of(number: int, store: str = "s") -> str:
    return f"{store}/half.{number}.{random.Random(number).randbytes(32).hex()}@{number:016x}"


def test_an_inventory_agrees_with_a_plain_dictionary_whatever_came_and_went():
    dice, inventory, plain = random.Random(0), Inventory(), {}
    for _ in range(5000):
        copy = copy_of(dice.randrange(600), dice.choice("st"))
        if dice.random() < 0.4:
            inventory.forget(copy)
            plain.pop(copy, None)
        else:
            plain[copy] = dice.choice([OWED, 0, 5, 900])
            inventory.note(copy, plain[copy])
    assert inventory.sizes() == plain and len(inventory) == len(plain)
    assert inventory.owed.keys() == {copy for copy, size in plain.items() if size == OWED}
    assert inventory.bytes_in("t") == sum(max(size, 0) for copy, size in plain.items() if copy.startswith("t/"))
    fresh = Inventory()
    for copy, size in plain.items():
        fresh.note(copy, size)
    assert fresh.digests == inventory.digests


def test_a_comparison_of_large_stores_lists_little_more_than_what_differs():
    own, peers = Inventory(), Inventory()
    for number in range(20_000):
        own.note(copy_of(number), 7)
        peers.note(copy_of(number), 7)
    assert peers.shards_unlike(own.digests) == []
    own.note(copy_of(1), OWED)
    own.forget(copy_of(2))
    peers.forget(copy_of(3))
    shards = peers.shards_unlike(own.digests)
    listed = peers.sizes_in(shards)
    assert {copy for copy, _ in listed.items() ^ own.sizes_in(shards).items()} == {*map(copy_of, (1, 2, 3))}
    assert len(listed) < 40
