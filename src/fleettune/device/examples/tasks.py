"""What the application says that the device does now."""

from fleettune.device.examples.database import Database, Row


def waiting_tasks(database: Database) -> set[str]:
    """Those of the rows that wait, with "" for rows of none. Rows that are trained again say nothing of the present."""
    with database.reading() as db:
        waiting = f"SELECT queue FROM rows WHERE state = {Row.WAITING} AND origin IS NULL"
        return {task for (task,) in db.execute(f"SELECT DISTINCT task FROM queues WHERE id IN ({waiting})")}
