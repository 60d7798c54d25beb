"""What the application says that the device does now."""

from fleettune.device.examples.database import OF_ORDERS, Database, Row, one


def _may_be_news(has_named: bool) -> str:
    """A disk of an earlier release has no note of the rows that it has seen. Those that a new era has undone were
    trained before, so they name a task only if the device knows of none."""
    return "id NOT IN (SELECT row FROM undone)" if has_named else "TRUE"


def new_tasks(database: Database, seen_row: int, *, has_named: bool) -> tuple[set[str], int]:
    """Those of the waiting rows after that one, with "" for rows of none, and the last row there has ever been.

    Rows that are left over, or are trained again, say nothing of the present. Nor do a leftover's new rows, which it
    gets when its file is written again, or read by other fields.
    """
    with database.reading() as db:
        last = one(db, "SELECT seq FROM sqlite_sequence WHERE name = 'rows'") or 0
        since = seen_row if seen_row <= last else 0  # or the database has been replaced
        gone = f"FROM rows WHERE state IN ({Row.AWAY}, {Row.TWIN}) AND id <= {since}"
        new = f"""SELECT queue FROM rows WHERE state = {Row.WAITING} AND origin IS NULL AND id > {since}
            AND {_may_be_news(has_named)} AND digest NOT IN (SELECT digest {gone} AND (heir OR state = {Row.AWAY}))
            AND id NOT IN (SELECT heir {gone} AND heir)"""
        return {task for (task,) in db.execute(f"SELECT DISTINCT task FROM queues WHERE id IN ({new})")}, last


def renamed_tasks(
    database: Database, seen: dict[str, list[int]], *, has_named: bool
) -> tuple[set[str], dict[str, list[int]]]:
    """The names that waiting rows have been given since it was last called, and what to call it with next.

    Rows that wait again under the name which they had, as after a restore, have been given none.
    """
    with database.reading() as db:
        waits = f"id IN (SELECT queue FROM rows WHERE state = {Row.WAITING} AND origin IS NULL)"
        fresh = f"SELECT DISTINCT queue FROM rows WHERE state = {Row.WAITING} AND {_may_be_news(has_named)}"
        new = {queue for (queue,) in db.execute(fresh)} if not seen else set()
        found = db.execute(f"SELECT DISTINCT task, CASE WHEN {waits} THEN id END FROM queues ORDER BY 1, 2").fetchall()
    former = {queue: task for task, queues in seen.items() for queue in queues}
    names, now = set[str](), dict[str, list[int]]()
    for task, queue in found:
        now.setdefault(task, []).extend([queue] if queue else [])
        if task and queue and (seen or queue in new) and (task not in seen or former.get(queue, task) != task):
            names.add(task)
    return names, now


def home_after_retraining(database: Database) -> str:
    """The cluster of its latest new examples, if it has since retrained some, and so is in their cluster."""
    with database.reading() as db:
        is_latest = f"+state = {Row.SAVED} AND position = (SELECT position FROM device)"
        if not one(db, f"SELECT 1 FROM rows WHERE {OF_ORDERS} AND (+state = {Row.WAITING} OR {is_latest})"):
            return ""
        new = f"state = {Row.SAVED} AND origin IS NULL AND cluster != ''"
        return one(db, f"SELECT cluster FROM rows WHERE {new} ORDER BY position DESC LIMIT 1") or ""
