"""What a version's answers to the operator's examples are worth: accuracy, each label's recall, and metrics of text."""

import math
import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import count

import numpy as np

from fleettune.coordinator.releases.own_metrics import Metric, call
from fleettune.ledger.scores import Recall, Score
from fleettune.model.marking import Mark, Question, until_end
from fleettune.model.shapes import Example
from fleettune.model.tokens import Encoder

COLLAPSE = 0.25
"""A label has collapsed if it keeps no more than this share of its right answers, and that is no chance."""
CHANCE = 0.05
"""The most that all of a set's labels together may have of seeming to collapse by chance."""
RUNS_ON = " \N{HORIZONTAL ELLIPSIS}"
_WITHOUT_SPACES = r"\u0e00-\u0eff\u1000-\u109f\u1780-\u17ff\u3040-\u9fff"
_WORD = re.compile(f"[{_WITHOUT_SPACES}]|[^ {_WITHOUT_SPACES}]+")
"""In scripts without spaces, each character counts as a word."""


class Examination:
    """The usable ones of some examples, as the model is asked them."""

    def __init__(self, examples: Iterable[Example], encoder: Encoder) -> None:
        self.end_ids, self._encoder = encoder.end_ids(), encoder
        self.questions: list[Question] = []
        self.references: list[str | None] = []
        """The right answers. A lone `text` has none, and only a loss."""
        for example in examples:
            if encoded := encoder.encode_example(example):
                question = Question(encoded.ids, encoded.answer, encoded.ignored, most_tokens=0)
                right, is_text = question.ids[question.last_turn], "text" in example
                self.questions.append(question if is_text else question._replace(most_tokens=2 * len(right) + 16))
                self.references.append(None if is_text else self._text(until_end(right, self.end_ids)))

    @cached_property
    def is_labelling(self) -> bool:
        """Whether most answers are shared with another example. It chooses what is shown, and never what is checked."""
        shared = (times for answer, times in Counter(self.references).items() if times > 1 and answer is not None)
        return 2 * sum(shared) > len(self.references)

    def thin_labels(self) -> tuple[int, int]:
        """How many labels have too few examples for `collapsed` to be sure of naming them, and how many are enough."""
        sizes = Counter(self.references).values() if self.is_labelling else []
        enough = math.ceil(math.log2(max(len(sizes), 1) / CHANCE))
        return sum(size < enough for size in sizes), enough

    def results(self, marks: Sequence[Mark]) -> "Results":
        losses_E, tokens_E = (
            np.array([each.loss for each in marks]),
            [x.answer - len(x.ignored) for x in self.questions],
        )
        answers = zip(map(self._answer, marks, self.questions), self.references, strict=True)
        couples = [(answer, right) for answer, right in answers if right is not None]
        return Results(losses_E, np.array(tokens_E), couples, self.is_labelling)

    def _answer(self, mark: Mark, question: Question) -> str:
        """One that has not stopped is never right, even if it goes on with white space or ids that have no text."""
        text = self._text(mark.written)
        return text if len(mark.written) < question.most_tokens else text + RUNS_ON

    def _text(self, ids: list[int]) -> str:
        return self._encoder.answer_in(ids, special=True).strip()


@dataclass(frozen=True)
class Results:
    """One version's, for each example."""

    losses_E: np.ndarray
    """Of whole answers."""
    tokens_E: np.ndarray
    answers: list[tuple[str, str]]
    """The model's answer and the right one, for the examples that have one."""
    is_labelling: bool

    @cached_property
    def matches(self) -> np.ndarray:
        return np.array([answer == right for answer, right in self.answers], float)

    @cached_property
    def overlaps(self) -> dict[str, np.ndarray]:
        """ROUGE-L, and the F1 of words, which is ROUGE-1's F-measure. Neither stems."""
        from rouge_score.rouge_scorer import RougeScorer  # it takes half a second to load

        scorer = RougeScorer(["rougeL", "rouge1"], tokenizer=_Words())
        scores = [scorer.score(right, answer) for answer, right in self.answers]
        kinds = {"ROUGE-L": "rougeL", "F1": "rouge1"} if scores else {}
        return {name: np.array([each[kind].fmeasure for each in scores], float) for name, kind in kinds.items()}

    def measured(self, own: Mapping[str, Metric]) -> dict[str, np.ndarray]:
        """Each metric's value for each answer. Raises `UserError` if one of the user's fails."""
        values = {name: np.array([call(name, each, *x) for x in self.answers]) for name, each in own.items()}
        return ({} if self.is_labelling else self.overlaps) | (values if self.answers else {})

    def score(self, measured: Mapping[str, np.ndarray]) -> Score:
        loss, exact = np.mean(self.losses_E / self.tokens_E), float(self.matches.mean()) if self.answers else None
        return Score(float(loss), exact, {name: float(values.mean()) for name, values in measured.items()})

    @cached_property
    def by_label(self) -> dict[str, np.ndarray]:
        """Which of each label's examples were answered rightly, the commonest label first."""
        matches = defaultdict[str, list[bool]](list)
        for answer, right in self.answers:
            matches[right].append(answer == right)
        return {label: np.array(own) for label, own in sorted(matches.items(), key=lambda each: -len(each[1]))}


def recalls(new: Results, before: Results) -> dict[str, Recall]:
    return {x: Recall(len(own), int(own.sum()), int(before.by_label[x].sum())) for x, own in new.by_label.items()}


def collapsed(new: Results, before: Results, best: Mapping[str, int] | None = None) -> list[str]:
    """The labels that have clearly collapsed, by a sign test on the examples whose result has changed.

    Its level is shared among the labels that had right answers enough to fail it at all (Tarone's correction).
    `best` has the most that any earlier version answered rightly. Which those were is not known, so as many as can be
    are taken to have changed.
    """
    had = {label: max(int(own.sum()), (best or {}).get(label, 0)) for label, own in before.by_label.items()}
    tests = next(n for n in count(1) if sum(0.5**right <= CHANCE / n for right in had.values()) <= n)

    def is_clear(right: int, right_before: int, gained: int) -> bool:
        changed = right_before - right + 2 * gained
        if right > COLLAPSE * right_before or not changed:
            return False
        return sum(math.comb(changed, each) for each in range(gained + 1)) / 2**changed <= CHANCE / tests

    return [
        label
        for label, now in new.by_label.items()
        if is_clear(
            right := int(now.sum()), int(before.by_label[label].sum()), int((now & ~before.by_label[label]).sum())
        )
        or is_clear(right, had[label], min(right, len(now) - had[label]))
    ]


def _is_unseen(character: str) -> bool:
    """Joiners, soft hyphens and the like only shape a word. A zero-width space ends one."""
    is_format = unicodedata.category(character) == "Cf" and character != "\N{ZERO WIDTH SPACE}"
    return is_format or character == "\N{VARIATION SELECTOR-16}"


class _Words:
    """The library's own tokenizer keeps only ASCII."""

    def tokenize(self, text: str) -> list[str]:
        """Of letters, digits and marks. The last are the vowels of many scripts, and `\\w` leaves them out."""
        spelt = unicodedata.normalize("NFC", "".join(each for each in text.casefold() if not _is_unseen(each)))
        return _WORD.findall("".join(each if unicodedata.category(each)[0] in "LNM" else " " for each in spelt))
