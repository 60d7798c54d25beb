"""Reads a device's sources into a queue of runs, holding back examples of the task that it will measure tonight."""

from collections.abc import Callable

from fleettune.device.disk import Disk
from fleettune.device.examples.backlog import Backlog
from fleettune.device.training.choosing import Chooser
from fleettune.device.training.gradient import Sketcher
from fleettune.device.training.runs import earlier_to_measure


def read_runs(
    disk: Disk, sketcher: Sketcher, night: int, turn: int, read: Callable[[range], Backlog]
) -> tuple[Backlog, Chooser]:
    """`read` takes the examples to hold back in place of the newest. `turn` differs from device to device."""
    backlog = read(range(0))
    chooser = Chooser(sketcher, backlog.examples, backlog.tasks)
    if hold_at := earlier_to_measure(chooser.runs, len(backlog.held_back), turn + night):
        del backlog, chooser  # two at once may not fit
        backlog = read(hold_at)
        chooser = Chooser(sketcher, backlog.examples, backlog.tasks)
    if not disk.held_back.has(night):
        disk.notes.measure_at, disk.notes.measures_in = backlog.first + hold_at.start - 1 if hold_at else -1, ""
        disk.save_notes()
    disk.held_back.add(night, backlog.first, backlog.held_back.some(0, len(backlog.held_back)))
    disk.save_inventory()
    return backlog, chooser
