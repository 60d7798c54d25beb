"""What an evaluation set shows of a night's last version."""

import msgspec


class Score(msgspec.Struct, frozen=True):
    loss: float
    exact_match: float | None
    """The share of the answers that are exactly right, which for labelling is the accuracy. Lone texts have none."""
    metrics: dict[str, float] = {}
    """ROUGE-L and F1 unless the set is of labels, and the operator's own."""

    def in_words(self, unit: str, is_labelling: bool, before: "Score") -> str:
        loss = f"loss {self.loss:.3f} {unit} (before: {before.loss:.3f})"
        return ", ".join(filter(None, [loss, self.answers_in_words(is_labelling, before)]))

    def answers_in_words(self, is_labelling: bool, before: "Score | None" = None) -> str:
        def figures(score: Score) -> dict[str, str]:
            if score.exact_match is None:
                return {}
            exact = {"accuracy" if is_labelling else "exact match": f"{score.exact_match:.1%}"}
            return exact | {name: f"{value:.3f}" for name, value in score.metrics.items()}

        then = {name: f" (before: {figure})" for name, figure in figures(before).items()} if before else {}
        return ", ".join(f"{name} {figure}{then.get(name, '')}" for name, figure in figures(self).items())


class Recall(msgspec.Struct, frozen=True):
    """How many examples have a label, and how many of them a version and its predecessor answer rightly."""

    examples: int
    right: int
    before: int

    def in_words(self, label: str) -> str:
        return f"{label!r} {self.right} of {self.examples} (before: {self.before})"


class Scores(msgspec.Struct, frozen=True):
    """The scores of a night's last version, the one released before it and the base model, on one evaluation set."""

    evaluation_set: str
    new: Score
    released: Score
    base: Score
    labels: dict[str, Recall] = {}
    """Empty unless the set is of labels."""

    def in_words(self, unit: str) -> str:
        words = self.new.in_words(unit, bool(self.labels), self.released)
        if not self.labels:
            return words
        label, recall = min(self.labels.items(), key=lambda each: each[1].right / each[1].examples)
        return f"{words}. The weakest label is {recall.in_words(label)}"
