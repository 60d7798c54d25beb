"""What a device would make of some files, for `fleettune check`."""

import json
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import groupby
from pathlib import Path
from typing import Any

from fleettune.device.examples.digest import line_digest
from fleettune.device.examples.feedback import Rating
from fleettune.device.examples.files import read_file, why_unreadable
from fleettune.device.examples.findings import Findings
from fleettune.device.examples.replacing import KINDS, Replacer
from fleettune.model.batch import Batch, Tokens, sequences_of
from fleettune.model.broken import Broken, ThumbsDown, UnknownField
from fleettune.model.fields import Fields
from fleettune.model.tokens import Encoder, Unusable
from fleettune.wire.repeats import QUESTION, Files

SCORED = "⟦{}⟧"
NEXT_SEQUENCE = "\n\n(The next turn has a prompt of its own.)\n"
_KNOWN = Replacer(KINDS)


@dataclass
class Preview:
    encoder: Encoder
    replacer: Replacer
    to_show: int
    usable: int = 0
    tokens: int = 0
    scored_tokens: int = 0
    shown: dict[str, str] = field(default_factory=dict)
    """The first examples by their places, with the scored tokens marked."""
    broken: Findings = field(default_factory=Findings)
    skipped: Findings = field(default_factory=Findings)
    cut: Findings = field(default_factory=Findings)
    replaced: Findings = field(default_factory=Findings)
    exposed: Findings = field(default_factory=Findings)
    """Examples with secrets of the known kinds that would not be replaced."""
    unused_fields: Counter[str] = field(default_factory=Counter)
    unknown_fields: Counter[str] = field(default_factory=Counter)
    """Those that must be named or passed over. Their lines are among the broken."""
    feedback: Counter[str] = field(default_factory=Counter)
    unreadable: list[str] = field(default_factory=list)
    repeats: Findings = field(default_factory=Findings)
    """Lines that equal one of an earlier file. A device leaves them waiting until it is told how files are written."""
    files: Files | None = None
    _first_in: dict[int, str] = field(default_factory=dict)

    def read(self, path: Path, name: str, fields: Fields) -> None:
        try:
            for _ in read_file(path, fields):  # a device takes none of a file that it cannot read to its end
                pass
            for line, record in read_file(path, fields):
                self._add(record, fields, name, line)
        except OSError as error:
            self.unreadable.append(why_unreadable(name, error))

    @property
    def is_sound(self) -> bool:
        """Whether there is something to train or to count as feedback, and nothing else would be left out."""
        left_out = self.broken.total() + self.skipped.total()
        return bool(self.usable or self.feedback) and not (left_out or self.unreadable)

    def in_words(self) -> Iterator[str]:
        if self.shown:
            yield f"The first examples as the model sees them. It learns to write what is in {SCORED.format(' ')}.\n"
        for place, text in self.shown.items():
            yield "\n  ".join([place, *text.split("\n")]) + "\n"
        yield f"{self.usable:,} usable, with {self.tokens:,} tokens, of which {self.scored_tokens:,} are scored."
        if self.feedback:
            up, corrected, down = (self.feedback[each] for each in (Rating.UP, Rating.CORRECTED, Rating.DOWN))
            yield f"Feedback: {up:,} thumbs-up and {corrected:,} corrections are learnt, and {down:,} thumbs-down not."
        yield from self.cut.in_words("cut because")
        yield from self.skipped.in_words("skipped because")
        yield from self.broken.in_words("broken because")
        if self.unknown_fields:
            names = json.dumps(sorted(name for name, _ in self.unknown_fields.most_common(20)), ensure_ascii=False)
            yield f"If no answer depends on those fields, put ignore_fields = {names} in cluster.toml for all devices."
        if self.repeats.total():
            yield from self.repeats.in_words("repeated, since")
            yield f"Unless their file is a whole copy of another, a device leaves them waiting, since {QUESTION}"
        yield from (f"{why}." for why in self.unreadable)
        yield from self.replaced.in_words("with secrets that are replaced, found by")
        yield from self.exposed.in_words("with secrets that are NOT replaced, of the kind")
        if kinds := sorted(self.exposed.counts):
            yield f"An adapter can repeat those to any device, unless you set privacy.replace = {json.dumps(kinds)}."
        if unused := [f'"{name}" ({count:,})' for name, count in self.unused_fields.most_common(8)]:
            yield f"Fields that are not trained on: {', '.join(unused)}."

    def as_json(self) -> dict[str, Any]:
        plain = (
            "usable",
            "tokens",
            "scored_tokens",
            "shown",
            "unused_fields",
            "unknown_fields",
            "feedback",
            "unreadable",
        )
        return {name: getattr(self, name) for name in plain} | {
            name: {what: {"count": count, "first": each.places[what]} for what, count in each.counts.items()}
            for name, each in vars(self).items()
            if isinstance(each, Findings)
        }

    def _add(self, record: object, fields: Fields, source: str, line: int) -> None:
        try:
            example, verdict, untrained = fields.read(record)
            encoded = self.encoder.encode_or_explain(self.replacer.replace(example, line))
        except ThumbsDown:
            return self.feedback.update([Rating.DOWN])
        except UnknownField as why:
            self.unknown_fields.update(why.names)
            return self.broken.add(str(why), source, line)
        except Broken as why:
            return self.broken.add(str(why), source, line)
        except Unusable as why:
            return self.skipped.add(str(why), source, line)
        self.usable += 1
        if not self.files and self._first_in.setdefault(line_digest(record), source) != source:
            self.repeats.add("they are in an earlier file too", source, line)
        self.tokens += encoded.size
        self.scored_tokens += encoded.scored
        if encoded.trimmed:
            lost = "earlier turns or the middle of its prompt" if "messages" in example else "the middle of its prompt"
            lost = "its end" if "text" in example else lost
            self.cut.add(f"it is over {self.encoder.limit} tokens, and loses {lost}", source, line)
        replaced = self.replacer.find(example)
        for kind in sorted(set(replaced.values())):
            self.replaced.add(kind, source, line)
        for kind in sorted({kind for secret, kind in _KNOWN.find(example).items() if secret not in replaced}):
            self.exposed.add(kind, source, line)
        self.unused_fields.update(untrained)
        if rating := Rating.of(verdict):
            self.feedback[rating] += 1
        if len(self.shown) < self.to_show:
            self.shown[f"{source}:{line}"] = NEXT_SEQUENCE.join(
                _marked(each, self.encoder) for each in reversed(sequences_of(encoded.as_tokens()))
            )


def _marked(sequence: Tokens, encoder: Encoder) -> str:
    ids, scored_A = sequence[0].tolist(), Batch.of([sequence]).scored_A
    scored = [False] * (len(ids) - len(scored_A)) + scored_A.tolist()
    text, stop = "", 0
    for is_scored, run in groupby(scored):
        first, stop = stop, stop + len(list(run))
        piece = encoder.decode(ids[first:stop], special=True)
        text += SCORED.format(piece) if is_scored else piece
    return text
