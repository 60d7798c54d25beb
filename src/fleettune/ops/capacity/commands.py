"""`fleettune plan`."""

import json
from pathlib import Path
from typing import Any

import click
from click.core import ParameterSource

from fleettune.device.field_option import field_option
from fleettune.ops.capacity.device_kinds import LINKS

_COUNT, _SOME, _POSITIVE = click.IntRange(min=0), click.IntRange(min=1), click.FloatRange(min=0, min_open=True)
_LINK: dict[str, Any] = {"type": (_POSITIVE, _POSITIVE), "metavar": "RTT_MS MBIT_S"}


@click.command(context_settings={"show_default": True})
@click.option("--scanners", type=_COUNT, default=30_000)
@click.option("--tablets", type=_COUNT, default=8_000)
@click.option("--boxes", type=_COUNT, default=2_000)
@click.option("--slow", type=click.FloatRange(0, 1), default=0.15, help="The share of scanners ten times slower.")
@click.option("--scanner-link", default=LINKS["scanner"], **_LINK)
@click.option("--tablet-link", default=LINKS["tablet"], **_LINK)
@click.option("--box-link", default=LINKS["box"], **_LINK)
@click.option(
    "--kind",
    multiple=True,
    metavar="NAME:KEY=NUMBER,...",
    help="One of those kinds, or your own, as in van:devices=40,memory-mb=400. The other keys are gflops, rtt-ms, "
    "mbit-s, mb-a-night, examples, most-examples and slow. May be repeated.",
)
@click.option("--device-gflops", type=_POSITIVE, help="What a normal device computes.  [default: by its kind]")
@click.option("--examples", type=_SOME, default=3000, help="A device's, on an average night.")
@click.option(
    "--task",
    multiple=True,
    metavar="NAME=FILE",
    help="A sample of a task's data. Or its tokens, as NAME=PROMPT,COMPLETION[,INSTRUCTION]. May be repeated.",
)
@click.option("--share", multiple=True, metavar="NAME=SHARE", help="Of the devices, for a --task.  [default: equal]")
@field_option
@click.option("--tokens", type=(_SOME, _SOME), default=(64, 16), metavar="PROMPT COMPLETION")
@click.option("--instruction", type=_COUNT, default=0, help="The tokens with which every prompt begins alike.")
@click.option("--tasks", type=_SOME, default=3, help="How many have those lengths, if you give no --task.")
@click.option("--window", type=_POSITIVE, default=4 * 3600.0, help="In seconds.")
@click.option("--model", help="A Hugging Face name or folder, or 1b for Llama 3.2 1B.  [default: the small model]")
@click.option("--token-limit", type=click.IntRange(min=2), help="To which a sample is cut.  [default: as for init]")
@click.option("--cut", type=_SOME, help="The layers that a device runs.  [default: the least that the model allows]")
@click.option("--servers", type=_SOME, help="Cores, or GPUs, that compute.  [default: as many as the window needs]")
# Plans for `split.gpu`, so give it only with that. Off, since it needs the hardware
# (journal/gpu-on-the-worker.md).
@click.option("--gpu", is_flag=True, help="They are GPUs, and not cores.")
@click.option("--server-gflops", type=_POSITIVE, help="Each one's useful rate.  [default: by --model and --gpu]")
@click.option("--like", type=click.Path(path_type=Path), help="Measure that rate from an emulated night's report.json.")
@click.option("--server-mbit-s", type=_POSITIVE, default=10_000.0, help="Each machine's link to the others.")
@click.option("--uplink-mbit-s", type=_POSITIVE, default=20_000.0, help="The site's link to the devices.")
@click.option("--store-mb-s", type=_POSITIVE, default=150.0, help="What the store can write: 150 for three nodes.")
@click.option("--epsilon", type=click.FloatRange(0.01, 100), help="Plan for this privacy.epsilon.")
@click.option("--json", is_flag=True)
def plan(**options: Any) -> None:
    """Choose the cut, count the servers, project the night, and name the limit that binds.

    If you count one kind of device, the fleet has none of the kinds that you leave out.
    """
    from fleettune.ops.capacity.advice import advise
    from fleettune.ops.capacity.question import read_question

    source = click.get_current_context().get_parameter_source
    given = {name for name in options if source(name) is not ParameterSource.DEFAULT}
    advice = advise(read_question(options, given), options["epsilon"])
    click.echo(json.dumps(advice.as_json(), indent=2) if options["json"] else advice.in_words())
