"""Devices that have the same tasks in different orders keep one another company in each."""

from tests.support.site import running_site

TASKS = "weights", "desks", "gates"


def test_devices_that_each_end_in_a_cluster_which_the_others_have_left_all_finish(tmp_path):
    def pairs(task: str) -> list[tuple[str, str]]:
        return [(f"Which of the {task} is parcel {n}'s?", f"{task} {n % 3}") for n in range(30)]

    with running_site(tmp_path, "coordinator.quorum=3", "coordinator.held_back=8") as site:
        for task in TASKS:
            site.write(f"tasks/{task}.jsonl", pairs(task))
            site.run("task", task, f"tasks/{task}.jsonl")
        for shift, name in enumerate(names := ("ann", "bob", "cat")):
            for place, task in enumerate(TASKS[shift:] + TASKS[:shift]):
                site.write(f"{name}/{place}-{task}.jsonl", pairs(task))
            site.device(name, *(f"--task={task}=*-{task}.jsonl" for task in TASKS))
        site.run("open", "--wait")
        for name in names:
            assert not site.history(name, "refused")
            assert len({line["cluster"] for line in site.history(name, "sent")}) == len(TASKS)
