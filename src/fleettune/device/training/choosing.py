"""Chooses the cluster for each run of a device's examples: by their sketches, or by loss if those leave a doubt."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache, partial
from itertools import pairwise, takewhile
from statistics import fmean
from typing import NamedTuple

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training import answer_sets
from fleettune.device.training.answer_record import AnswerRecord
from fleettune.device.training.answer_sets import Kind
from fleettune.device.training.evidence import evidence
from fleettune.device.training.gradient import Sketcher, labels_of
from fleettune.device.training.likeness import Likeness, misfits, nearest_to_each
from fleettune.device.training.runs import SHORTEST, Run, runs_of, sorted_stretches
from fleettune.device.training.sharing import WORST_MISFIT, check_odds, group_credits, shared_answers
from fleettune.device.training.voting import NO_TASK, Ballots
from fleettune.device.training.wording import are_quotes
from fleettune.model.batch import Tokens
from fleettune.model.tokens import Encoder
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_CANDIDATES

PIECE, MOST_PIECES = 128, 8
"""A run in doubt is placed in pieces of so many examples or more, since no run ends between a task and its twin."""
PROBES = 8
"""The examples of a piece whose losses place it."""
DOUBT = 3.0
"""Loss chooses among the clusters whose evidence is within so many nats of the best. Failing that, their fit does."""
TIE = 2 * wire.SURE
"""Clusters that fit within so many nats of the best are tied. At half of it, twice as many examples were misplaced."""
SAME_LABELS = 0.5
"""The cosine above which two centres have the same labels. Chance gives one of 0.125 or so."""
AT_HOME = 2.0
"""A run with less evidence for every cluster asks for a census. It takes as much against a declared or checked one."""
SAME_PROMPTS = 0.06
"""Prompts from one template are within 0.05, and those of most tasks 0.1 or more apart."""
FEW_LABELS = 0.24
"""The repeats of a dozen even labels, or of a few favourites."""
AT_ONCE = 256

Losses = Callable[[Sequence[str], Sequence[Tokens]], Mapping[str, Sequence[float]] | None]
"""Each example's loss under each of these clusters' releases. None if they cannot be measured now."""


class Choice(NamedTuple):
    """What a run's sketches say, among one grouping's centres."""

    candidates: Sequence[str] = ()
    """The clusters that it may belong in, the nearest first."""
    sighting: pb.Sighting | None = None
    is_stray: bool = False
    is_surely_stray: bool = False
    tied: Sequence[str] = ()
    """The candidates that its answers fit about as well as any, such as twins."""
    odds: float = 0.0
    """The evidence for the likeliest."""
    gives_its_answers: bool | None = None
    """Whether it gives the answers of the nearest, if that is known."""


def nearest_cluster(likeness: Likeness, centres: pb.Centres, among: Sequence[str] = ()) -> str:
    """Proposed centres do not count."""
    owned = [index for index, name in enumerate(centres.clusters) if name in (among or [name]) and name]
    return centres.clusters[owned[likeness.nearest([centres.centres[index] for index in owned])]]


def _nearest(sketches_ED: np.ndarray, centres: pb.Centres) -> list[str]:
    """The cluster nearest to each, as to a single example."""
    owned = [index for index, name in enumerate(centres.clusters) if name]
    nearest_E = nearest_to_each(sketches_ED, [centres.centres[index] for index in owned])
    return [centres.clusters[owned[index]] for index in nearest_E]


def _fitting_best(
    names: Sequence[str], names_C: np.ndarray, centres_CD: np.ndarray, misfits_C: np.ndarray
) -> list[str]:
    """With any that has the best one's labels, since only the pairing can tell twins apart."""
    best = np.where(np.isin(names_C, names), misfits_C, np.inf).argmin()
    labels_CH = centres_CD[:, wire.LABELS]
    lengths_C = np.linalg.norm(labels_CH, axis=1)
    is_twin_C = labels_CH @ labels_CH[best] > SAME_LABELS * lengths_C * lengths_C[best]
    return [name for name in names if name in names_C[is_twin_C | (misfits_C <= misfits_C[best] + TIE)]]


