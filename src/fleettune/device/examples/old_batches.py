"""A full queue keeps only hashes of its oldest batches, which is enough to know one that comes again."""

import sqlite3
from functools import reduce
from itertools import islice

from fleettune.device.examples.adding import Spool
from fleettune.device.examples.database import Kind, chained, hashed, inserted, new_key, one

AT_ONCE = 100


def shrink_oldest(db: sqlite3.Connection) -> bool:
    """Some of the batches that have no rows left. False if there is none."""
    oldest = db.execute(
        f"""SELECT id, name, salt, task, settled_at, salt_in_0_2 IS NULL FROM queues WHERE kind = {Kind.ADDED}
        AND NOT EXISTS (SELECT 1 FROM rows WHERE queue = queues.id) ORDER BY id LIMIT {AT_ONCE}"""
    ).fetchall()
    last = "FROM forgotten WHERE queue = ? AND position = ? AND NOT is_undone"
    for queue, name, content, task, settled_at, is_of_0_2 in oldest:
        count = one(db, f"SELECT coalesce(sum(count), 0) {last}", queue, settled_at)
        new = "INSERT OR REPLACE INTO old_batches VALUES (?, ?, ?, ?, ?, ?)"
        db.execute(new, [hashed(name), content, _short(task), settled_at, count, is_of_0_2])
        db.execute(f"DELETE {last}", [queue, settled_at])
        db.execute("UPDATE forgotten SET queue = ? WHERE queue = ?", [-hashed(name) - content, queue])
        db.execute("DELETE FROM queues WHERE id = ?", [queue])
    return bool(oldest)


def matches(db: sqlite3.Connection, name: str, task: str, content: int) -> list[bool]:
    """Whether each one of that name had this task and content."""
    found = db.execute(
        "SELECT DISTINCT content = ? AND task = ? FROM old_batches WHERE name = ?",
        [content, _short(task), hashed(name)],
    )
    return [bool(is_same) for (is_same,) in found]


def revive(db: sqlite3.Connection, name: str, task: str, spool: Spool) -> None:
    """Gives a queue again, with no rows, to each one of that name with which these examples begin."""
    stored = db.execute("SELECT content, settled_at, count, is_of_0_2 FROM old_batches WHERE name = ?", [hashed(name)])
    by_content, content = {each[0]: each[1:] for each in stored}, hashed()
    new = f"""INSERT INTO queues (kind, key, name, task, salt, length, chain, settled_at, salt_in_0_2)
        VALUES ({Kind.ADDED}, ?, ?, ?, ?, ?, ?, ?, ?)"""
    found = [
        (length, content)
        for length, each in enumerate(spool if by_content else (), 1)
        if (content := chained(content, each.mark)) in by_content
    ]
    for length, content in found:
        settled_at, count, is_of_0_2 = by_content[content]
        chain = reduce(chained, (each.mark for each in islice(spool, length)), hashed(name, content))
        queue = one(db, f"SELECT id FROM queues WHERE name = ? AND kind = {Kind.ADDED} AND salt = ?", name, content)
        if not queue:  # or a list has brought it back
            facts = name, task, content, length, chain, settled_at, None if is_of_0_2 else content
            queue = inserted(db, new, new_key(db, name, content, None), *facts)
        db.execute("DELETE FROM old_batches WHERE name = ? AND content = ?", [hashed(name), content])
        db.execute("UPDATE forgotten SET queue = ? WHERE queue = ?", [queue, -hashed(name) - content])
        if count:
            db.execute("INSERT INTO forgotten (queue, count, position) VALUES (?, ?, ?)", [queue, count, settled_at])


def _short(task: str) -> int:
    """It only decides whether a batch that comes again is refused, or adds nothing."""
    return hashed(task) % 2**15
