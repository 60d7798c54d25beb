"""The commands for clusters' adapters. A TASK is a cluster of devices: c1, or the name that it was given."""

import json
import logging
import math
import os
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from fleettune.device.commands import finder_option
from fleettune.device.field_option import field_option
from fleettune.device.terminal import escaped
from fleettune.errors import UserError
from fleettune.model.fields import Fields
from fleettune.ops.launch.children import ONE_THREAD
from fleettune.ops.operator.commands.tasks import check_label
from fleettune.ops.operator.options import PATH, deployment_option, json_option

if TYPE_CHECKING:
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.ops.operator.heldout import Evaluation
    from fleettune.store.client import Store
    from fleettune.store.follower import Ledger

WORSE_EXIT_CODE = 3

_version_option = click.option(
    "--version", "number", type=int, help="One that `fleettune versions` lists.  [default: the released one]"
)


@click.command()
@deployment_option
@json_option
def versions(deployment_file: Path, as_json: bool) -> None:
    """List the versions that can be exported or rolled back to, with each night's held-out loss.

    Each night has other examples, so a loss says most beside its predecessor's on the same ones.
    """
    import msgspec

    from fleettune.ledger.releases import followers
    from fleettune.ledger.review import UNIT
    from fleettune.ops.operator import session
    from fleettune.ops.operator.versions import kept_versions

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> list[dict[str, Any]]:
        state = ledger.state
        members = {name: 0 if each.ended else len(followers(state, name)) for name, each in state.clusters.items()}
        return [
            {"cluster": name, "name": state.title(name), "devices": members[name], "ended": state.clusters[name].ended}
            | {"version": kept.version.number, "round": kept.round, "newest": kept.is_newest}
            | {"released": kept.is_released, "on_trial": kept.is_on_trial, "review": msgspec.to_builtins(kept.review)}
            for name in state.clusters
            for kept in kept_versions(state, name)
        ]

    rows = session.on_ledger(deployment_file, work)
    if as_json:
        return click.echo(json.dumps(rows))
    width = max([7, *(len(row["name"]) for row in rows)])
    heading = f"{'cluster':{width}}  devices  round  held-out    before  version"
    click.echo(heading if rows else "There is no version before the first round.")
    for row in rows:
        review = row["review"] or {"outcome": "", "losses": {}}
        both, star = review["losses"].get("all"), "*" * (review.get("unit") != UNIT)
        loss, before = (f"{both[each]:.3f}{star}" if both else "-" for each in ("loss", "released_loss"))
        marks = ["released"] * row["released"] + ["on trial"] * row["on_trial"]
        marks += [review["outcome"]] if review["outcome"] in ("passed", "held", "withdrawn") else []
        marks += [review["doubt"] or "unmeasured"] if review["outcome"] == "unmeasured" else []
        marks += ["ended" if row["ended"] else "newest"] if row["newest"] else []
        version = f"{row['version']} ({', '.join(marks)})" if marks else row["version"]
        click.echo(
            f"{row['name']:{width}}  {row['devices']:7} {row['round'] or '-':>6}  {loss:>8}  {before:>8}  {version}"
        )
    if rows:
        click.echo(f"Losses are in {UNIT}. `before` is that of its predecessor, on the same examples.")
    for unit in {row["review"]["unit"] for row in rows if row["review"]} - {UNIT}:
        click.echo(f"* In {unit}, as an earlier release recorded them.")


@click.command()
@click.argument("task")
@click.argument("label", metavar="NAME")
# As `coordinator.any_labels`, for one cluster, and off for the same reason. Give it if no other task of yours looks
# like this one (journal/declared-answers.md).
@click.option("--any-labels", is_flag=True, help="Work that looks like its own joins it, whatever its labels are.")
@deployment_option
def name(task: str, label: str, any_labels: bool, deployment_file: Path) -> None:
    """Give the cluster TASK, such as c1, a NAME that every command takes and shows."""
    from fleettune.ledger.records import NameCluster
    from fleettune.ops.operator import session, versions

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> None:
        record = NameCluster(versions.resolve(ledger.state, task), label, takes_any_answer=any_labels)
        await session.enact(ledger, record, "choose another name")

    check_label(label)
    session.on_ledger(deployment_file, work)
    click.echo(f"{task} is now called {label}.")
    if any_labels:
        click.echo("Work that looks like its own will join it, even if that is another task with other labels.")


