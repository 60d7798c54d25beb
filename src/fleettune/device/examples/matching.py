"""Finds the lines that a device already knew in its files as they are now, wherever they have moved.

Two examples can honestly be identical. So each known line accounts for one present line at most, and a match counts
only where chance is a poor explanation of it.
"""

import math
from collections.abc import Container, Iterator
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fleettune.device.examples.lines import Lines, Status, is_settled, joined

ODDS = 1000
"""One over the rate at which a run of lines may match by chance."""
FEW = 8
"""Fewer scattered matches than this prove nothing either way."""
NEARLY_ALL = 0.95
"""How much of a file must be in another, for one to be taken for a copy in any order."""
FAIR_PART = 0.25
"""Out of order, a smaller part of a file is a day's work from a list, and no copy."""
MOST_ALIKE = 0.5
"""The highest chance that two days' lines go on alike, so that a long run counts however often lines repeat."""


class Match(NamedTuple):
    files: list[Lines]
    gone: list[Lines]
    """Settled lines that are in no file now, by the file that they were in, the latest to leave first."""
    repeated: int
    """Lines that are taken for new although they equal a gone one, because such repeats are usual on this device."""


def match(files: list[Lines], before: list[Lines], gone: list[Lines], with_ids: Container[int] = ()) -> Match:
    """`files` have only their digests. `before` are the files at the last reading.

    In the files `with_ids`, by their index, a line that equals a former one is no other day's work.
    """
    files, known = [file.copy() for file in files], _Known([*before, *gone])
    free = [np.ones(len(file), bool) for file in files]
    for index, start, count in _whole_files(files, before):
        if free[index][0] and known.free[start]:
            known.claim(files[index], free[index], np.arange(count), start + np.arange(count))
    changed = [index for index, is_free in enumerate(free) if is_free.any()]
    unmatched = [(files[index], free[index]) for index in changed]
    origins = [known.claim_runs(file, is_free) for file, is_free in unmatched]
    known.doubt_copies([(file, is_free) for file, is_free in unmatched if is_free.all()])
    repeated = sum(
        known.claim_scattered(files[index], free[index], origin, index in with_ids)
        for index, origin in zip(changed, origins, strict=True)
    )
    for index, origin in zip(changed, origins, strict=True):
        if index not in with_ids:
            known.doubt_selection(files[index], origin)
    if unmatched:
        is_new = known.except_waiting(joined(files)["digest"], np.concatenate(free))
        _doubt_twins(files, is_new)
        _doubt_near_copies(files, is_new)
        _doubt_enclosed_copies(files, is_new)
    for index, file in enumerate(files):
        if index in with_ids:
            known.settle_doubts(file)
    return Match(files, known.unclaimed(), repeated)


def _doubt_twins(files: list[Lines], is_new: np.ndarray) -> None:
    """Where a file opens with lines of another, trained yet or not, they are new in one of the two at most."""
    for file, rows in zip(files, _by_file(_Known(files).twins(is_new), files), strict=True):
        file["status"][rows] = Status.UNSURE


def _doubt_near_copies(files: list[Lines], is_new: np.ndarray) -> None:
    """A copy may be sorted, filtered or edited. Of two files whose lines are new, the later is the copy."""
    digests, kinds = np.unique(joined(files)["digest"], return_inverse=True)
    if len(digests) == len(kinds):
        return
    originals = _Originals(len(digests))
    parts = list(zip(files, _by_file(kinds, files), _by_file(is_new, files), strict=True))
    for index, (file, own, new) in enumerate(parts):
        originals.add(index, own[~new], file["status"][~new])
    for index, (file, own, new) in enumerate(parts):
        if len(rows := np.flatnonzero(new & (file["status"] != Status.UNSURE))):
            file["status"][rows[originals.copied(own[rows], own[~new])]] = Status.UNSURE
            rows = rows[file["status"][rows] != Status.UNSURE]
            originals.add(index, own[rows], file["status"][rows])


