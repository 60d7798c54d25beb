"""Keeps a device's list on the servers: the record of its lines, of which `examples.db` is only a cache.

A device stores the list before it trains any line of it, and each leg names ranges of it. So a disk that is empty, old
or cloned fetches the list, and then reads its files as on any night. All of it is encrypted with a key that no server
has, so a server cannot test a guess at an example against it.
"""

import secrets
import sqlite3
import struct
import tempfile
from collections.abc import Callable, Iterable, Iterator
from typing import IO, NamedTuple, Protocol

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from fleettune.device.examples import list_format, merging, saving, set_aside, spent
from fleettune.device.examples.database import Database, Row, one
from fleettune.device.examples.list_format import Heading, ListReader
from fleettune.device.examples.ranges import Ranges
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_LIST_BYTES, MOST_UNLISTED_LEGS, PAGE_BYTES
from fleettune.wire.identity import Credentials, derive_key
from fleettune.wire.refusals import Reason, Refused

PADDING_BYTES = 256
"""A page's size is a multiple of this."""
_PURPOSE = [b"fleettune list"]
_PAGE_HEAD = struct.Struct(">12sI")
"""Random bytes, so that two devices' equal pages look different, and the length of what follows."""
_TAG_BYTES = 16
_PLAIN_BYTES = PAGE_BYTES - _TAG_BYTES - _PAGE_HEAD.size
_ROOM_FOR_A_CHANGE = 2 << 20

GoBack = Callable[[sqlite3.Connection, int], None]
"""Undoes what was saved after a position."""


def list_key(credentials: Credentials) -> bytes:
    return credentials.bookmark_key or derive_key(credentials.key_pem, credentials.name)


class ListServers(Protocol):
    def store_list(self, request: pb.StoreListRequest) -> pb.StoreListReply: ...
    def fetch_list(self, request: pb.FetchListRequest) -> pb.FetchListReply: ...


class Shared(NamedTuple):
    """What a disk had when it left its name to a clone, which may have all of that too."""

    list_number: int
    last_row: int
    has_files: bool

    @classmethod
    def of(cls, database: Database, has_files: bool) -> "Shared":
        with database.reading() as db:
            last_row = one(db, "SELECT coalesce(max(id), 0) FROM rows")
            return cls(one(db, "SELECT list_number FROM device"), last_row, has_files)


