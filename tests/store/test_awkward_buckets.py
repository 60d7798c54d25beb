"""Buckets that lack bulk deletion, refuse to delete, or list slowly."""

import asyncio
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

import pytest

from fleettune.store.blobs import bucket as bucket_module
from fleettune.store.blobs import claim, quorum
from fleettune.store.blobs.bucket import Bucket
from fleettune.store.blobs.node import blobs_health
from fleettune.store.errors import StoreUnavailable
from fleettune.store.identity import join_store
from tests.support.blob_nodes import STORE, running_blob_nodes
from tests.support.s3 import write_credentials

PAGE = 1000


class Calls(BaseHTTPRequestHandler):
    """S3's calls on single objects, and its listing. Like some providers, it has no bulk deletion."""

    protocol_version = "HTTP/1.1"

    @property
    def key(self):
        return unquote(urlsplit(self.path).path).removeprefix("/bucket/")

    def reply(self, code, body=b""):
        self.send_response(code)
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", '"tag"')
        self.send_header("Last-Modified", "Thu, 01 Jan 2026 00:00:00 GMT")
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        self.server.objects[self.key] = self.rfile.read(int(self.headers["Content-Length"]))
        self.reply(200)

    def do_DELETE(self):
        if not self.server.may_delete:
            return self.reply(403, b"<Error><Code>AccessDenied</Code></Error>")
        self.reply(404 if self.server.objects.pop(self.key, None) is None else 204)

    def do_GET(self):
        objects = dict(self.server.objects)
        query = {name: values[0] for name, values in parse_qs(urlsplit(self.path).query).items()}
        if "list-type" not in query:
            return self.reply(200, objects[self.key]) if self.key in objects else self.reply(404)
        if after := query.get("continuation-token", ""):
            self.server.later_pages.wait()
        keys = sorted(key for key in objects if key.startswith(query.get("prefix", "")) and key > after)
        entry = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        page = "".join(entry.format(key, len(objects[key])) for key in keys[:PAGE])
        if len(keys) > PAGE:
            page += f"<NextContinuationToken>{keys[PAGE - 1]}</NextContinuationToken>"
        self.reply(200, f"<ListBucketResult>{page}</ListBucketResult>".encode())

    def log_message(self, *_):
        pass


class Provider(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Calls)
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.objects, self.may_delete, self.later_pages = {}, True, threading.Event()
        self.later_pages.set()

    def fill(self, count):
        self.objects |= {f"{STORE}/half.{number}.{number:064x}": b"x" for number in range(count)}

    def handle_error(self, *_):
        """A caller has hung up."""


@pytest.fixture
def provider():
    with Provider() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.later_pages.set()
        server.shutdown()


@pytest.fixture
async def nodes(tmp_path, provider, monkeypatch):
    monkeypatch.setattr(claim, "RENEW_S", 0.2)
    write_credentials(tmp_path)
    async with running_blob_nodes(tmp_path, blobs="s3://bucket", s3_endpoint=provider.endpoint) as running:
        for node in running.nodes:
            join_store(node.data_folder, STORE)
        yield running


async def until_health(nodes, is_wanted):
    async with asyncio.timeout(60):
        while not is_wanted([await blobs_health(node, 60) for node in nodes.nodes]):
            await asyncio.sleep(0.05)


async def test_blobs_are_deleted_from_a_bucket_without_bulk_deletion_even_twice(nodes, provider):
    provider.fill(150)
    keys = await (blobs := nodes.client()).keys()
    await blobs.delete(*keys[:100])
    assert await blobs.keys() == keys[100:]
    await blobs.delete(*keys)
    assert await blobs.keys() == []


async def test_a_node_says_that_its_bucket_refuses_deletions_until_it_takes_them(nodes, provider, monkeypatch):
    key = await nodes.client().put("half.1", b"merged")
    provider.may_delete = False
    with monkeypatch.context() as briefly, pytest.raises(StoreUnavailable):
        briefly.setattr(quorum, "PATIENCE_S", 0)
        await nodes.client().delete(key)
    await until_health(nodes, lambda healths: any("cannot delete from s3://bucket" in each.text for each in healths))
    provider.may_delete = True
    await until_health(nodes, lambda healths: not any(each.text for each in healths))


async def test_nodes_are_well_and_take_blobs_during_a_long_listing_which_is_counted_when_it_ends(nodes, provider):
    provider.fill(2500)
    provider.later_pages.clear()
    key = await nodes.client().put("half.9999", bytes(100))
    assert [(await blobs_health(node, 20)).text for node in nodes.nodes] == ["", "", ""]
    provider.later_pages.set()
    await until_health(nodes, lambda healths: {each.used for each in healths} == {2600})
    assert key in await nodes.client().keys()


async def test_a_listing_whose_next_page_never_comes_fails_and_says_so(tmp_path, provider, monkeypatch):
    monkeypatch.setattr(bucket_module, "PATIENCE_S", 1)
    write_credentials(tmp_path)
    provider.fill(1500)
    provider.later_pages.clear()
    with pytest.raises(OSError, match="the bucket has not answered"):
        await Bucket.at("s3://bucket", provider.endpoint, "region", tmp_path / "s3.toml").sizes(f"{STORE}/")