def _doubt_enclosed_copies(files: list[Lines], is_new: np.ndarray) -> None:
    """Any number of files may have all of another among their lines. Each of its lines stays sure in one place."""
    lines = joined(files)
    _, kinds = np.unique(lines["digest"], return_inverse=True)
    is_sure = lines["status"] != Status.UNSURE
    sure_copies = np.bincount(kinds, is_sure)
    if not (is_new & is_sure & (sure_copies[kinds] > 1)).any():
        return
    for rows in _Known(files).enclosed_files():
        rows = rows[is_new[rows] & is_sure[rows]]
        ours, places, counts = np.unique(kinds[rows], return_inverse=True, return_counts=True)
        is_sure[rows] = (sure_copies[ours] == counts)[places]
        sure_copies[ours] -= counts * (sure_copies[ours] > counts)
    for file, rows in zip(files, _by_file(~is_sure, files), strict=True):
        file["status"][rows] = Status.UNSURE


class _Originals:
    """The lines that a new one may be a copy of. Equal lines are of one kind, and kinds are numbered."""

    def __init__(self, kinds: int) -> None:
        self._files: dict[int, np.ndarray] = {}
        self._home, self._row, self._batch = np.full((3, kinds), -1)
        self._sizes: list[int] = []
        self._sure, self._unsure = np.zeros((2, kinds), int)

    def add(self, file: int, kinds: np.ndarray, statuses: np.ndarray) -> None:
        self._files[file] = np.concatenate([self._files.get(file, kinds[:0]), kinds])
        is_first = self._sure[kinds] == 0
        self._home[kinds[is_first]], self._batch[kinds[is_first]] = file, len(self._sizes)
        self._sizes.append(len(kinds))
        self._row[kinds[is_first]] = len(self._files[file]) - len(kinds) + np.flatnonzero(is_first)
        np.add.at(self._sure, kinds[statuses != Status.UNSURE], 1)
        np.add.at(self._unsure, kinds[statuses == Status.UNSURE], 1)

    def copied(self, new: np.ndarray, old: np.ndarray) -> np.ndarray:
        """Which of a file's new lines are copies: nearly all are in other files, or it has nearly all of another, or
        most are in long runs of another.

        A lesser overlap is what two days' work from one list of items has.
        """
        homes, own = np.where(np.isin(new, old), -1, self._home[new]), np.concatenate([old, new])
        matched = new[is_matched := homes >= 0]
        copied, (files, matches) = np.zeros(len(new), bool), np.unique(homes[is_matched], return_counts=True)
        if len(matched) < FEW:
            return copied
        strides = np.diff(self._row[matched])
        is_fair_part = len(matched) >= FAIR_PART * sum(self._sizes[each] for each in np.unique(self._batch[matched]))
        is_extract = is_matched.mean() >= NEARLY_ALL and (is_fair_part or (strides > 0).mean() >= NEARLY_ALL)
        runs = np.diff([-1, *np.flatnonzero(strides != 1), len(strides)])
        if (is_extract or 2 * runs[runs >= FEW].sum() > len(new)) and self._is_unusual(matched, new):
            return is_matched
        for file in files[matches >= max(FEW, FAIR_PART * len(new))].tolist():
            if np.isin(self._files[file], own).mean() >= NEARLY_ALL and self._is_unusual(new[homes == file], new):
                copied |= homes == file
        return copied

    def _is_unusual(self, matched: np.ndarray, new: np.ndarray) -> bool:
        """Repeats are usual or not among these lines and in their files, whatever else the device has."""

        def shares() -> Iterator[float]:
            yield self._share_with_twins(matched)
            yield _share_repeated(np.unique(matched, return_counts=True)[1])
            yield _share_repeated(np.unique(new, return_counts=True)[1])
            files, matches = np.unique(self._home[matched], return_counts=True)
            yield float(np.average([self._share_with_twins(self._files[file]) for file in files], weights=matches))

        return len(matched) >= FEW and not any(_is_chance(len(matched), share * len(matched)) for share in shares())

    def _share_with_twins(self, kinds: np.ndarray) -> float:
        """An unsure line is no twin of a sure one, since it may be its copy."""
        return float((np.where(self._sure[kinds], self._sure[kinds], self._unsure[kinds]) > 1).mean())


