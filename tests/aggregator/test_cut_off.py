"""An owner that reaches one store node of three is still heard, though it takes no steps."""

from fleettune.store.presence import Roster
from tests.support.rig import running_rig


async def test_an_aggregator_without_a_majority_of_the_store_offers_its_clusters_to_the_others(tmp_path):
    async with running_rig(tmp_path) as rig:
        roster = await Roster.of(rig.store, "aggregator")

        def says(is_cut_off: bool) -> bool:
            return [member.is_cut_off for member in roster.alive()] == [is_cut_off]

        await rig.until(lambda: says(False))
        with rig.paused("store-2"), rig.paused("store-3"):
            await rig.until(lambda: says(True), timeout_s=60)
        await rig.until(lambda: says(False))
