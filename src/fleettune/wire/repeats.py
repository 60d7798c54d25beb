"""The one question that a device asks about its followed files. Its log, `check` and `status` all put it."""

from typing import Literal

Files = Literal["append", "replace", "unique"]
"""What the application does with its followed files."""

QUESTION = (
    "they equal earlier lines, and may be copies of those or new examples. How are the files written? Start the device "
    "with `--files append` if lines are only ever added, `--files replace` if a changed file is wholly new, or "
    '`--files unique` if equal lines are one example. For every device, write that as files = "append" under '
    "[coordinator] in cluster.toml, and run `fleettune restart coordinator`. To settle only these lines, as after one "
    "edit, run `fleettune queue drop` or `fleettune queue train` on the device."
)
