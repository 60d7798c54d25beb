"""What the application is known to have loaded, as the names of empty files, which even a full disk lets go."""

from contextlib import suppress
from pathlib import Path

from fleettune.device.adapter_files import remove

_WITHDRAWN = "withdrawn."


class Marks:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def is_told(self, link: Path, file_sha256: str) -> bool:
        """Whether the application has loaded those weights from that link."""
        return self._path(link, file_sha256[:16]).exists()

    def note_told(self, link: Path, file_sha256: str) -> None:
        self._path(link, file_sha256[:16]).touch()

    def note_withdrawal(self, link: Path, task: str) -> None:
        """Notes that the application must hear that the link leads nowhere."""
        with suppress(OSError):
            self._path(link, f"{_WITHDRAWN}{task}").touch()

    def withdrawn_task(self, link: Path) -> str | None:
        """Returns the task of a withdrawal of which the application has yet to hear, if there is one."""
        marks = self._folder.glob(self._path(link, f"{_WITHDRAWN}*").name)
        return next((mark.name.partition(_WITHDRAWN)[2] for mark in marks), None)

    def clear(self, link: Path) -> None:
        for mark in self._folder.glob(self._path(link, "*").name):
            remove(mark)

    def _path(self, link: Path, ending: str) -> Path:
        return self._folder / f"fleettune-told.{link.name}.{ending}"