def _by_file(values: np.ndarray, files: list[Lines]) -> list[np.ndarray]:
    return np.split(values, np.cumsum([len(file) for file in files[:-1]], dtype=int))


def _share_repeated(copies: np.ndarray) -> float:
    """Good-Turing: a new line equals some known one about as often as a known line has a twin."""
    return float(copies[copies > 1].sum() / max(1, copies.sum()))


def _is_chance(matches: int, expected: float) -> bool:
    return matches <= 1.5 * expected + 4 * math.sqrt(expected)


def _is_beyond_luck(hits: int, misses: int, share: float) -> bool:
    """Whether tries that each hit with the chance `share` would hardly hit so often. Many must, by a wide margin."""
    tries, fewer = hits + misses, np.arange(misses + 1)
    ways = np.cumsum([0, *np.log((tries - fewer[:-1]) / fewer[1:])])
    chance = np.exp(ways + (tries - fewer) * math.log(share) + fewer * math.log(1 - share)).sum()
    return bool(chance * ODDS < 1 and hits * (1 - share) > 2 * misses * share)


def _without_bursts(digests: np.ndarray) -> np.ndarray:
    """A line that is written several times in a row is one coincidence, not several."""
    return np.delete(digests, 1 + np.flatnonzero(digests[1:] == digests[:-1]))


def _in_common(in_order: np.ndarray, digests: np.ndarray) -> tuple[int, int]:
    """How many lines can be paired, one to one, and how many different ones. The first digests are sorted."""
    kinds, copies = np.unique(digests, return_counts=True)
    pairs = np.minimum(copies, in_order.searchsorted(kinds, "right") - in_order.searchsorted(kinds))
    return int(pairs.sum()), int(np.count_nonzero(pairs))


def _whole_files(files: list[Lines], before: list[Lines]) -> list[tuple[int, int, int]]:
    """Files that begin with all of an earlier one, as after an append or a rename. The closest fits come first."""
    by_opening: dict[int, list[int]] = {}
    for index, file in enumerate(files):
        if len(file):
            by_opening.setdefault(int(file["digest"][0]), []).append(index)
    found, start = [], 0
    for old in before:
        for index in by_opening.get(int(old["digest"][0]), []) if len(old) else []:
            if np.array_equal(files[index]["digest"][: len(old)], old["digest"]):
                found.append((index, start, len(old)))
        start += len(old)
    return sorted(found, key=lambda each: (-each[2], len(files[each[0]])))


