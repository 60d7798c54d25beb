"""Has an upgraded deployment go on finding its own tasks, as a fleet of any size did before release 0.4.0."""

import logging
import re
import tomllib
from contextlib import suppress
from pathlib import Path

from fleettune.ops.launch.reading import read_toml
from fleettune.wire.files import replace_file

log = logging.getLogger(__name__)

_SETTING = "discover_tasks = true"
_TABLE = re.compile(r"^[ \t]*\[[ \t]*coordinator[ \t]*\].*$", re.MULTILINE)


def keep_discovery(deployment_file: Path) -> None:
    """Writes `discover_tasks = true`, unless the file has that setting. If it cannot, it asks the operator to."""
    settings = read_toml(deployment_file)
    if "discover_tasks" in settings.setdefault("coordinator", {}):
        return
    settings["coordinator"]["discover_tasks"] = True
    with suppress(OSError, tomllib.TOMLDecodeError):
        text = _with_setting(deployment_file.read_text("utf-8-sig"))
        if tomllib.loads(text) == settings:
            replace_file(deployment_file.resolve(), text.encode(), deployment_file.stat().st_mode)
            log.info("Wrote `%s` in %s. Give every coordinator's machine that file.", _SETTING, deployment_file)
            return
    log.warning("To go on finding tasks in a small fleet, write `%s` under [coordinator] on every machine.", _SETTING)


def _with_setting(text: str) -> str:
    if not _TABLE.search(text):
        text += "\n[coordinator]\n"
    return _TABLE.sub(rf"\g<0>\n{_SETTING}", text, count=1)
