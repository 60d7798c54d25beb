"""What a device sends does not make the audit accuse the servers."""

import asyncio

from fleettune.device.joining import join
from fleettune.lab.audit.verdict import audit_run
from fleettune.wire.enrollment import read_token
from tests.support.light import Light, check_in
from tests.support.site import running_site


def test_a_gradient_of_zeros_does_not_make_the_audit_find_a_breach(tmp_path):
    async def train(device: Light) -> None:
        leg = await device.get_ticket(check_in())
        await leg.train(gradient=0.0)

    with running_site(tmp_path) as site:
        token = read_token(site.run("enroll", "eve"))
        eve = Light(join(token, tmp_path / "eve"), token.coordinators[0])
        site.run("open")
        asyncio.run(train(eve))
        site.run("close")
        site.run("archive", "archive")
    assert not [breach.what for verdict in audit_run(tmp_path / "archive") for breach in verdict.breaches]
