"""Mutual TLS for the store's links. Only the servers' authority is trusted, so no device gets in."""

import ssl
from pathlib import Path

from fleettune.errors import UserError
from fleettune.wire.identity import CERTIFICATE_FILE, KEY_FILE, SERVERS_CA_FILE, dns_name

STORE_NAME = dns_name("store")


def tls_context(credentials_folder: Path, *, listening: bool = False) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if listening else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_verify_locations(credentials_folder / SERVERS_CA_FILE)
        context.load_cert_chain(credentials_folder / CERTIFICATE_FILE, credentials_folder / KEY_FILE)
    except OSError as error:
        raise UserError(f"Cannot use the credentials in {credentials_folder} ({error}): issue them again.") from None
    return context
