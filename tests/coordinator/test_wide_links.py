"""Only a device whose link may be narrow or metered is given the light plan to spare it."""

from fleettune.coordinator.admission.planning import Planner
from fleettune.model.codec import Codec
from fleettune.model.recipe import Recipe
from fleettune.ops.capacity.hardware import LLAMA_1B
from fleettune.wire import fleet_pb2 as pb
from tests.support.site import running_site


def test_at_1b_a_kind_with_a_wide_link_gets_the_light_plan_only_once_it_has_proved_slow():
    planner = Planner(LLAMA_1B, Recipe(), 192, Codec.INT8, wide_links=("box",))
    backlog = pb.Backlog(total=3000, mean_positions=80, mean_answer=17)

    def codec(kind: str, is_slow: bool) -> int:
        return planner.plan(8 << 30, backlog, 16, is_slow, kind).codec

    assert codec("box", is_slow=False) == Codec.INT8
    assert codec("box", is_slow=True) == codec("scanner", is_slow=False) == Codec.INT4


def test_a_box_on_a_wide_link_does_not_get_the_scanners_light_plan(tmp_path):
    with running_site(tmp_path, "coordinator.light_above_kb=0.1", 'coordinator.wide_links=["box"]') as site:
        for kind in "scanner", "box":
            site.write(f"{kind}/day.jsonl", 24)
            site.device(kind, "--kind", kind)
        site.run("open", "--wait")
        assert site.history("scanner", "handed")[0]["why"] == "light, to spare its link"
        assert site.history("box", "handed")[0]["why"] == "the most that its memory allows"