class LineList:
    def __init__(self, database: Database, key: bytes, servers: ListServers) -> None:
        self._database, self._cipher, self._servers = database, AESSIV(key), servers
        self.ranges = Ranges(database, key)

    def differs_from(self, hello: pb.HelloReply) -> bool:
        with self._database.reading() as db:
            own = db.execute("SELECT position, list_number FROM device").fetchone()
        return bool(own != (hello.position, hello.list_number))

    def store(self, era: int, night: int) -> bool:
        """Adds to the list, if that is due. Call before each check-in. False if this disk must catch up first."""
        while self._has_pages() or self._write_pages(night):
            with self._database.reading() as db:
                page, data, is_first, is_last, is_whole, position, after = db.execute(
                    "SELECT id, data, is_first, is_last, is_whole, position, list_number FROM pages, device ORDER BY id"
                ).fetchone()
            flags = {"is_first": is_first, "is_last": is_last, "is_whole": is_whole}
            request = pb.StoreListRequest(era=era, position=position, after=after, page=data, **flags)
            if not (number := self._servers.store_list(request).number):
                return False
            with self._database.writing() as db:
                db.execute("DELETE FROM pages WHERE id = ?", [page])
                db.execute("UPDATE device SET list_number = ?", [number])
        return True

    def _has_pages(self) -> bool:
        with self._database.reading() as db:
            return bool(one(db, "SELECT 1 FROM pages"))

    def _write_pages(self, night: int) -> bool:
        """Puts the next change in the table `pages`, from which it is sent. False if none is due.

        Once the changes are as long as the last whole list, a whole one takes their place.
        """
        with self._database.reading() as db:
            if not one(db, f"SELECT is_list_due OR unlisted_legs >= {MOST_UNLISTED_LEGS} FROM device"):
                return False
        with self._database.writing() as db:
            db.execute("UPDATE device SET is_list_due = 0")
            if not (change := list_format.size_of_change(db)):
                return False
            size, whole_size = db.execute("SELECT list_bytes, whole_list_bytes FROM device").fetchone()
            most = min(2 * whole_size + PAGE_BYTES, MOST_LIST_BYTES - _ROOM_FOR_A_CHANGE)
            is_whole = not whole_size or size + change > most
            pages = map(self._encrypt, _in_pieces(list_format.write(db, night, is_whole)))
            db.executemany(f"INSERT INTO pages (data, is_whole) VALUES (?, {is_whole})", zip(pages))
            db.execute("UPDATE pages SET is_first = 1 WHERE id = (SELECT min(id) FROM pages)")
            db.execute("UPDATE pages SET is_last = 1 WHERE id = (SELECT max(id) FROM pages)")
            written = one(db, "SELECT sum(length(data)) FROM pages")
            sizes = (written, written) if is_whole else (size + written, whole_size)
            db.execute("UPDATE device SET list_bytes = ?, whole_list_bytes = ?, unlisted_legs = 0", sizes)
            last_row = "SELECT coalesce(max(id), 0) FROM rows"
            db.execute(f"UPDATE device SET listed_position = position, listed_row = ({last_row})")
            db.execute("UPDATE queues SET is_listed = 1 WHERE NOT is_listed")
        return True

    def _encrypt(self, plain: bytes) -> bytes:
        padding = bytes(-(len(plain) + _PAGE_HEAD.size + _TAG_BYTES) % PADDING_BYTES)
        return self._cipher.encrypt(_PAGE_HEAD.pack(secrets.token_bytes(12), len(plain)) + plain + padding, _PURPOSE)

    def catch_up(self, hello: pb.HelloReply, go_back: GoBack) -> None:
        """Learns what has been saved under this device's name, and takes the ledger's position. Then read the files.

        If the list cannot tell of all that, as when an earlier release saved it, whatever is untrained is parked.
        """
        with self._database.reading() as db:
            position, number = db.execute("SELECT position, list_number FROM device").fetchone()
            known = number if position >= one(db, "SELECT listed_position FROM device") else 0
        with tempfile.TemporaryFile(dir=self._database.path.parent) as file:
            reply = self._download(file, known)
            if reply.era != hello.era:
                raise Refused(Reason.NEW_ERA, "a backup was restored or the base model was changed")
            with self._database.writing() as db:
                if (reply.position, reply.number) != (position, number):
                    has_the_list = reply.number == known == number
                    self._take(db, reply, None if has_the_list else ListReader(file), go_back)
                    if not (position or number):
                        set_aside.park_if_unlisted(db, reply, hello.left_out)
        self.ranges.recall_earlier(reply.earlier)

    def inherit(self, shared: Shared) -> None:
        """Call on the list of a name that this disk has left, before it trains under its new one.

        If the clone has not added to the list, nothing tells what it has, so all that may be `shared` is parked.
        """
        with tempfile.TemporaryFile(dir=self._database.path.parent) as file:
            reply = self._download(file)
            with self._database.writing() as db:
                merging.inherit(db, reader := ListReader(file), reply.position)
                self._take_legs(db, reply, reader.heading.position)
                saving.rewind(db, reply.position)
                if reply.number == shared.list_number:
                    spent.park_through(db, shared.last_row, shared.has_files)
                saving.leave_name(db)

    def _download(self, file: IO[bytes], known: int = 0) -> pb.FetchListReply:
        """Puts the list's plain form in the file, unless it has the number `known`, or another key encrypted it."""
        reply, blob = self._servers.fetch_list(pb.FetchListRequest(known=known)), 0
        while reply.pages.pages:
            try:
                file.writelines(map(self._decrypt, reply.pages.pages))
            except InvalidTag:
                file.truncate(0)
                break
            blob += 1
            if blob == reply.blobs:
                break
            number, reply = reply.number, self._servers.fetch_list(pb.FetchListRequest(blob=blob))
            if reply.number != number:  # another disk has changed it meanwhile
                file.seek(0)
                file.truncate()
                reply, blob = self._servers.fetch_list(pb.FetchListRequest(known=known)), 0
        file.seek(0)
        return reply

    def _decrypt(self, page: bytes) -> bytes:
        plain = self._cipher.decrypt(page, _PURPOSE)
        _, length = _PAGE_HEAD.unpack_from(plain)
        return plain[_PAGE_HEAD.size :][:length]

    def _take(
        self, db: sqlite3.Connection, reply: pb.FetchListReply, reader: ListReader | None, go_back: GoBack
    ) -> None:
        own_position, mark = db.execute("SELECT position, mark FROM device").fetchone()
        saving.commit_leg(db, None)
        heading = Heading()
        if reader:
            merging.merge(db, reader, reply.position)
            heading = reader.heading
        is_too_old = heading.marks & mark == mark and own_position < heading.forgotten_through
        known = self._take_legs(db, reply, max(own_position, heading.position))
        is_undone = one(db, f"SELECT 1 FROM rows WHERE state > {Row.SKIPPED} AND position > ?", reply.position)
        if is_undone or own_position > reply.position:
            go_back(db, reply.position)
        if own_position < reply.position and (known < reply.position or is_too_old or heading.is_partial):
            spent.park_all(db)
        spent.park_copies(db)
        if reader or one(db, "SELECT 1 FROM pages"):
            saving.list_all_again(db)
        db.execute("UPDATE device SET position = ?, list_number = ?", [reply.position, reply.number])
        db.execute("UPDATE device SET listed_position = max(listed_position, ?)", [heading.position])
        db.execute("UPDATE files SET facts = NULL")

    def _take_legs(self, db: sqlite3.Connection, reply: pb.FetchListReply, known: int) -> int:
        """Marks the legs' rows as saved. Returns the position up to which all is `known` with them."""
        for leg in reply.legs:
            if named := self.ranges.rows_in(db, leg.rows):
                rows, held_back = named
                stop = leg.position + leg.examples
                fate = saving.Fate(leg.cluster, leg.round, leg.leg, position=stop, since=leg.position)
                is_news = known < stop <= reply.position
                saving.mark_saved(db, rows[: leg.examples], held_back, fate, Row.COPY if is_news else Row.SKIPPED)
                known = max(known, stop) if leg.position <= known else known
        return known


def _in_pieces(frames: Iterable[bytes]) -> Iterator[bytes]:
    rest = b""
    for frame in frames:
        rest += frame
        while len(rest) > _PLAIN_BYTES:
            yield rest[:_PLAIN_BYTES]
            rest = rest[_PLAIN_BYTES:]
    yield rest