@click.command()
@click.argument("task")
@click.option("--version", "number", type=int, help="From `fleettune versions`.  [default: the one that waits]")
@click.option(
    "--share",
    type=click.FloatRange(0, 1, min_open=True),
    default=1.0,
    help="Give it only to this share of the task's devices, such as 0.05. `status` shows how they measure it.",
)
@deployment_option
@json_option
def release(task: str, number: int | None, share: float, deployment_file: Path, as_json: bool) -> None:
    """Release a version that awaits approval, is on trial, was held or was not measured. If several wait, say which.

    Each device still keeps its adapter if that measures better, unless the version was held. Releasing that one says
    that the right answers have changed: every device takes it, and earlier nights' examples count no more. If none
    waits, the devices that have kept another adapter get the release.
    """
    from fleettune.ledger.release_records import Release
    from fleettune.ops.operator import rollbacks, session, versions
    from fleettune.ops.status.adoption import adoptions
    from fleettune.ops.status.words import plural

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> dict[str, Any]:
        needs_approval = deployment.releases.approval == "manual"
        name, version, *_ = kept = versions.to_release(ledger.state, task, number, needs_approval)
        await versions.check_is_stored(store, version)
        was = kept.review.outcome if kept.review and not kept.is_released else "released"
        before = rollbacks.set_aside(ledger.state, name)
        note = rollbacks.note_of_release(deployment, ledger.state, record := Release(name, version.number, share))
        await session.enact(ledger, record, "see `fleettune versions`", note)
        offered = adoptions(ledger.state, name)[-1]
        facts = {"cluster": task, "version": offered.version, "share": share, "devices": offered.offered}
        newly = [count for stint, count in rollbacks.set_aside(ledger.state, name).items() if stint not in before]
        facts["is_private"] = ledger.state.is_private
        facts["doubt"] = kept.review.doubt if kept.review and was == "unmeasured" else ""
        return facts | {"weights_of": number or version.number, "was": was, "set_aside": sum(newly)}

    if math.isnan(share):
        raise UserError("--share is a number above 0 and up to 1, such as 0.05.")
    result = session.on_ledger(deployment_file, work)
    trial = (
        f"on trial with {plural(result['devices'], 'device')}. `fleettune status` shows how they measure it. "
        f"Then `fleettune release {task} --version {result['version']}`, or roll back to the released version"
    )
    words = f"Version {result['version']} of {task} is {trial if share < 1 else 'released'}."
    if result["was"] != "passed":
        words += f" It is version {result['weights_of']}, which was {result['doubt'] or result['was']}."
    if result["was"] not in ("passed", "unmeasured"):
        words += " Devices take it whatever they measure."
    if result["set_aside"]:
        again = versions.retraining_advice(task, result["is_private"])
        words += f" {result['set_aside']:,} examples of later nights are set aside: {again}."
    click.echo(json.dumps(result) if as_json else words)


@click.command()
@click.argument("task")
@click.argument("folder", type=PATH)
@_version_option
@click.option("--base", help="Where its user will find the base model: a folder or a hub name.  [default: this one]")
# Lets llama.cpp load the adapter. No gain was measured, and it has no journal entry. Off, since the PEFT folder serves
# other readers. Give it if the application runs on llama.cpp.
@click.option("--gguf", "with_gguf", is_flag=True, help="Also write it as GGUF, for llama.cpp.")
# Serves where adapters cannot, as in Ollama. Off, since it is as large as the base model. Give it if your server takes
# only whole models (journal/merged-exports.md).
@click.option("--merged", is_flag=True, help="Write the whole model with the adapter added. With --gguf, for Ollama.")
@deployment_option
@json_option
def export(
    task: str,
    folder: Path,
    number: int | None,
    base: str | None,
    with_gguf: bool,
    merged: bool,
    deployment_file: Path,
    as_json: bool,
) -> None:
    """Write the released version as a PEFT adapter, or as a whole model, with a model card.

    TASK is a cluster of devices, such as c1. FOLDER must be new.
    """
    from fleettune.ops.operator import exporting, session, versions
    from fleettune.ops.operator.model_card import Form

    if merged and base:
        raise UserError("A merged model holds its base model: leave out --base or --merged.")

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> int:
        kept = versions.find(ledger.state, task, number)
        form = Form(is_merged=merged, with_gguf=with_gguf, base_name=base)
        await exporting.export(deployment, store, ledger.state, kept, folder, form)
        if (found := ledger.state.clusters[kept.cluster]).is_unreleased:
            click.echo(f"Warning: {versions.in_words(found.reviews[-1], task, ledger.state.is_private)}", err=True)
        if kept.review and kept.review.caveat:
            click.echo(versions.caveat_in_words(kept.review), err=True)
        return kept.version.number

    result = {"cluster": task, "version": session.on_ledger(deployment_file, work), "folder": str(folder)}
    click.echo(json.dumps(result) if as_json else f"Version {result['version']} of {task} is in {folder}.")