def choose(sketcher: Sketcher, examples: Sequence[Tokens], centres: pb.Centres) -> str:
    pairing_P = sketcher.mean(examples)[wire.PAIRING]
    return nearest_cluster(Likeness(sketcher.forms(examples), labels_of(examples), pairing_P, len(examples)), centres)


def may_have_own_labels(mean_D: np.ndarray, centres_CD: np.ndarray, evidence_C: np.ndarray) -> bool:
    """Whether a run of a few labels may be a labelling cluster's work, though it lacks that cluster's labels.

    It may if one of its centres is in doubt, or is unlike it in little else and may have the same prompts.
    """
    noise_C = np.square(centres_CD[:, wire.PAIRING]).mean(axis=1)  # that part is mostly noise, and has as much
    apart_CP = centres_CD[:, wire.PROMPTS] - mean_D[wire.PROMPTS]
    is_alike_C = np.square(apart_CP).sum(axis=1) < SAME_PROMPTS**2 + 2 * apart_CP.shape[1] * noise_C
    is_close_C = (evidence_C > -wire.SURE * (1 + is_alike_C)) & (centres_CD[:, wire.REPEATS.start] > wire.LABELLED)
    return bool(mean_D[wire.REPEATS.start] > FEW_LABELS and is_close_C.any())


