"""Authorities and the credentials that they issue."""

import pytest
from cryptography import x509

from fleettune.errors import UserError
from fleettune.wire.identity import Authority, Credentials


def test_devices_and_servers_are_signed_by_different_authorities(tmp_path):
    seal_key = Authority.create(tmp_path).seal_key
    authority = Authority.load(tmp_path)
    assert authority.seal_key == seal_key
    device, split = authority.issue("device", "k1"), authority.issue("split", "s0")
    for credentials, own, other in [
        (device, device.devices_ca_pem, device.servers_ca_pem),
        (split, split.servers_ca_pem, split.devices_ca_pem),
    ]:
        certificate = x509.load_pem_x509_certificate(credentials.certificate_pem)
        certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(own))
        with pytest.raises(ValueError):
            certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(other))


def test_credentials_survive_the_disk_and_only_their_owner_reads_the_key(tmp_path):
    credentials = Authority.create(tmp_path).issue("device", "depot:7")
    credentials.save(tmp_path / "device")
    assert Credentials.load(tmp_path / "device") == credentials
    assert (tmp_path / "device" / "key.pem").stat().st_mode & 0o077 == 0


def test_mistakes_are_refused_and_an_authority_is_never_overwritten(tmp_path):
    authority = Authority.create(tmp_path)
    for mistake in (
        lambda: Authority.create(tmp_path),
        lambda: Authority.load(tmp_path / "nowhere"),
        lambda: authority.issue("admin", "x"),
        lambda: authority.issue("device", "x" * 100),
    ):
        with pytest.raises(UserError):
            mistake()