class _Known:
    def __init__(self, files: list[Lines]) -> None:
        self._lines, self._bounds = joined(files), np.cumsum([0, *map(len, files)])
        self._digests = np.ascontiguousarray(self._lines["digest"])
        self._order = np.argsort(self._digests, kind="stable")
        self._sorted = self._digests[self._order]
        self.free = np.ones(len(self._lines), bool)

    def claim(self, file: Lines, is_free: np.ndarray, rows: np.ndarray, known_rows: np.ndarray) -> None:
        file[rows], is_free[rows], self.free[known_rows] = self._lines[known_rows], False, False

    def claim_runs(self, file: Lines, is_free: np.ndarray) -> np.ndarray:
        """Matches runs of lines, as after old lines were erased, or files were cut, joined or edited.

        Returns each line's origin: the known row that it was matched with, or -1.
        """
        digests, passed, origin = file["digest"], 0, np.full(len(file), -1)
        is_doubtful, ours = np.zeros(len(file), bool), np.sort(digests[is_free])
        shared: dict[int, tuple[int, int]] = {}
        for row in np.flatnonzero(is_free & (self._copies(digests) > 0)).tolist():
            if row < passed:
                continue
            start, count = self._longest_run(digests[row:], self.free)
            rows, passed = row + np.arange(count), row + count
            # Where a file opens with the end of an earlier one, there was only one place for chance to do that.
            is_overlap = row == 0 and (count == len(file) or start + count in self._bounds)
            tries, is_sure = 1 if is_overlap else len(file) * len(self.free) * ODDS, True
            if not self._is_rare(digests[rows], tries):
                continue
            if not self._is_rare(_without_bursts(digests[rows]), tries):
                # Bursts alone prove nothing, so it depends on how much else the two files have in common.
                home = int(self._bounds.searchsorted(start, "right")) - 1
                former = self._digests[slice(*self._bounds[home : home + 2])]
                lines, kinds = shared[home] = shared.get(home) or _in_common(ours, former)
                if not is_overlap and 2 * lines < min(len(ours), len(former)):
                    continue
                is_sure = lines >= NEARLY_ALL * len(former) and kinds >= FEW
            self.claim(file, is_free, rows, start + np.arange(count))
            origin[rows] = start + np.arange(count)
            is_doubtful[rows] = self._may_be_repeats(digests[rows], start, 1 if is_overlap else len(file))
            if not is_sure:
                file["status"][rows[is_settled(file[rows])]] = Status.UNSURE
        for home, (lines, _) in shared.items():  # in a file that has all of a former one, runs may miss some of it
            first, stop = self._bounds[home : home + 2]
            if lines >= NEARLY_ALL * (stop - first) and ((first <= origin) & (origin < stop)).any():
                left = self.free[first:stop] & is_settled(self._lines[first:stop])
                rows, known_rows = _pairs(digests, is_free, self._digests[first:stop], left)
                self.claim(file, is_free, rows, first + known_rows)
                file["status"][rows] = Status.UNSURE
        if 2 * (origin >= 0).sum() < ((origin >= 0) | is_free).sum():  # most of an edited file is in runs
            file["status"][is_doubtful & is_settled(file)] = Status.UNSURE
        return origin

    def doubt_copies(self, files: list[tuple[Lines, np.ndarray]]) -> None:
        """A second file with the lines of one that is still there may be a backup, or the same work done again."""
        originals = is_settled(self._lines) & ~self.free & ~np.isin(self._digests, self._digests[self._waiting()])
        for file, is_free in files:
            start, count = self._longest_run(file["digest"], originals)
            if self._is_rare(_without_bursts(file["digest"][:count]), len(self.free) * ODDS):
                file[:count], is_free[:count] = self._lines[start : start + count], False
                file["status"][:count] = Status.UNSURE

    def claim_scattered(self, file: Lines, is_free: np.ndarray, origin: np.ndarray, has_ids: bool) -> int:
        """Matches single lines, as after a file was sorted or filtered. Returns how many it put down to chance."""
        if not self._copies(file["digest"][is_free]).any():
            return 0
        available = self.free & is_settled(self._lines)
        rows, known_rows = _pairs(file["digest"], is_free, self._digests, available)
        if not len(rows):
            return 0
        on_the_device, by_file = self._usual_repeats
        usual = by_file[self._bounds.searchsorted(known_rows, "right") - 1].mean()
        if len(rows) < max(FEW, NEARLY_ALL * is_free.sum()):  # a few small files may have no repeats by chance
            usual = max(usual, on_the_device)
        could_be_chance = _is_chance(len(rows), usual * is_free.sum())
        if could_be_chance and not self._may_be_rewritten(file["digest"][is_free], known_rows, has_ids):
            return len(rows)
        self.claim(file, is_free, rows, known_rows)
        origin[rows] = known_rows
        if could_be_chance or len(rows) < min(FEW, len(file)):
            file["status"][rows] = Status.UNSURE
        return 0

    def doubt_selection(self, file: Lines, origin: np.ndarray) -> None:
        """Part of a former file, out of its order or mixed with new lines, may be another day's work from one list."""
        if len(rows := np.flatnonzero((origin >= 0) & is_settled(file))) < FEW:
            return
        breaks = self._breaks(file["digest"], rows, origin[rows])
        if FEW * breaks > len(rows) and self._is_from_whole_file(origin[rows]).mean() < NEARLY_ALL:
            file["status"][rows] = Status.UNSURE

    def settle_doubts(self, file: Lines) -> None:
        """An unsure line with an id is the saved one, once the line whose position it has copied leaves the folder."""
        if (is_unsure := file["status"] == Status.UNSURE).any():
            has_left = self.free & is_settled(self._lines) & (self._lines["status"] != Status.UNSURE)
            ours, theirs = (lines["digest"] + lines["position"] for lines in (file, self._lines))
            rows, known_rows = _pairs(ours, is_unsure, theirs, has_left)
            file[rows], self._lines[known_rows] = self._lines[known_rows], file[rows]

    def except_waiting(self, digests: np.ndarray, is_free: np.ndarray) -> np.ndarray:
        """The free lines, less untrained ones that have only moved: those are no copies of their own copies."""
        is_new = is_free.copy()
        is_new[_pairs(digests, is_free, self._digests, self._waiting())[0]] = False
        return is_new

    def twins(self, is_new: np.ndarray) -> np.ndarray:
        """Which new lines repeat another file's, in a run that opens one of the two. The later file is the copy."""
        doubted, copies = np.zeros(len(self.free), bool), self._copies(self._digests)
        if not (is_new & (copies > 1)).any():
            return doubted
        surprise, least = np.log(len(copies) / copies), math.log(ODDS * len(self._bounds) * len(copies))

        def is_copy(first: int, count: int, length: int) -> bool:
            """A file of a few lines is one if all of it is there, and those lines are nowhere else."""
            rows = slice(first, first + count)
            return bool(surprise[rows].sum() > least or (1 < count == length and (copies[rows] == 2).all()))

        for first, stop in reversed(list(pairwise(self._bounds.tolist()))):
            repeated = int(np.append(copies[first:stop] > 1, False).argmin())
            if is_copy(first, repeated, stop - first):
                self.free[first:stop] = False
                start, count = self._longest_run(self._digests[first:stop], self.free)
                if is_copy(first, count, stop - first):
                    ours, theirs = slice(first, first + count), slice(start, start + count)
                    doubted[theirs] |= is_new[theirs] & ~is_new[ours] & ~doubted[ours]
                    doubted[ours] |= is_new[ours]
                    self.free[theirs] = ~doubted[theirs]
                self.free[first:stop] = ~doubted[first:stop]
        return doubted

    def enclosed_files(self) -> Iterator[np.ndarray]:
        """The rows at which a longer file first has all of another, and not by chance. The latest files come first."""
        for digests in {file.tobytes(): file for file in np.split(self._digests, self._bounds[1:-1])}.values():
            if len(digests) < FEW or not self._is_rare(
                _without_bursts(digests), ODDS * len(self._bounds) * len(self.free)
            ):
                continue
            copies = self._copies(digests)
            rarest = int(copies.argmin())
            rows = self._order[self._sorted.searchsorted(digests[rarest]) :][: copies[rarest]]
            found: dict[int, int] = {}
            for start, file in zip(rows - rarest, self._bounds.searchsorted(rows, "right") - 1, strict=True):
                first, stop = self._bounds[file : file + 2]
                fits = first <= start <= stop - len(digests) and stop - first > len(digests)
                if fits and np.array_equal(self._digests[start : start + len(digests)], digests):
                    found.setdefault(file, start)
            yield from (start + np.arange(len(digests)) for start in reversed(found.values()))

    def unclaimed(self) -> list[Lines]:
        left = self.free & is_settled(self._lines)
        return [self._lines[a:b][left[a:b]] for a, b in pairwise(self._bounds) if left[a:b].any()]

    @cached_property
    def _usual_repeats(self) -> tuple[float, np.ndarray]:
        """The share of sure lines that have a twin: of all, and of each file's. One with none has that of all."""
        rows = np.flatnonzero(self._lines["status"] != Status.UNSURE)
        _, kinds, copies = np.unique(self._digests[rows], return_inverse=True, return_counts=True)
        files, count = self._bounds.searchsorted(rows, "right") - 1, len(self._bounds) - 1
        share, sizes = _share_repeated(copies), np.bincount(files, minlength=count)
        return share, np.where(sizes, np.bincount(files, copies[kinds] > 1, count) / np.maximum(1, sizes), share)

    def _may_be_rewritten(self, digests: np.ndarray, known_rows: np.ndarray, has_ids: bool) -> bool:
        """Whether a file's free lines match these rows otherwise than honest repeats would, however usual those are.

        It goes by the lines that occur just twice. Honest ones fall within the former files, or within this one, as
        readily as one in each. A rewriting puts one in each, and a filter keeps them together and in their order too.
        """
        files = np.unique(self._bounds.searchsorted(known_rows, "right") - 1)
        former = np.concatenate([self._digests[slice(*self._bounds[file : file + 2])] for file in files])
        kinds, places = np.unique(np.concatenate([digests, former]), return_inverse=True)
        here, known = np.bincount(places[: len(digests)], minlength=len(kinds)), self._copies(kinds)
        across = kinds[(here == 1) & (known == 1)]
        matches = known_rows[np.isin(self._digests[known_rows], across)]
        if 2 * len(matches) <= len(known_rows):
            return False
        breaks = self._breaks(digests, np.flatnonzero(np.isin(digests, self._digests[matches])), matches)
        if has_ids or len(matches) >= FEW * max(1, breaks):
            return True
        within = int(((here + known == 2) & (here != 1)).sum())
        share = 2 * len(digests) * len(former) / (len(digests) + len(former)) ** 2
        return _is_beyond_luck(len(matches), within, share)

    def _breaks(self, digests: np.ndarray, rows: np.ndarray, known_rows: np.ndarray) -> int:
        """How often these matches go back in the former order, or have a new line between them."""
        new_so_far = np.cumsum(self._copies(digests) == 0)
        return int(((np.diff(known_rows) < 0) | (np.diff(new_so_far[rows]) > 0)).sum())

    def _is_from_whole_file(self, rows: np.ndarray) -> np.ndarray:
        """For each of these rows, whether nearly all of its file's settled lines are still in the folder."""
        files, places = np.unique(self._bounds.searchsorted(rows, "right") - 1, return_inverse=True)
        parts = (slice(*self._bounds[file : file + 2]) for file in files)
        return (
            np.array([1 - self.free[part][is_settled(self._lines[part])].mean() for part in parts])[places]
            >= NEARLY_ALL
        )

    def _waiting(self) -> np.ndarray:
        """The untrained lines that have left their place."""
        return self.free & ~is_settled(self._lines)

    def _longest_run(self, digests: np.ndarray, available: np.ndarray) -> tuple[int, int]:
        """Where the most of these digests' opening lies among the available lines, and how much of it."""
        starts = self._order[self._sorted.searchsorted(digests[0]) : self._sorted.searchsorted(digests[0], "right")]
        starts, best = starts[available[starts]], (0, 0)
        while len(starts):
            best = int(starts[0]), best[1] + 1
            rows = starts[starts + best[1] < len(available)] + best[1]
            if best[1] == len(digests):
                break
            starts = rows[available[rows] & (self._digests[rows] == digests[best[1]])] - best[1]
        return best

    def _is_rare(self, run: np.ndarray, tries: int) -> bool:
        """Whether so many tries would hardly give this run by chance. For one try, a unique line is enough."""
        copies = self._copies(run)
        if tries == 1 and (copies == 1).any():
            return True
        return bool(len(run)) and np.log(len(self.free) / copies).sum() > math.log(max(tries, ODDS))

    def _may_be_repeats(self, run: np.ndarray, start: int, tries: int) -> bool:
        """Two days' draws from one stock, if both are sorted, go on alike about as often as their lines repeat."""
        usual = self._usual_repeats[1][self._bounds.searchsorted(start, "right") - 1]
        return bool(ODDS * tries * min(usual, MOST_ALIKE) ** len(_without_bursts(run)) > 1)

    def _copies(self, digests: np.ndarray) -> np.ndarray:
        return self._sorted.searchsorted(digests, "right") - self._sorted.searchsorted(digests)


def _pairs(ours: np.ndarray, our_mask: np.ndarray, theirs: np.ndarray, their_mask: np.ndarray) -> np.ndarray:
    """Rows with equal digests, one to one, the earliest first."""
    waiting: dict[int, list[int]] = {}
    for row in np.flatnonzero(their_mask & np.isin(theirs, ours[our_mask]))[::-1]:
        waiting.setdefault(int(theirs[row]), []).append(row)
    pairs = [(row, rows.pop()) for row in np.flatnonzero(our_mask) if (rows := waiting.get(int(ours[row])))]
    return np.array(pairs, int).reshape(-1, 2).T
