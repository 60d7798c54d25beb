"""The `fleettune` command. An area's commands are imported only when asked for, so a device needs no others."""

import math
from importlib import import_module
from typing import Any

import click

from fleettune.device.terminal import escaped
from fleettune.errors import UserError

COMMANDS = {
    "archive": "fleettune.ops.console.commands",
    "audit": "fleettune.lab.commands",
    "dashboard": "fleettune.ops.console.commands",
    "leakage": "fleettune.lab.leakage.commands",
    "references": "fleettune.lab.commands",
    "score": "fleettune.lab.commands",
    "demo": "fleettune.lab.emulator.commands",
    "emulate": "fleettune.lab.emulator.commands",
    "status": "fleettune.ops.console.commands",
    "check": "fleettune.ops.operator.commands.data",
    "device": "fleettune.device.commands",
    **dict.fromkeys(("add", "queue", "forget"), "fleettune.device.commands"),
    "retrain": "fleettune.ops.operator.commands.retraining",
    "fetch": "fleettune.device.commands",
    **dict.fromkeys(("init", "keys", "rekey", "up", "reload", "restart"), "fleettune.ops.operator.commands.servers"),
    "lend": "fleettune.ops.operator.commands.servers",
    **dict.fromkeys(("enroll", "revoke", "open", "close"), "fleettune.ops.operator.commands.fleet"),
    **dict.fromkeys(("versions", "export", "rollback", "evaluate"), "fleettune.ops.operator.commands.adapters"),
    "epochs": "fleettune.ops.operator.commands.epochs",
    "secrets": "fleettune.ops.operator.commands.secrets",
    **dict.fromkeys(("name", "release", "ask", "export-base"), "fleettune.ops.operator.commands.adapters"),
    **dict.fromkeys(("task", "retire"), "fleettune.ops.operator.commands.tasks"),
    **dict.fromkeys(("backup", "restore", "scrub", "trim", "vouch"), "fleettune.ops.operator.commands.store"),
    "evaluation-set": "fleettune.ops.operator.commands.evaluation_set",
    "rebase": "fleettune.ops.operator.commands.store",
    "upgrade": "fleettune.ops.operator.commands.upgrade",
    "plan": "fleettune.ops.capacity.commands",
    "workload": "fleettune.lab.workloads.commands",
}
"""Each command, and the module that defines it under that name."""

_NEED_SCORE_EXTRA = ("torch", "transformers", "peft")


class _Text(click.types.StringParamType):
    """A path may be any bytes, but a name or a prompt must be text."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        try:
            (text := super().convert(value, param, ctx)).encode()
        except UnicodeEncodeError:
            self.fail("it is not UTF-8: set the terminal's encoding to that.", param, ctx)
        return text


class _Finite(click.FloatRange):
    """No comparison puts `nan` outside a range."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if not math.isfinite(number := super().convert(value, param, ctx)):
            self.fail(f"{value} is not a finite number.", param, ctx)
        return number


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        command: click.Command = getattr(import_module(COMMANDS[cmd_name]), cmd_name.replace("-", "_"))
        for param in command.params:
            if param.type is click.STRING:
                param.type = _Text()
            elif isinstance(param.type, click.FloatRange):
                param.type = _Finite(**vars(param.type))
        return command

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except UserError as error:
            raise click.ClickException(escaped(str(error))) from None
        except ModuleNotFoundError as error:
            package = (error.name or "fleettune").partition(".")[0]
            if package == "fleettune":
                raise
            extra = "score" if package in _NEED_SCORE_EXTRA else "server"
            raise click.ClickException(f"This command needs {package}: run pip install 'fleettune[{extra}]'.") from None


@click.group(cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110})
@click.version_option(package_name="fleettune")
def main() -> None:
    """Overnight split fine-tuning of one language model across a fleet of edge devices."""
