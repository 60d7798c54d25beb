"""How a long computation shows that it is getting somewhere, and is not spinning. `threads.py` looks."""

import threading
from collections import Counter

pieces: Counter[int] = Counter()
"""By thread."""


def note_progress() -> None:
    """Call it for each piece of a job that grows with the model, such as each matrix."""
    pieces[threading.get_ident()] += 1