@click.command()
@click.argument("file", type=PATH)
@deployment_option
def export_base(file: Path, deployment_file: Path) -> None:
    """Write the deployment's base model as a new GGUF FILE in 16 bits, for llama.cpp's --model."""
    import asyncio

    from fleettune.model import gguf_export
    from fleettune.ops.operator import session, versions

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> str:
        base = versions.base_of(deployment, ledger.state)
        try:
            return await asyncio.to_thread(gguf_export.export_base, base, file, ledger.state.bare_pairs)
        except OSError as error:
            raise UserError(f"Cannot write {file} ({error.strerror or error}): make room, or name another.") from None

    if file.exists():
        raise UserError(f"{file} is in the way: remove it, or name a new file.")
    plain = json.dumps(session.on_ledger(deployment_file, work) + "PROMPT\n")
    click.echo(f"The base model is in {file}. Ask conversations with --jinja, and plain prompts as {plain}.")


@click.command()
@click.argument("task")
@click.argument("version", type=int)
@click.option(
    "--descendants",
    type=click.Choice(["withdraw", "keep"]),
    help="If other clusters began from a later version: take them back to the base model, or leave them as they are.",
)
@deployment_option
@json_option
def rollback(task: str, version: int, descendants: str | None, deployment_file: Path, as_json: bool) -> None:
    """Publish an older version's weights again, under a new number, and release it.

    TASK is a cluster of devices, such as c1. What was learnt since VERSION is dropped, with what is on its way.
    Only `fleettune retrain` has it trained again.

    A version that was held is refused. In a cluster's first 14 rounds, 0 is the base model.
    """
    from fleettune.ledger.release_records import Rollback
    from fleettune.ledger.retraining import last_set_aside, oldest_round
    from fleettune.ledger.rules import KEPT_ROUNDS
    from fleettune.ledger.version import Version
    from fleettune.ops.operator import rollbacks, session, versions
    from fleettune.ops.operator.notes import Unnoted

    next_steps, unnoted = dict[str, str](), list[Unnoted]()

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> dict[str, Any]:
        def next_step(name: str, title: str) -> str:
            rounds = last_set_aside(state.clusters[name])
            old = [each for each in rounds if each < oldest_round(state, KEPT_ROUNDS) and not state.is_private]
            again = "" if old and old == rounds else f": {versions.retraining_advice(title, state.is_private)}"
            return f"{again}. {versions.too_old_to_retrain(old[-1])}" if old else f"{again}."

        async def roll_back(name: str, target: Version) -> int:
            before, note = rollbacks.set_aside(state, name), rollbacks.note(deployment, name, target.weights)
            advice = "choose an older one from `fleettune versions`"
            try:
                await session.enact(ledger, Rollback(name, target.number), advice, note)
            except Unnoted as error:
                unnoted.append(error)
            return sum(count for stint, count in rollbacks.set_aside(state, name).items() if stint not in before)

        name, base = versions.resolve(state := ledger.state, task), Version(0, 0)
        is_base = not version and state.clusters[name].can_begin_again
        await versions.check_is_stored(
            store, target := base if is_base else versions.find(state, task, version).version
        )
        since = rollbacks.founded_since(state, name, target, also_after=version)
        heirs = rollbacks.founded_since(state, name, target, also_after=-1) if descendants else []
        if not descendants and rollbacks.founded_since(state, name, target):
            raise UserError(
                f"Nothing was done, since {', '.join(map(state.title, since))} began from a later version, and would "
                "keep what it had learnt: add `--descendants withdraw` to roll that back too, or `--descendants keep`."
            )
        going = [each for each in since if descendants == "withdraw" and state.clusters[each].can_begin_again]
        # They go first, so that a command which is killed still finds the rest when it is run again.
        withdrawn = {state.title(each): await roll_back(each, base) for each in reversed(going)}
        found = {"set_aside": await roll_back(name, target), "version": state.clusters[name].head.lineage}
        if unnoted:
            raise unnoted[0]
        found["is_unguarded"], found["is_private"] = rollbacks.is_unguarded(state, name), state.is_private
        next_steps.update({state.title(each): next_step(each, state.title(each)) for each in going})
        next_steps[task] = next_step(name, task)
        left = [state.title(each) for each in heirs if each not in going]
        return {"cluster": task, **found, "weights_of": version, "founded_since": left, "withdrawn": withdrawn}

    result = session.on_ledger(deployment_file, work)
    if as_json:
        return click.echo(json.dumps(result))
    click.echo(f"Version {result['version']} of {task} has the weights of {version or 'the base model'}.")
    if result["set_aside"] > 0:
        click.echo(f"{result['set_aside']:,} examples that were saved since are set aside{next_steps[task]}")
    if result["is_unguarded"]:
        click.echo("Devices may have erased that night's examples. Check the next night, and `fleettune release` it.")
    for name, count in result["withdrawn"].items():
        click.echo(f"{name} is back at the base model, and {count:,} examples are set aside{next_steps[name]}")
    for name in result["founded_since"]:
        click.echo(f"{name} began from a withdrawn version, and is unchanged: check it with `fleettune evaluate`.")


