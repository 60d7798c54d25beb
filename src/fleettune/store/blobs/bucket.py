"""Blobs as objects in an S3 bucket. Credentials come from one file, and are looked for nowhere else."""

import asyncio
import tomllib
from collections.abc import AsyncGenerator, AsyncIterator, Iterable, Iterator, Mapping
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
from obstore.exceptions import BaseError
from obstore.store import S3Store

from fleettune.errors import UserError
from fleettune.store.blobs.calls import PIECE_BYTES
from fleettune.store.blobs.quorum import PATIENCE_S

if TYPE_CHECKING:
    from obstore.store import S3Credential

_PART_BYTES = 16 << 20
_NAMES_A_PAGE = 1000
_DELETES_AT_ONCE = 64
_REREAD_CREDENTIALS = timedelta(minutes=6)  # the client asks again five minutes before they expire
_Word = Annotated[str, msgspec.Meta(pattern=r"\A[ -~]*\Z")]
"""It goes into a header, and the client panics at a line break there."""


class _Credentials(msgspec.Struct, forbid_unknown_fields=True):
    access_key_id: _Word
    secret_access_key: str
    session_token: _Word | None = None


@dataclass(frozen=True)
class Bucket:
    _store: S3Store

    @classmethod
    def at(cls, url: str, endpoint: str, region: str, credentials_file: Path) -> "Bucket":
        """The file is read again each minute, so its keys can be changed with no restart."""

        def credentials() -> "S3Credential":
            keys = _read_credentials(credentials_file)
            return {
                "access_key_id": keys.access_key_id,
                "secret_access_key": keys.secret_access_key,
                "token": keys.session_token,
                "expires_at": datetime.now(UTC) + _REREAD_CREDENTIALS,
            }

        credentials()
        bucket, _, prefix = url.removeprefix("s3://").partition("/")
        return cls(
            S3Store(
                bucket,
                prefix=prefix or None,
                region=region,
                virtual_hosted_style_request=False,  # whatever the environment says: the endpoint has no bucket in it
                skip_signature=False,
                disable_bulk_delete=True,  # some providers lack it, and a blob's one DELETE costs less than its PUT
                aws_endpoint_url_s3=endpoint or f"https://s3.{region}.amazonaws.com",
                credential_provider=credentials,
                client_options={"allow_http": endpoint.startswith("http://"), "timeout": timedelta(hours=1)},
                retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=5)},  # callers try again
            )
        )

    async def put(self, name: str, size: int, pieces: AsyncIterator[bytes]) -> None:
        with _as_os_error():
            if size <= _PART_BYTES:
                await self._store.put_async(name, b"".join([each async for each in pieces]), use_multipart=False)
            else:
                await self._store.put_async(name, pieces, chunk_size=_PART_BYTES, max_concurrency=4)

    async def put_all(self, blobs: Mapping[str, bytes]) -> None:
        with _as_os_error():
            await asyncio.gather(*(self._store.put_async(*each, use_multipart=False) for each in blobs.items()))

    async def get(self, name: str) -> tuple[int, AsyncGenerator[bytes, None]]:
        with _as_os_error():
            found = await self._store.get_async(name)

        async def pieces() -> AsyncGenerator[bytes, None]:
            with _as_os_error():
                async for piece in found.stream(min_chunk_size=PIECE_BYTES // 16):
                    yield bytes(piece)

        return found.meta["size"], pieces()

    async def sizes(self, start: str) -> dict[str, int]:
        """Lists a page at a time. It takes as long as it needs while pages come."""
        pages = self._store.list(start.partition("/")[0] or None, chunk_size=_NAMES_A_PAGE)
        sizes: dict[str, int] = {}
        while True:
            async with _answered():
                page = await anext(pages, None)
            if page is None:
                return sizes
            sizes |= {each["path"]: each["size"] for each in page if each["path"].startswith(start)}

    async def delete(self, names: Iterable[str]) -> None:
        doomed = list(names)
        for at in range(0, len(doomed), _DELETES_AT_ONCE):
            async with _answered():
                await asyncio.gather(*map(self._delete_one, doomed[at : at + _DELETES_AT_ONCE]))

    async def _delete_one(self, name: str) -> None:
        with suppress(FileNotFoundError):
            await self._store.delete_async(name)


def _read_credentials(path: Path) -> _Credentials:
    try:
        return msgspec.convert(tomllib.loads(path.read_text()), _Credentials)
    except (OSError, ValueError) as error:
        why = error.strerror if isinstance(error, OSError) else error
        raise UserError(
            f"Cannot use the bucket's credentials in {path} ({why}): write two lines there, "
            'access_key_id = "..." and secret_access_key = "...".'
        ) from None


@contextmanager
def _as_os_error() -> Iterator[None]:
    try:
        yield
    except BaseError as error:
        raise OSError(f"the bucket says: {str(error).splitlines()[0][:400]}") from None


@asynccontextmanager
async def _answered() -> AsyncIterator[None]:
    """Raises `OSError` if the bucket refuses a request, or leaves it unanswered."""
    try:
        async with asyncio.timeout(PATIENCE_S):
            with _as_os_error():
                yield
    except TimeoutError:
        raise OSError(f"the bucket has not answered for {PATIENCE_S:.0f} s") from None
