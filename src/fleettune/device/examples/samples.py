"""A few lines of each of a device's latest files, by which a file is known again after it was rewritten, or away.

They prove that some of a file's lines were trained, and not which. So its other lines are unsure.
"""

from collections.abc import Sequence
from itertools import chain, product, zip_longest

import numpy as np

from fleettune.device.examples.lines import ANCHOR_LINES, Lines, Status, is_open, is_settled, repeated, run_hashes

MOST = 64
MOST_OF_A_FILE = 8


def taken(files: list[Lines], gone: list[Lines], sought: Sequence[int]) -> list[int]:
    """Each file's first, then each one's second, and so on. Present, gone and `sought` ones take turns."""
    common = repeated([*files, *gone])
    present = sorted(files, key=lambda file: -int(file["position"][is_settled(file)].max(initial=0)))
    kinds = (_in_turns(*(_of(file, common) for file in kind[:MOST])) for kind in (present, gone))
    return _in_turns(*kinds, sought)[:MOST]


def doubt_files_with(sought: Sequence[int], files: list[Lines], gone: list[Lines], position: int) -> list[int]:
    """Makes all new lines of a file unsure if a sample is among them. Returns the samples that are nowhere yet."""
    if not sought:
        return []
    met = set[int]()
    for width, file in product((1, ANCHOR_LINES), (*files, *gone)):
        hashes, is_new = run_hashes(file["digest"].astype(np.uint32), width), is_open(file)
        rows = np.flatnonzero(np.isin(hashes, sought))
        met.update(hashes[rows].tolist())
        if is_new[rows].any():
            file["status"][is_new], file["position"][is_new] = Status.UNSURE, position
    return [sample for sample in sought if sample not in met]


def _of(file: Lines, common: np.ndarray) -> list[int]:
    """The last, the first, and some between. Where lines repeat, each is a run of lines that do not."""
    width = ANCHOR_LINES if len(common) else 1
    is_telling = is_settled(file) & ~np.isin(file["digest"], common)
    so_far = np.cumsum(np.append(False, is_telling))
    hashes = run_hashes(file["digest"].astype(np.uint32), width)[so_far[width:] - so_far[:-width] == width]
    rows = np.linspace(0, len(hashes) - 1, min(len(hashes), MOST_OF_A_FILE)).astype(int)
    return hashes[np.roll(rows, 1)].tolist()


def _in_turns(*lists: Sequence[int]) -> list[int]:
    return [*dict.fromkeys(each for each in chain(*zip_longest(*lists)) if each is not None)]
