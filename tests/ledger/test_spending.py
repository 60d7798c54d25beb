"""The ledger keeps the most bytes that each device has reported of the latest round."""

from msgspec.structs import replace

from fleettune.ledger import records as r
from fleettune.ledger.spending import Spending
from tests.support.scripted import Script


def test_a_devices_bytes_rise_with_each_report_and_begin_again_with_a_round():
    script = Script({"van": "scanner"})
    script.open()
    cluster, van = script.found(), script.state.devices["van"]
    script.report_backlog("van", 8, cluster, spending=Spending(1, 5000))
    assert van.spending == Spending(1, 5000)
    leg = script.assign("van", cluster)
    script.hand_in(leg, replace(script.train(leg, 8), spending=Spending(1, 90_000)))
    script.report_backlog("van", 0, cluster, spending=Spending(1, 6000))  # delayed on its way
    assert van.spending.of_round(1) == 90_000
    script.publish(cluster)
    script.close()
    script.propose(r.Holdings("van", {}, Spending(1, 120_000)))
    assert van.spending.of_round(1) == 120_000

    script.open()
    script.propose(r.Holdings("van", {}, Spending(1, 130_000)))
    assert (van.spending.of_round(2), van.kind) == (0, "scanner")
    script.report_backlog("van", 8, cluster, spending=Spending(2, 700))
    assert van.spending.of_round(2) == 700