@click.command()
@click.argument("tasks", nargs=-1, metavar="TASK")
@click.argument("question")
@click.option("--state", type=PATH, help="On a device: its state folder. Without a TASK, the adapter in use answers.")
@_version_option
@click.option("--tokens", type=click.IntRange(min=1), default=100, show_default=True, help="The longest answer.")
# Asks as plain examples were trained. No gain was measured, and it has no journal entry. Off, since conversations are
# trained with the template. Give it for a task of prompts and completions.
@click.option("--plain", is_flag=True, help="Without the chat template, for plain prompts and completions.")
@click.option(
    "--memory-mb",
    type=click.IntRange(min=1),
    metavar="MB",
    help="With --state: for the whole process.  [default: the device's]",
)
# Answers with a model that the device cannot hold. Off, since a split server could read the question. Give it where the
# operator has set `coordinator.questions_a_minute` (journal/asking-through-the-servers.md).
@click.option("--remote", is_flag=True, help="On a device: have the split servers run all but its own layers.")
@finder_option
@deployment_option
def ask(
    tasks: tuple[str, ...],
    question: str,
    state: Path | None,
    number: int | None,
    tokens: int,
    plain: bool,
    memory_mb: int | None,
    remote: bool,
    finders: list[Any],
    deployment_file: Path,
) -> None:
    """Print the released adapter's answer to a QUESTION, worked out on this machine unless you give --remote."""
    if len(tasks) > 1 or not ((task := "".join(tasks)) or state):
        raise UserError('Give a task, and then the question in quotes: fleettune ask damage "Is it wet?"')
    if state:
        from fleettune.device import asking
        from fleettune.device.asking_servers import Asker

        if number is not None:
            raise UserError("A device has one version of each task: leave out --version.")
        logging.basicConfig(level=logging.INFO, format="%(message)s")
        if remote:
            with Asker(state, task, memory_mb, replace=finders) as asker:
                return click.echo(escaped(asker.ask(question, tokens, plain)))
        return click.echo(
            escaped(asking.ask(state, question, task, most_tokens=tokens, plain=plain, memory_mb=memory_mb))
        )
    if memory_mb or remote:
        raise UserError("--memory-mb and --remote are for a device: give --state, or leave them out.")
    if not deployment_file.exists():
        raise UserError(f"There is no {deployment_file}: give --cluster FILE, or on a device --state FOLDER.")
    from fleettune.ops.operator import session, versions

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> str:
        kept = versions.find(ledger.state, task, number)
        return escaped(await versions.ask(deployment, store, ledger.state, kept, question, tokens, plain))

    click.echo(session.on_ledger(deployment_file, work))


@click.command()
@click.argument("files", nargs=-1, required=True, type=PATH)
@click.option("--task", help="The cluster to measure, such as c1.  [default: the one that each file is most like]")
@field_option
@deployment_option
@json_option
def evaluate(files: tuple[Path, ...], task: str | None, fields: Fields, deployment_file: Path, as_json: bool) -> None:
    """Measure the kept versions on held-out examples of your own.

    Each of the FILES is of one task. If the newest version is worse than an older one, this warns and ends
    with code 3.
    """
    os.environ.update(ONE_THREAD)  # before numpy loads: each core takes a batch of its own
    import msgspec

    from fleettune.ledger.review import UNIT
    from fleettune.ops.operator import heldout, session

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> list["Evaluation"]:
        return [await heldout.evaluate(deployment, store, ledger.state, path, task, fields) for path in files]

    results = session.on_ledger(deployment_file, work)
    if as_json:
        click.echo(json.dumps(msgspec.to_builtins(results)))
    for result in [] if as_json else results:
        click.echo(
            f"{result.file}: loss in {UNIT} on the same {result.examples} examples, for cluster {result.cluster}"
        )
        click.echo(f"  {result.base_loss:7.3f}  the base model")
        for number, score in result.scores.items():
            answers = score.answers_in_words(bool(result.labels))
            click.echo(f"  {score.loss:7.3f}  version {number}{answers and ': '}{answers}")
        for line in heldout.label_table(result.labels):
            click.echo(line)
    if warnings := [result.warning for result in results if result.warning]:
        click.echo("\n".join(f"Warning: {warning}" for warning in warnings), err=True)
        raise SystemExit(WORSE_EXIT_CODE)
