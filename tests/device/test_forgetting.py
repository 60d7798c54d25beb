"""`fleettune forget` erases for good, whatever the running device is doing."""

from threading import Thread

from fleettune.device.disk import Disk, forget_examples
from fleettune.device.examples import held_back


def test_examples_that_are_erased_while_the_device_rewrites_them_stay_erased(tmp_path, monkeypatch):
    held, forgetting = Disk(tmp_path).held_back, Thread(target=forget_examples, args=(tmp_path,))
    held.add(1, 0, [([1, 2, 3], 1)], [7])

    def after_a_chance_to_forget(*arguments, write=held_back.replace_file, **named):
        forgetting.start(), forgetting.join(1)
        write(*arguments, **named)

    monkeypatch.setattr(held_back, "replace_file", after_a_chance_to_forget)
    held.note_leg(1, 0, {7}, "c1")
    forgetting.join()
    assert not held.nights
