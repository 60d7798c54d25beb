"""`fleettune secrets`."""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from fleettune.errors import UserError
from fleettune.ops.operator.commands.adapters import release
from fleettune.ops.operator.options import deployment_option

if TYPE_CHECKING:
    from fleettune.ledger.state import Cluster
    from fleettune.ops.launch.deployment import Deployment
    from fleettune.store.client import Store
    from fleettune.store.follower import Ledger


@click.command()
@click.argument("task")
@click.option("--keep", metavar="RULE", help="What it replaces in this task is secret. Do not ask about it again.")
@click.option("--drop", metavar="RULE", help="The task needs what it replaced, and you have taken it out.")
@deployment_option
def secrets(task: str, keep: str | None, drop: str | None, deployment_file: Path) -> None:
    """Show or answer the questions about rules for secrets that have changed much of TASK.

    Its nights wait once a rule has changed over half of a night's examples, or an answer that is no copy from its
    prompt. Keeping the last such rule releases the night that waited only for that.
    """
    from fleettune.ledger.records import SecretRuleKept
    from fleettune.ledger.secret_rules import masked_version, questions
    from fleettune.ops.operator import session, versions

    async def work(deployment: "Deployment", store: "Store", ledger: "Ledger") -> tuple[list[str], int | None]:
        name = versions.resolve(ledger.state, task)
        cluster, known = ledger.state.clusters[name], _rules_by_label(deployment)
        if rule := keep or drop:
            if rule not in {*known, *questions(cluster), *cluster.rule_tallies, *cluster.kept_rules}:
                raise UserError(f"No rule for secrets is called {rule!r}: `fleettune secrets {task}` lists them.")
            if drop and known.get(rule) in deployment.privacy.replace:
                raise UserError(_still_there(known[rule]))
            await session.enact(ledger, SecretRuleKept(name, rule, is_kept=bool(keep)), "see `fleettune status`")
        may_release = keep and not questions(cluster) and deployment.releases.approval != "manual"
        return _in_words(task, cluster, known), masked_version(cluster) if may_release else None

    if keep and drop:
        raise UserError("Give --keep or --drop, for one rule at a time.")
    sentences, version = session.on_ledger(deployment_file, work)
    if drop:
        click.echo(f"{task} has learnt made-up text. To train it again, run `fleettune rollback`, and then `retrain`.")
    click.echo("\n".join(sentences))
    if version:
        click.get_current_context().invoke(release, task=task, number=version, deployment_file=deployment_file)


def _rules_by_label(deployment: "Deployment") -> dict[str, str]:
    from fleettune.device.examples.replacing import label_of

    return {label_of(rule): rule for rule in deployment.privacy.rules}


def _still_there(rule: str) -> str:
    narrowing = ", or give privacy.regions" if rule == "phone" else ""
    return f"privacy.replace still has {rule!r}: take it out of every file{narrowing}, and run `fleettune restart`."


def _in_words(task: str, cluster: "Cluster", known: dict[str, str]) -> list[str]:
    from fleettune.ledger.secret_rules import in_words, questions

    asked = []
    for label, tally in questions(cluster).items():
        rule = f"`{label}`" if known.get(label, label) == label else f"`{label}`, which is {known[label]!r},"
        asked.append(f"{rule} {in_words(tally)}: run `fleettune secrets {task} --keep {label}` or `--drop {label}`.")
    kept = [f"{task} keeps {', '.join(cluster.kept_rules)}."] if cluster.kept_rules else []
    return [*kept, *(asked or [f"No night of {task} waits for a rule for secrets."])]
