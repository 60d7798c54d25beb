"""Strategies for lines of every shape, for the property tests of what a line means."""

from hypothesis import settings
from hypothesis import strategies as st

from tests.support.chats import say

seeded = settings(max_examples=300, derandomize=True, deadline=None, database=None)

SHAPES = {
    "pair": lambda asked, answer: {"prompt": asked, "completion": answer},
    "label": lambda asked, answer: {"text": asked, "label": answer},
    "instruction": lambda asked, answer: {"instruction": asked, "output": answer},
    "question": lambda asked, answer: {"question": asked, "answer": answer},
    "messages": lambda asked, answer: {"messages": say(asked, answer)},
    "turns": lambda asked, answer: {"prompt": say(asked), "completion": say(asked, answer)[1:]},
    "sharegpt": lambda asked, answer: {
        "conversations": [{"from": "human", "value": asked}, {"from": "gpt", "value": answer}]
    },
}
"""Each makes a line of a question and its answer."""

shapes = st.sampled_from(list(SHAPES.values()))
texts = st.text("abc é字'\"\\{}\n", min_size=1, max_size=12).filter(str.strip)
values = st.recursive(
    st.booleans() | st.integers(-2, 5) | st.floats(-1, 1) | texts,
    lambda inner: st.lists(inner, min_size=1, max_size=2) | st.dictionaries(texts, inner, min_size=1, max_size=2),
    max_leaves=3,
)
"""Any JSON that is not empty."""