class Chooser:
    """Chooses clusters for some consecutive examples. `tasks` names each one's task, or is blank there.

    If they are few, it says nothing of them without noise: they vote in `ballots`, or else choose no cluster.
    """

    def __init__(
        self,
        sketcher: Sketcher,
        examples: Examples,
        tasks: Sequence[str],
        losses: Losses | None = None,
        ballots: Ballots | None = None,
        encoder: Callable[[], Encoder] | None = None,
        record: AnswerRecord | None = None,
    ) -> None:
        self._ballots, self._encoder, self._record = ballots, encoder, record
        self._sketcher, self._examples, self._tasks, self._losses = sketcher, examples, tasks, losses
        self._forms_EF = np.empty((len(examples), wire.OWN_FORM.stop), np.float16)
        self._labels_E = np.empty(len(examples), "<u8")
        for first in range(0, len(examples), AT_ONCE):
            some, rows = examples.some(first, first + AT_ONCE), slice(first, first + AT_ONCE)
            self._forms_EF[rows], self._labels_E[rows] = sketcher.forms(some), labels_of(some)
        self._runs = runs_of(self._forms_EF, self._labels_E, examples, tasks)
        self._stretches = sorted_stretches(self._runs, examples)
        self._grouping, self._choices, self._clusters = -1, dict[Run, Choice](), dict[Run, list[str]]()

    def clusters(self, centres: pb.Centres) -> list[str]:
        """Each example's cluster, which is blank if its work is surely no cluster's, or it has chosen none."""
        return [
            name
            for run in self._runs
            for name in (
                [""] * (run.stop - run.start)
                if self._choice(run, centres).is_surely_stray
                else self._clusters_in(run, centres)
            )
        ]

    def tied_answers(self, centres: pb.Centres) -> Iterator[tuple[str, np.ndarray]]:
        """Yields clusters with the hashes of answers that a fact ties to them, and not their sketches alone.

        The facts are the application's name for their task, answers in common, and a cluster's first night.
        """
        first_nights = {each.cluster for each in self._known(centres) if each.kind == Kind.FIRST_NIGHT}
        for run in self._runs:
            choice = self._choice(run, centres)
            if choice.is_surely_stray or (self.are_few and not run.task):
                continue
            start, stop = (run.start, run.stop) if run.task else self._middle_of(run)
            names_E = np.array(self._clusters_in(run, centres)[start - run.start : stop - run.start])
            sure = choice.candidates[:1] if run.task or choice.gives_its_answers else ()
            for name in first_nights.union(sure).intersection(names_E.tolist()):
                yield name, self._labels_E[start:stop][names_E == name]

    def has_strays(self, centres: pb.Centres) -> bool:
        """Whether some examples that name no task are surely no cluster's."""
        return any(self._choice(run, centres).is_surely_stray for run in self._runs if not run.task)

    @property
    def labels_E(self) -> np.ndarray:
        """A hash of each example's answer."""
        return self._labels_E

    @property
    def are_few(self) -> bool:
        """Whether it must choose for some examples, and they are too few to hide one another."""
        return 0 < sum(run.stop - run.start for run in self._runs if not run.task) < wire.TELLING

    @property
    def latest_work(self) -> int | None:
        """An example near the end of the last run that is long enough to be the device's work."""
        return max((run.stop - SHORTEST for run in self._runs if run.stop - run.start >= wire.TELLING), default=None)

    def run_at(self, first: int) -> Run:
        """The run of that example. After the last example, the last run."""
        return next((run for run in self._runs if first < run.stop), self._runs[-1])

    def describe(self, request: pb.CheckInRequest, centres: pb.Centres, first: int) -> None:
        """Fills in the cluster for the examples from `first` on, and what the device sees of the centres."""
        run, request.grouping = self.run_at(first), centres.grouping
        choice = self._choice(run, centres)
        request.cluster = self._clusters_in(run, centres)[min(first, run.stop - 1) - run.start]
        if choice.sighting:
            request.sighting.CopyFrom(choice.sighting)
        if first < run.stop:
            request.is_stray, request.is_surely_stray = choice.is_stray, choice.is_surely_stray

    def next_stray(self, centres: pb.Centres, first: int) -> int:
        """Where the next run begins that must wait for a census, or else the end."""
        later = (run for run in self._runs if run.start > first)
        return next((run.start for run in later if self._choice(run, centres).is_stray), len(self._examples))

    def leg_stop(self, centres: pb.Centres, first: int, cluster: str) -> int:
        """Where a leg in that cluster must end, since the examples from there on may be of another task."""
        chosen = [name for run in self._runs for name in self._clusters_in(run, centres)]
        ahead = chosen[first + 1 : self.next_stray(centres, first)]
        return first + 1 + len([*takewhile((chosen[first] and cluster).__eq__, ahead)])

    def _choice(self, run: Run, centres: pb.Centres) -> Choice:
        if centres.grouping != self._grouping:
            self._grouping, self._choices, self._clusters = centres.grouping, {}, {}
        if run not in self._choices:
            self._choices |= self._choices_beside(run, centres)
        return self._choices[run]

    def _choices_beside(self, run: Run, centres: pb.Centres) -> dict[Run, Choice]:
        """Those of the run and of any other parts of its sorted stretch.

        If the parts disagree, they wait for a name, but for any whose answers leave no doubt.
        """
        parts = [part for part, whole in self._stretches.items() if whole == self._stretches.get(run)] or [run]
        choices = {part: self._in_its_stretch(part, self._choose(part, centres), centres) for part in parts}
        chosen = {each.candidates[0] for each in choices.values() if each.candidates and not each.is_surely_stray}
        doubted = [part for part in parts if len(chosen) > 1 and not self._speaks_for_itself(part, choices[part])]
        return choices | dict.fromkeys(doubted, Choice(is_surely_stray=True))

    def _speaks_for_itself(self, part: Run, choice: Choice) -> bool:
        """Whether it has a declared task's labels, or is at home by as many answers as tell a task."""
        has_many = len(self._answers(part.start, part.stop)) >= wire.TELLING
        return bool(choice.gives_its_answers) or (has_many and choice.odds >= AT_HOME)

    def _in_its_stretch(self, run: Run, alone: Choice, centres: pb.Centres) -> Choice:
        """A part of a sorted stretch that is in doubt goes with the whole, if its form is also nearest there."""
        if run not in self._stretches or alone.odds >= AT_HOME or alone.gives_its_answers is False:
            return alone
        whole = self._choice(self._stretches[run], centres)
        if whole.odds <= max(0, alone.odds):
            return alone
        if alone.is_surely_stray and self._odds_by_distinct_answers(run, centres, whole.candidates[0]) <= -wire.SURE:
            return alone  # it may be of a new task
        mean_1F = self._forms_EF[run.start : run.stop].mean(axis=0, dtype=np.float32, keepdims=True)
        return Choice(whole.candidates, tied=whole.tied) if _nearest(mean_1F, centres)[0] in whole.tied else alone

    def _odds_by_distinct_answers(self, run: Run, centres: pb.Centres, cluster: str) -> float:
        rows_L = self._answers(run.start, run.stop)[: wire.MOST_EXAMPLES]
        own = [centre for centre, name in zip(centres.centres, centres.clusters, strict=True) if name == cluster]
        odds_C = evidence(self._forms_EF[rows_L], self._labels_E[rows_L], wire.decode_centres(own), wire.blurs(own))
        return float(wire.pooled(odds_C))

    def _choose(self, run: Run, centres: pb.Centres) -> Choice:
        if run.task in centres.labels:
            return Choice([centres.labels[run.task]])
        if run.task:
            return Choice(is_surely_stray=True)
        if self.are_few:
            elected = self._elected(centres)
            if elected == NO_TASK:
                return Choice(is_surely_stray=True)
            return Choice([elected], is_stray=not any(centres.clusters))
        if not centres.centres:
            return Choice(is_stray=True)
        start, stop = self._middle_of(run)
        names_C, centres_CD = np.array(centres.clusters), wire.decode_centres(centres.centres)
        blurs_C = wire.blurs(centres.centres)
        evidence_C = self._evidence(start, stop, centres_CD, blurs_C)
        sighting = self._sighting(run, centres, evidence_C)
        if not any(centres.clusters):
            return Choice(sighting=sighting, is_stray=True)
        choice = self._among_clusters(run, centres, evidence_C)
        best = choice.candidates[0]
        is_whole_task = best in centres.checked or not blurs_C[names_C == best].all()
        is_stray = bool(sighting) and choice.odds < (-AT_HOME if is_whole_task else AT_HOME)
        if is_stray and choice.gives_its_answers:  # a depot's odd mix of a task's own labels is still that task
            owners = answer_sets.owners(self._labels_E[self._answers(start, stop)], self._known(centres))
            is_stray = not answer_sets.is_most(fmean(best in each for each in owners))
        is_sure = is_stray and choice.odds <= -wire.SURE
        if is_sure:
            mean_D = self._sketcher.mean(self._examples.some(start, min(stop, start + PIECE)))
            is_sure = not may_have_own_labels(mean_D, centres_CD[names_C != ""], evidence_C[names_C != ""])
        is_tied = len({*choice.tied} & {*centres.checked} - {*centres.released}) > 1  # until losses can decide
        waits = is_sure or is_tied or choice.gives_its_answers is False
        return choice._replace(sighting=sighting, is_stray=is_stray, is_surely_stray=waits)

    def _middle_of(self, run: Run) -> tuple[int, int]:
        """Its rows, less those beside a change, which may be of the other task."""
        edge = min(SHORTEST, (run.stop - run.start) // 4)
        start = run.start + edge if run.start > 0 else run.start
        return start, run.stop - edge if run.stop < len(self._examples) else run.stop

    def _sample(self, start: int, stop: int) -> tuple[np.ndarray, np.ndarray]:
        """The forms and the answers' hashes of these rows, or of an even spread of them."""
        rows = slice(start, stop, 1 + (stop - start) // wire.MOST_EXAMPLES)
        return self._forms_EF[rows], self._labels_E[rows]

    def _sighting(self, run: Run, centres: pb.Centres, evidence_C: np.ndarray) -> pb.Sighting | None:
        """What a census is told of the centres. None for a run that is too short, or has only one answer."""
        count, (start, stop) = run.stop - run.start, self._middle_of(run)
        if count < wire.TELLING or not np.ptp(self._labels_E[start:stop]):
            return None
        if centres.is_check:  # answers that quote their prompts are a depot's own, so none need be shared
            weighed = *self._sample(start, stop), wire.decode_centres(centres.centres), wire.blurs(centres.centres)
            evidence_C = check_odds(evidence_C, 0 if self._are_quotes(start, stop) else shared_answers(*weighed))
        return pb.Sighting(nearest=int(evidence_C.argmax()), examples=count, evidence=wire.encode_evidence(evidence_C))

    def _among_clusters(self, run: Run, centres: pb.Centres, evidence_C: np.ndarray) -> Choice:
        """The likely cluster that fits best.

        If the run lacks that one's answers, then one whose labels it gives, or one whose answers are copies too.
        """
        names_C, centres_CD = np.array(centres.clusters), wire.decode_centres(centres.centres)
        names = [*dict.fromkeys(str(names_C[index]) for index in np.argsort(-evidence_C) if names_C[index])]
        odds = {name: float(wire.pooled(evidence_C[names_C == name])) for name in names}
        misfits_C, gives = self._fits(*self._middle_of(run), centres)

        def among(likely: list[str]) -> Choice:
            tied = _fitting_best(likely, names_C, centres_CD, misfits_C)
            best = nearest_cluster(self._likeness(run, range(*run[:2])), centres, tied) if tied[1:] else tied[0]
            rivals = [name for name in likely if name != best and gives.get(name, True)]
            return Choice(
                candidates=[best, *rivals][:MOST_CANDIDATES],
                tied=[name for name in tied if name in (best, *rivals)],
                odds=max(odds[name] for name in likely),
                gives_its_answers=gives.get(best),
            )

        choice = among([name for name in names if odds[name] >= max(odds.values()) - DOUBT])
        copying = {each.cluster for each in centres.answer_sets if answer_sets.is_most(each.copied_share)}
        sharing = [name for name in names if gives.get(name, name in copying and odds[name] > -wire.SURE)]
        return among(sharing) if choice.gives_its_answers is False and sharing else choice

    def _fits(self, start: int, stop: int, centres: pb.Centres) -> tuple[np.ndarray, dict[str, bool]]:
        """Each cluster's centre's misfit, and whether these rows give a cluster's answers, wherever that is known."""
        sample, names_C = self._sample(start, stop), np.array(centres.clusters)
        owned = [centre for centre, name in zip(centres.centres, names_C, strict=True) if name]
        misfits_C = np.full(len(names_C), np.inf)
        misfits_C[names_C != ""] = misfits(*sample, wire.decode_centres(owned), wire.blurs(owned))
        copied, known = cache(partial(self._copied_share, start, stop)), self._known(centres)
        quoting = stop - start >= SHORTEST and self._are_quotes(start, stop)
        gives = answer_sets.verdicts(self._labels_E[self._different(start, stop)], quoting, copied, known)
        if centres.groups and stop - start >= wire.TELLING and not quoting:
            misfits_C -= group_credits(*sample, centres)
            is_checked_C = np.isin(range(len(names_C)), [each.centre for each in centres.groups])
            may_fit = names_C[~is_checked_C | (misfits_C <= WORST_MISFIT)]
            latest = (each.cluster for each in centres.answer_sets if each.kind == Kind.FIRST_NIGHT)
            gives |= {name: False for name in latest if name not in may_fit}
        return misfits_C, gives

    def _known(self, centres: pb.Centres) -> Sequence[pb.AnswerSet]:
        return self._record.known(centres) if self._record else centres.answer_sets

    def _evidence(self, start: int, stop: int, centres_CD: np.ndarray, blurs_C: np.ndarray) -> np.ndarray:
        """C. Copies of an example may be the task's nature or only this device's, so the better reading counts.

        So it is with an answer that comes again because the words that it quotes do.
        """
        firsts_E = self._different(start, stop)
        readings = {len(rows): rows for rows in (np.arange(start, stop), firsts_E)}
        answers_L = self._answers(start, stop)
        if SHORTEST <= len(answers_L) < len(firsts_E) and self._are_quotes(start, stop):
            readings[len(answers_L)] = answers_L
        samples = (rows[:: 1 + count // wire.MOST_EXAMPLES] for count, rows in readings.items())
        return np.max(
            [evidence(self._forms_EF[rows], self._labels_E[rows], centres_CD, blurs_C) for rows in samples], 0
        )

    def _copied_share(self, start: int, stop: int) -> float | None:
        """None if the rows are too few to tell, or their text cannot be read."""
        if not self._encoder or stop - start < SHORTEST // 2:
            return None
        spread = [self._examples[row] for row in range(start, stop, 1 + (stop - start) // PIECE)]
        return answer_sets.copied_share(spread, self._encoder())

    def _are_quotes(self, start: int, stop: int) -> bool:
        return are_quotes(self._examples.some(start, min(stop, start + PIECE)))

    def _different(self, start: int, stop: int) -> np.ndarray:
        """These rows, without any that is a copy of an earlier one."""
        return start + np.sort(np.unique(self._examples.digests[start:stop], return_index=True)[1])

    def _answers(self, start: int, stop: int) -> np.ndarray:
        """The first of these rows that has each answer."""
        return start + np.sort(np.unique(self._labels_E[start:stop], return_index=True)[1])

    def _elected(self, centres: pb.Centres) -> str:
        clusters = sorted({*centres.clusters} - {""})
        if answer_sets.closed_clusters(centres.answer_sets):
            clusters.append(NO_TASK)
        rows = [row for row, task in enumerate(self._tasks) if not task]
        if len(clusters) < 2 or not self._ballots:
            return ""
        return self._ballots.elect(
            [self._examples.digests[row] for row in rows],
            clusters,
            lambda voters: self._votes([self._examples[rows[index]] for index in voters], centres),
        )

    def _votes(self, examples: Sequence[Tokens], centres: pb.Centres) -> list[str]:
        """For each example alone, the cluster under whose release its loss is least, or the nearest if that has none.
        A cluster that has its label comes before one that lacks it.

        Every release is measured, since a list of candidates would tell of the examples.
        """
        means_ED = np.stack([self._sketcher.mean([example]) for example in examples])
        votes, released = _nearest(means_ED, centres), sorted(centres.released)
        if self._losses and released[1:] and (losses := self._losses(released, examples)):
            best_E = np.nan_to_num([losses[name] for name in released], nan=np.inf).argmin(axis=0)
            votes = [released[best] if vote in released else vote for vote, best in zip(votes, best_E, strict=True)]
        owners = answer_sets.owners(labels_of(examples), centres.answer_sets)
        closed = answer_sets.closed_clusters(centres.answer_sets)

        def by_label(vote: str, own: set[str]) -> str:
            if own:
                return vote if vote in own else min(own)
            return NO_TASK if vote in closed else vote

        return list(map(by_label, votes, owners))

    def _clusters_in(self, run: Run, centres: pb.Centres) -> list[str]:
        """The best cluster for each of its examples."""
        choice, count = self._choice(run, centres), run.stop - run.start
        if run not in self._clusters:
            if len(choice.candidates) < 2 or choice.is_surely_stray:
                self._clusters[run] = [[*choice.candidates, ""][0]] * count
            else:
                edges = np.linspace(run.start, run.stop, min(max(1, count // PIECE), MOST_PIECES) + 1).astype(int)
                pieces = [range(*ends) for ends in pairwise(edges.tolist())]
                names = self._settle(run, pieces, choice, centres)
                self._clusters[run] = [name for name, piece in zip(names, pieces, strict=True) for _ in piece]
        return self._clusters[run]

    def _settle(self, run: Run, pieces: list[range], choice: Choice, centres: pb.Centres) -> list[str]:
        """For each piece, the candidate under whose release its loss is least.

        Sketches decide if the nearest has no release yet, since it would lose to any that has.
        """
        released = [name for name in choice.candidates if name in centres.released]
        if self._losses and released[1:] and released[0] == choice.candidates[0]:
            probes = min(PROBES, len(pieces[0]))
            probes_PK = np.linspace([each[0] for each in pieces], [each[-1] for each in pieces], probes).T
            if losses := self._losses(released, [self._examples[int(index)] for index in probes_PK.flat]):
                losses_CPK = np.reshape([losses[name] for name in released], (len(released), *probes_PK.shape))
                return [released[index] for index in np.nan_to_num(losses_CPK, nan=np.inf).mean(axis=2).argmin(axis=0)]
        return [nearest_cluster(self._likeness(run, piece), centres, choice.tied) for piece in pieces]

    def _likeness(self, run: Run, piece: range) -> Likeness:
        """The form is the whole run's, and the pairing that of the piece."""
        paired = [self._examples[index] for index in piece[:: max(1, len(piece) // PIECE)]]
        rows, pairing_P = slice(run.start, run.stop), self._sketcher.mean(paired)[wire.PAIRING]
        return Likeness(self._forms_EF[rows], self._labels_E[rows], pairing_P, len(paired))
