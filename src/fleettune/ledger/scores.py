"""What an evaluation set shows of a night's last version."""

import msgspec


class Score(msgspec.Struct, frozen=True):
    loss: float
    exact_match: float


class Scores(msgspec.Struct, frozen=True):
    """The scores of a night's last version, the one released before it and the base model, on one evaluation set."""

    evaluation_set: str
    new: Score
    released: Score
    base: Score

    def in_words(self, unit: str) -> str:
        return (
            f"loss {self.new.loss:.3f} {unit} (before: {self.released.loss:.3f}), "
            f"{self.new.exact_match:.1%} exact (before: {self.released.exact_match:.1%})"
        )
