"""Real servers, an open round and one cluster, for a hostile device to attack."""

from tests.support.rig import running_rig

NAMES = ["eve", "ann", *(f"d{number}" for number in range(200))]


def with_rig(test):
    """Whatever the test does, no server may crash or log an error."""

    async def run(tmp_path):
        async with running_rig(tmp_path) as rig:
            await rig.open_round(NAMES)
            await rig.create_cluster()
            await test(rig)
            assert not rig.trouble()

    return run
