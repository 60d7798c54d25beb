"""What holds of blobs wherever they are kept: in a folder, on three nodes, or in a bucket."""

import asyncio
import errno
import hashlib
import io
import os
import secrets
import shutil
from contextlib import ExitStack, asynccontextmanager
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.errors import UserError
from fleettune.store.blobs import calls, claim, quorum
from fleettune.store.blobs.bucket import Bucket
from fleettune.store.blobs.folder import Folder
from fleettune.store.blobs.node import blobs_health, check_blobs_place
from fleettune.store.errors import BlobMissing, StoreFull, StoreUnavailable
from fleettune.store.identity import join_store
from fleettune.store.layout import Address
from tests.support.blob_nodes import STORE, running_blob_nodes, until
from tests.support.s3 import BUCKET, running_s3, write_credentials
from tests.support.slow_link import slow_link
from tests.support.store import NODES, reserve_ports

MB = 1 << 20
everywhere = pytest.mark.parametrize("place", ["folder", "nodes", "s3"])


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    with running_s3(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def settings(request, place, tmp_path):
    if place != "s3":
        return {"blobs": place}
    server = request.getfixturevalue("s3")
    write_credentials(tmp_path)
    return {"blobs": f"s3://{BUCKET}/tests/{secrets.token_hex(4)}", "s3_endpoint": server.endpoint}


@everywhere
async def test_small_blobs_that_are_put_together_are_read_and_deleted_one_by_one(tmp_path, settings):
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        blobs, other, contents = nodes.client(), nodes.client(), [os.urandom(size) for size in (5, 0, 70_000, 9)]
        earlier = await blobs.put("half.2", contents[2])
        labelled = [(f"half.{number}", data) for number, data in enumerate(contents)]
        *keys, twin, page = await blobs.put_all([*labelled, labelled[0], ("lines.1", b"page")])
        assert (keys[2], twin) == (earlier, keys[0]) and [await other.get(key) for key in keys] == contents
        assert await other.keys(but="lines") == keys and await other.keys("lines") == [page]
        assert len(list(tmp_path.rglob(f"{earlier}*"))) <= 3 and await other.scrub() == []

        await blobs.delete(keys[0], page)
        assert await other.keys() == keys[1:] and await blobs.put_all([]) == []
        await until(lambda: not list(tmp_path.rglob(f"{keys[0]}*")))
        for path in tmp_path.rglob(f"{keys[3]}*"):
            path.write_bytes(b"damaged!!")
        sound = {} if settings["blobs"].startswith("s3") else {keys[1]: b"", keys[2]: contents[2]}
        assert await other.get_some(keys) == sound


@everywhere
async def test_blobs_of_any_size_are_put_listed_read_and_deleted(tmp_path, settings):
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        blobs, other = nodes.client(), nodes.client()
        contents = [os.urandom(size) for size in (0, 1, MB, MB + 1, 35 * MB + 5)]
        keys = [await blobs.put("half.7", data) for data in contents]
        assert keys == [f"half.7.{hashlib.sha256(data).hexdigest()}" for data in contents]
        assert await other.put("half.7", contents[1]) == keys[1]
        state = await blobs.put("state.1", b"x")
        assert [await other.get(key) for key in keys] == contents
        assert await other.keys() == sorted([*keys, state]) and await other.keys("state") == [state]
        assert await other.keys("stat") == await other.scrub() == []

        await blobs.delete(*keys[1:3], keys[1], "half.7.*", f"half.9.{keys[0][-64:]}")
        assert await other.keys("half") == sorted([keys[0], *keys[3:]])
        await until(lambda: not any(list(tmp_path.rglob(f"{key}*")) for key in keys[1:3]))  # their room is given back
        for key in (keys[1], f"half.8.{keys[0][-64:]}", f"../{state}", ""):
            with pytest.raises(BlobMissing):
                await other.get(key)
        assert await other.get(await blobs.put("half.7", contents[1])) == contents[1]
        for label in ("../up", "", "x" * 200):
            with pytest.raises(ValueError, match="label"):
                await blobs.put(label, b"")


@everywhere
async def test_one_store_neither_sees_nor_deletes_the_blobs_of_another(tmp_path, settings):
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        key, successor = await nodes.client().put("half.1", b"first"), nodes.client(f"{STORE}-and-more")
        await successor.delete(key)
        assert await successor.keys() == [] and await nodes.client().get(key) == b"first"
        await successor.put("half.2", b"second")
        assert await nodes.client().keys() == [key]


@everywhere
async def test_a_full_quota_refuses_drops_nothing_and_takes_more_after_a_deletion(tmp_path, settings):
    async with running_blob_nodes(tmp_path, max_bytes=8 * MB, **settings) as nodes:
        blobs, kept = nodes.client(), {}
        with pytest.raises(StoreFull, match="max_gb"):
            while True:
                data = os.urandom(500_000)
                kept[await blobs.put("half.1", data)] = data
        with pytest.raises(StoreFull):
            await blobs.put("half.1", bytes(40 * MB))
        assert len(kept) == 12 and {key: await blobs.get(key) for key in await blobs.keys()} == kept
        assert await blobs.share_used() == pytest.approx(12 * 500_000 / (6 * MB))
        await blobs.delete(next(iter(kept)))
        await blobs.put("half.2", os.urandom(500_000))


@everywhere
async def test_every_call_goes_on_without_any_one_node(tmp_path, settings):
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        blobs, key = nodes.client(), await nodes.client().put("half.0", b"0")
        for index in NODES:
            assert await blobs.scrub() == []
            await asyncio.sleep(0.5)  # until a node that has just started has heard its peers
            await nodes.stop(index)
            last, key = key, await blobs.put("half.1", data := os.urandom(100))
            await blobs.delete(last)
            assert await nodes.client().keys() == [key] and await blobs.get(key) == data
            await nodes.start(index)


@everywhere
async def test_a_blob_with_no_sound_copy_is_missing_and_named_by_the_scrub_until_it_is_put_again(
    tmp_path, settings, place, request
):
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        key = await (blobs := nodes.client()).put("version-c1.1", data := os.urandom(3 * MB))
        assert await blobs.scrub() == []
        if place == "s3":
            name = f"{settings['blobs'].removeprefix(f's3://{BUCKET}/')}/{STORE}/{key}"
            request.getfixturevalue("s3").client.put(name, data[::-1])
        for path in tmp_path.rglob(f"{key}*"):
            path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
        with pytest.raises(BlobMissing):
            await blobs.get(key)
        findings = await blobs.scrub()
        assert len(findings) == (3 if place == "nodes" else 1) and all(key in each for each in findings)
        await blobs.put("version-c1.1", data)
        assert await blobs.get(key) == data and await blobs.scrub() == []


class FailingFile(io.FileIO):
    def read(self, size):
        raise OSError(errno.EIO, "Input/output error")


@pytest.mark.parametrize("place", ["folder", "nodes"])
async def test_a_bad_sector_is_damage_and_a_lack_of_file_handles_is_not(tmp_path, settings, monkeypatch):
    monkeypatch.setattr(quorum, "PATIENCE_S", 0.5)
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        key = await (blobs := nodes.client()).put("state.1", b"sound")
        assert await blobs.scrub() == []
        with monkeypatch.context() as patch, pytest.raises(StoreUnavailable, match="Too many open files"):
            patch.setattr(Folder, "_open", Mock(side_effect=OSError(errno.EMFILE, "Too many open files")))
            await blobs.get(key)
        assert await blobs.get(key) == b"sound"
        monkeypatch.setattr(Folder, "_open", lambda folder, name: FailingFile(folder.root / name))
        with pytest.raises(BlobMissing):
            await blobs.get(key)
        assert key in (await blobs.scrub())[0]


@pytest.mark.parametrize("place", ["folder", "nodes"])
async def test_a_stray_file_among_the_blobs_is_left_alone(tmp_path, settings):
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        key = await (blobs := nodes.client()).put("half.1", b"kept")
        for path in list(tmp_path.rglob(f"{key}*")):
            path.with_name("README").touch()
            path.with_name(f"{key}.bak").touch()
        assert await blobs.keys() == [key] and await blobs.scrub() == []


@pytest.mark.parametrize("place", ["folder"])
async def test_one_machine_writes_a_blob_once_and_a_missing_folder_is_never_taken_for_an_empty_one(
    tmp_path, settings, monkeypatch
):
    monkeypatch.setattr(quorum, "PATIENCE_S", 0.5)
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        key = await (blobs := nodes.client()).put("half.1", b"once")
        assert list(tmp_path.rglob("half.*")) == [tmp_path / "blobs" / STORE / key]
        join_store(nodes.nodes[0].data_folder, STORE)
        check_blobs_place(nodes.nodes[0])
        with pytest.raises(UserError, match=r'set store\.blobs = "folder"'):
            check_blobs_place(replace(nodes.nodes[0], blobs="nodes"))

        shutil.rmtree(tmp_path / "blobs")
        (tmp_path / "blobs").mkdir()  # as a disk that is not mounted leaves it
        for call in (blobs.keys(), blobs.put("half.2", b""), blobs.get(key)):
            with pytest.raises(StoreUnavailable) as failure:
                await call
            assert not isinstance(failure.value, BlobMissing)
        with pytest.raises(UserError, match="which is gone"):
            check_blobs_place(nodes.nodes[0])


@pytest.mark.parametrize("place", ["folder", "nodes"])
async def test_a_later_releases_folder_is_refused_unchanged(tmp_path, settings):
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        await nodes.client().put("half.1", b"kept")
        await nodes.stop(*NODES)
        for mark in list(tmp_path.rglob("format-1")):
            mark.rename(mark.with_name("format-2"))
        before = sorted(tmp_path.rglob("*"))
        with pytest.raises(UserError, match="from a later release"):
            await nodes.start(0)
        assert sorted(tmp_path.rglob("*")) == before


@pytest.mark.parametrize("place", ["s3"])
async def test_a_bucket_needs_its_credentials_file_and_wrong_keys_are_never_taken_for_absence(
    tmp_path, settings, s3, monkeypatch
):
    monkeypatch.setattr(quorum, "PATIENCE_S", 0.5)
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        key = await (blobs := nodes.client()).put("half.1", b"kept")
        await nodes.stop(*NODES)
        (tmp_path / "s3.toml").write_text('access_key_id = "only"')
        with pytest.raises(UserError, match="secret_access_key"):
            await nodes.start(0)
        write_credentials(tmp_path, secret="mistyped")
        await nodes.start(*NODES)
        for call in (blobs.keys(), blobs.put("half.2", b""), blobs.get(key)):
            with pytest.raises(StoreUnavailable, match="the bucket says") as failure:
                await call
            assert not isinstance(failure.value, BlobMissing) and "mistyped" not in str(failure.value)


@pytest.mark.parametrize("place", ["s3"])
async def test_calls_wait_for_a_bucket_that_pauses(tmp_path, settings, s3):
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        key = await (blobs := nodes.client()).put("half.1", b"before")
        with s3.paused():
            during = asyncio.gather(blobs.get(key), blobs.put("half.2", b"during"))
            await asyncio.sleep(2)
            assert not during.done()
        data, later = await during
        assert (data, await blobs.get(later)) == (b"before", b"during")


@asynccontextmanager
async def through_a_slow_link(nodes, bytes_per_s: float):
    with ExitStack() as claims:
        near = [Address("127.0.0.1", reserve_ports(claims)) for _ in NODES]
        ways = {each.port: node.address.port for each, node in zip(near, nodes.nodes, strict=True)}
        async with slow_link(ways, bytes_per_s):
            yield list(map(str, near))


@pytest.mark.parametrize("place", ["folder", "nodes"])
async def test_a_transfer_that_moves_outlasts_every_time_limit(tmp_path, settings, monkeypatch):
    monkeypatch.setattr(quorum, "PATIENCE_S", 1.0)
    monkeypatch.setattr(calls, "SILENCE_S", 2.0)
    async with running_blob_nodes(tmp_path, **settings) as nodes, through_a_slow_link(nodes, 400_000) as addresses:
        far, data = nodes.client(addresses=addresses), os.urandom(MB)
        assert await far.get(await far.put("version-c1.1", data)) == data


@pytest.mark.parametrize("place", ["folder", "nodes"])
async def test_an_upload_that_is_cut_off_leaves_nothing(tmp_path, settings):
    async with running_blob_nodes(tmp_path, **settings) as nodes, through_a_slow_link(nodes, 400_000) as addresses:
        putting = asyncio.create_task(nodes.client(addresses=addresses).put("half.1", bytes(8 * MB)))
        await until(lambda: list(tmp_path.rglob("drafts/*/*")))
        await nodes.stop(*NODES)
        putting.cancel()
        await nodes.start(*NODES)
        assert await nodes.client().keys() == [] and not list(tmp_path.rglob("drafts/*/*"))


@pytest.mark.parametrize("place", ["s3"])
@pytest.mark.parametrize("variable", ["AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "AWS_SKIP_SIGNATURE"])
async def test_another_programs_settings_in_the_environment_hide_no_blob(tmp_path, settings, monkeypatch, variable):
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        key = await nodes.client().put("half.1", b"kept")
        await nodes.stop(*NODES)
        monkeypatch.setenv(variable, "true")
        await nodes.start(*NODES)
        assert await nodes.client().get(key) == b"kept"


@pytest.mark.parametrize("lines", ['access_key_id = "id\\n"', 'access_key_id = "id"\nsession_token = "a\\nb"'])
def test_a_line_break_in_a_buckets_key_is_refused_with_the_files_name(tmp_path, lines):
    (file := tmp_path / "s3.toml").write_text(f'secret_access_key = "secret"\n{lines}')
    with pytest.raises(UserError, match=r"s3\.toml"):
        Bucket.at("s3://bucket", "http://127.0.0.1:1", "region", file)


@pytest.mark.parametrize("place", ["s3"])
async def test_a_clone_of_all_three_disks_only_reads_the_bucket_and_one_old_disk_rejoins(
    tmp_path, settings, s3, monkeypatch
):
    async def deletes(index):
        peer = calls.Peer(nodes.nodes[index].address, calls.tls_for(nodes.nodes[index].credentials_folder))
        reply = await peer.call(calls.Request("delete", settings["blobs"], names=[f"{STORE}/{key}"]))
        peer.hang_up()
        return reply.status is calls.Status.OK

    def claims():
        return [each["path"] for each in s3.client.list(f"{settings['blobs'].split('/', 3)[3]}/claims").collect()]

    monkeypatch.setattr(claim, "RENEW_S", 0.2)
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        key = await nodes.client().put("half.1", b"the original's")
        for node in nodes.nodes:
            join_store(node.data_folder, STORE)
        await until(lambda: len(claims()) == len(NODES))
        cloned = {path: path.read_bytes() for path in (node.data_folder / "claim" for node in nodes.nodes)}
        await until(
            lambda: all(bytes(s3.client.get(each).bytes()) not in b"".join(cloned.values()) for each in claims())
        )

        await nodes.stop(*NODES)
        for path, words in cloned.items():
            path.write_bytes(words)
        await nodes.start(*NODES)
        assert not any([await deletes(index) for index in NODES])
        assert "another copy" in (await blobs_health(nodes.nodes[0], 60)).text
        assert await nodes.client().get(key) == b"the original's"
        with monkeypatch.context() as briefly, pytest.raises(StoreUnavailable, match="another copy"):
            briefly.setattr(quorum, "PATIENCE_S", 0)
            await nodes.client().put("half.2", b"the clone's")

        s3.client.delete(claims())  # the manual's cure
        assert all([await deletes(index) for index in NODES])
        await until(lambda: len(claims()) == len(NODES))
        await nodes.stop(*NODES)
        (nodes.nodes[0].data_folder / "claim").write_bytes(b"old")
        await nodes.start(*NODES)
        assert all([await deletes(index) for index in reversed(NODES)])


@pytest.mark.parametrize("place", ["s3"])
@pytest.mark.parametrize(
    ("disks", "writers"),
    [("own empty empty", 3), ("old empty empty", 0), ("empty empty empty", 0), ("own old empty", 1)],
)
async def test_two_empty_disks_get_the_bucket_only_beside_one_that_has_its_claim(
    tmp_path, settings, s3, disks, writers
):
    async def deletes(node):
        peer = calls.Peer(node.address, calls.tls_for(node.credentials_folder))
        reply = await peer.call(calls.Request("delete", settings["blobs"], names=[f"{STORE}/{key}"]))
        peer.hang_up()
        return reply.status is calls.Status.OK

    async with running_blob_nodes(tmp_path, **settings) as nodes:
        key = await nodes.client().put("half.1", b"a blob")
        for node in nodes.nodes:
            join_store(node.data_folder, STORE)
        await until(lambda: len(s3.client.list(f"{settings['blobs'].split('/', 3)[3]}/claims").collect()) == len(NODES))
        await nodes.stop(*NODES)
        for node, disk in zip(nodes.nodes, disks.split(), strict=True):
            if disk == "empty":
                join_store(node.data_folder, STORE)
            elif disk == "old":
                (node.data_folder / "claim").write_bytes(b"old")
        await nodes.start(*NODES)
        assert sum([await deletes(node) for node in nodes.nodes]) == writers


@pytest.mark.parametrize("place", ["s3"])
async def test_only_the_first_group_writes_to_a_bucket_since_an_empty_node_of_another_may_be_a_clones(
    tmp_path, settings
):
    async with running_blob_nodes(tmp_path, **settings) as nodes:
        blobs, willing = nodes.client(), Mock(call=AsyncMock(return_value=calls.Reply()), troubled_at=0.0)
        blobs._groups.append([willing])
        keys = [await blobs.put("half.1", bytes([each])) for each in range(4)]
        assert {int(key[-8:], 16) % 2 for key in keys} == {0, 1}
        assert await nodes.client().keys() == sorted(keys)
        await blobs.delete(*keys)
        assert await nodes.client().keys() == [] and not willing.call.called


async def test_a_node_outside_the_first_group_reports_the_bytes_that_it_holds(tmp_path):
    async with running_blob_nodes(tmp_path, group=1) as nodes:
        for node in nodes.nodes:
            join_store(node.data_folder, "a-stamp-of-its-own")
        await nodes.client().put("half.1", bytes(100))
        assert max([(await blobs_health(node, 60)).used for node in nodes.nodes]) == 100
