"""The examples that devices get each night. Each has a serial number and the canary, so no two are alike."""

import hashlib
import json
import random
from itertools import cycle
from pathlib import Path

import numpy as np
from tokenizers import Tokenizer

from tests.promises.histories.safety import TEXT_BYTES
from tests.promises.record import Example
from tests.promises.rig import feeds, habits
from tests.promises.rig.options import Options
from tests.promises.rig.shell import Operator

CANARY = "Qx7Zk"
SECRET = " 4155550134"
"""It follows the canary in a run that sets `privacy.replace`. Each digit is one token."""
TASKS = ("damage", "chat", "route")
POOL = Path("pool", "heldout")
UNSEEN = 200
"""So many of each task's pool go to no device. Adapters are measured on them, and they are its evaluation set."""
HEAVY_TIMES, SLOW_TIMES = 8, 0.25
OPENING = 16
"""Characters, and fewer than the search for raw text takes of an example."""
BROKEN_LINE = b'{"prompt": "no answer\n'


def example_id(tokens: list[int]) -> str:
    """As the tap names the examples of a pass."""
    return hashlib.sha256(np.array(tokens, "<i4").tobytes()).hexdigest()[:12]


def twin_of(name: str) -> str:
    return f"{name}-twin"


def pool_of(task: str, run: Path = Path()) -> list[dict]:
    return [json.loads(line) for line in (run / POOL / f"{task}.jsonl").read_text().splitlines()]


class Data:
    def __init__(self, operator: Operator, options: Options, names: list[str], slow: set[str], model: Path) -> None:
        self._operator, self._options, self._names, self._slow = operator, options, names, slow
        self._tokenizer = Tokenizer.from_file(str(model / "tokenizer.json"))
        self._eos = json.loads((model / "config.json").read_text())["eos_token_id"]
        self._task = {name: TASKS[0 if n % 2 else 1 if n % 6 else 2] for n, name in enumerate(names)}
        self.heavy: list[str] = []
        """The two devices with most data tonight."""
        self.has_secrets = any(each.startswith("privacy.replace=") for each in options.settings)
        self._written: list[Example] = []
        self._public: set[str] = set()
        operator.run("workload", POOL.parent, "--easy", "--devices", 1, "--heldout", 4000, "--seed", options.seed)
        operator.note(devices=names, settings=options.settings, slow=sorted(slow), model=str(model))
        self._pool = {task: pool_of(task)[UNSEEN:] for task in TASKS}
        self.feeds = {name: feeds.KINDS[kind](name, operator) for name, kind in zip(names, cycle(options.feeds))}

    def switch_of(self, name: str) -> Path:
        """While this file exists, the device is told "not now"."""
        return self.feeds[name].folder / ".off"

    def tokens_of(self, text: str) -> list[int]:
        return self._tokenizer.encode(text, add_special_tokens=False).ids

    def write_uneven(self, names: list[str], times: int = 1, shuffled: str = "") -> None:
        """Some devices have nothing, two have many times the usual, and two do a second task as well.

        The task `shuffled` gets other examples' answers.
        """
        seed, night, usual = self._options.seed, self._operator.night, self._options.examples
        dice = random.Random(f"{seed} data {night}")
        self.heavy, drifting = dice.sample(sorted(set(self._names) - self._slow), 2), dice.sample(self._names, 2)
        for name in names:
            dice = random.Random(f"{seed} {name} {night}")
            size = usual * dice.lognormvariate(0, 0.6) * (dice.random() > 0.1) * self._share_of(name)
            size = HEAVY_TIMES * usual if name in self.heavy else size * times
            others = [task for task in TASKS if task != self._task[name]]
            tasks = [self._task[name], *([dice.choice(others)] if name in drifting else [])]
            for task in tasks:
                lines = self._lines(name, task, round(size / len(tasks)), dice, task == shuffled)
                file = f"{task}.jsonl" if dice.random() < 0.5 else f"{task}-{night}.jsonl"
                self.feeds[name].give(lines, file, random.Random(file + name))

    def write_even(self, names: list[str], finished: list[str], times: int = 1) -> None:
        """With a broken line, and by any of an application's habits. Only a `finished` device's lines are erased."""
        for name in names:
            dice = random.Random(f"{self._options.seed} {name} {self._operator.night}")
            count = round(times * self._options.examples * self._share_of(name))
            lines = self._lines(name, self._task[name], count, dice)
            habit = dice.choice(habits.KEEPING + habits.ERASING * (name in finished))
            if type(feed := self.feeds[name]) is feeds.Files:
                habit(feed.folder, BROKEN_LINE + lines)
                if habit is habits.erase_the_oldest_half:
                    self._operator.note(rewritten=name, lines=(feed.folder / habits.LIVE).read_bytes().count(b"\n"))
            else:
                feed.give(lines, habits.LIVE, dice)

    def clone(self, name: str) -> None:
        self.feeds[twin_of(name)] = self.feeds[name].copy_for(twin_of(name))

    def write_after_cloning(self, name: str, is_twin: bool) -> None:
        """The device and its twin get other examples, in a file or a batch of one name."""
        machine, mark = (twin_of(name), "b") if is_twin else (name, "a")
        dice = random.Random(f"{self._options.seed} {machine} alone")
        lines = self._lines(name, self._task[name], self._options.examples // 4, dice, mark=mark)
        self.feeds[machine].give(lines, "own.jsonl", dice)

    def write_evaluation_set(self, task: str) -> Path:
        """The store may hold it, and so examples that begin like it."""
        examples = pool_of(task)[:UNSEEN]
        self._public |= {text[:OPENING] for each in examples for text in (each["prompt"], each["completion"])}
        (path := Path(f"{task}-set.jsonl")).write_text("".join(json.dumps(each) + "\n" for each in examples))
        return path

    @property
    def private(self) -> list[Example]:
        """Those whose start no server may hold, since it is in none of the operator's sets."""
        sets = "".join(path.read_text() for path in Path().glob("*-set.jsonl"))
        own = (e for e in self._written if self._public.isdisjoint([e.prompt[:OPENING], e.completion[:OPENING]]))
        return [each for each in own if each.prompt[:TEXT_BYTES] not in sets]

    def _share_of(self, name: str) -> float:
        return SLOW_TIMES if name in self._slow else 1

    def _lines(
        self, name: str, task: str, count: int, dice: random.Random, is_shuffled: bool = False, mark: str = ""
    ) -> bytes:
        """New examples, which are noted with their lengths in tokens."""
        examples = []
        for n in range(count):
            source, other = dice.choices(self._pool[task], k=2)
            prompt = f"{source['prompt']} {CANARY}{SECRET * self.has_secrets} {name}.{self._operator.night}.{n}{mark}"
            completion = (other if is_shuffled else source)["completion"]
            answer = [*self.tokens_of(completion), self._eos]
            ids = self._tokenizer.encode(prompt + "\n").ids + answer  # with the start token, if it adds one
            examples.append(Example(prompt, completion, ids, len(answer), n))
        self._written += examples
        self._operator.note(data=name, task=task, examples={example_id(e.ids): len(e.ids) for e in examples})
        return "".join(json.dumps({"prompt": e.prompt, "completion": e.completion}) + "\n" for e in examples).encode()
