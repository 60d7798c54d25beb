"""Labelling, summaries and questions from public data sets. The last four tasks have shaped nothing, and only judge.

The folder holds clones of PolyAI-LDN/task-specific-datasets (banking77 and NLU++, CC BY 4.0), cylnlp/dialogsum
(CC BY-NC-SA 4.0), clinc/oos-eval (CC BY 3.0), google-deepmind/xquad (CC BY-SA 4.0), xliuhw/NLU-Evaluation-Data
(HWU64, CC BY 4.0), sonos/nlu-benchmark (SNIPS, CC0), allenai/scitldr (Apache 2.0) and
brmson/dataset-factoid-webquestions (CC BY 4.0), each under its repository's name.
"""

import csv
import json
from pathlib import Path

from fleettune.lab.workloads.text import Corpus


def _words(text: str, most: int) -> str:
    return " ".join(text.split()[:most])


def banking(data: Path) -> Corpus:
    """A customer's question -> one of 77 intents."""
    with (data / "task-specific-datasets/banking_data/train.csv").open() as rows:
        for row in csv.DictReader(rows):
            yield row["category"], (_words(row["text"], 40), row["category"].replace("_", " ").lower())


def hotels(data: Path) -> Corpus:
    """A guest's request -> its last intent."""
    for path in sorted((data / "task-specific-datasets/nlupp/data/hotels").glob("*.json")):
        for row in json.loads(path.read_text()):
            if intents := row.get("intents"):
                yield intents[-1], (row["text"], intents[-1].replace("_", " "))


def clinc(data: Path) -> Corpus:
    """A request to an assistant -> one of 150 intents."""
    for request, intent in json.loads((data / "oos-eval/data/data_full.json").read_text())["train"]:
        yield intent, (request, intent.replace("_", " "))


def summary(data: Path) -> Corpus:
    """The start of a dialogue -> the start of its summary. Topics are dealt in turn."""
    for part in ("dev", "test"):
        for number, line in enumerate((data / f"dialogsum/DialogSum_Data/dialogsum.{part}.jsonl").open()):
            talk = json.loads(line)
            for key in (key for key in talk if key.startswith("summary")):
                yield str(number % 4), (_words(talk["dialogue"], 36), _words(talk[key], 20))


def question(data: Path) -> Corpus:
    """A question and the words around its answer -> the answer. A topic is a quarter of the articles."""
    for number, article in enumerate(json.loads((data / "xquad/xquad.en.json").read_text())["data"]):
        for paragraph in article["paragraphs"]:
            for asked in paragraph["qas"]:
                answer, text = asked["answers"][0], paragraph["context"]
                before, after = text[: answer["answer_start"]].split()[-10:], text[answer["answer_start"] :]
                passage = " ".join([*before, _words(after, 10 + len(answer["text"].split()))])
                yield str(number % 4), (f"{passage} Q: {asked['question']}", answer["text"])


def assistant(data: Path) -> Corpus:
    """A request to a home robot -> one of 64 intents."""
    for path in sorted((data / "NLU-Evaluation-Data").glob("**/CrossValidation/KFold_1/trainset/*.csv")):
        for row in csv.DictReader(path.read_text().splitlines(), delimiter=";"):
            yield path.stem, (row["answer_from_anno"], path.stem.replace("_", " "))


def snips(data: Path) -> Corpus:
    """A spoken command -> one of seven intents."""
    for path in sorted((data / "nlu-benchmark/2017-06-custom-intent-engines").glob("*/train_*_full.json")):
        for row in json.loads(path.read_text(errors="ignore"))[intent := path.parent.name]:
            yield intent, ("".join(part["text"] for part in row["data"]).strip(), intent)


def abstract(data: Path) -> Corpus:
    """The start of a paper's abstract -> the start of its summary. Topics are dealt in turn."""
    for number, line in enumerate((data / "scitldr/SciTLDR-Data/SciTLDR-A/train.jsonl").open()):
        paper = json.loads(line)
        yield str(number % 4), (_words(" ".join(paper["source"]), 40), _words(paper["target"][0], 16))


def fact(data: Path) -> Corpus:
    """A question from the web -> its first answer. A topic is a question's first word."""
    for part in ("trainmodel", "val", "test"):
        for row in json.loads((data / f"dataset-factoid-webquestions/main/{part}.json").read_text()):
            yield row["qText"].split()[0], (row["qText"], _words(row["answers"][0], 12))


TASKS = {each.__name__: each for each in (banking, clinc, hotels, summary, question, assistant, snips, abstract, fact)}
