"""`fleettune check`, which needs only what a device installs unless it reads a deployment file."""

import json
import os
import sys
import tempfile
from pathlib import Path
from typing import Any

import click

from fleettune.device.commands import files_option, finder_option, replace_option
from fleettune.device.field_option import field_option
from fleettune.device.terminal import escaped
from fleettune.model.fields import Fields
from fleettune.ops.operator.options import model_path


@click.command()
@click.argument("path", type=click.Path(exists=True, path_type=Path))
@click.option(
    "--cluster",
    "deployment_file",
    type=click.Path(path_type=Path),
    envvar="FLEETTUNE_CLUSTER",
    help="The deployment file, for its model and settings.  [default: cluster.toml, if it is here]",
)
@click.option(
    "--model",
    type=model_path,
    help="A Hugging Face name or folder, or a .gguf file.  "
    "[default: the deployment's; or a device's, in PATH/.fleettune; or the small model]",
)
@click.option(
    "--token-limit",
    type=click.IntRange(min=2),
    help="[default: the deployment's; or 1024, and 192 for the small model]",
)
@files_option
@field_option
@replace_option
@finder_option
@click.option("--show", type=click.IntRange(min=0), default=3, show_default=True, help="Examples to print.")
@click.option("--json", "as_json", is_flag=True, help="Print JSON.")
def check(
    path: Path,
    deployment_file: Path | None,
    model: Path | None,
    token_limit: int | None,
    files: Any,
    fields: Fields,
    replace: tuple[str, ...],
    finders: list[Any],
    show: int,
    as_json: bool,
) -> None:
    """Show what a device would train from PATH, a file or a data folder, and what it would leave out.

    The exit status is 1 if anything would be left out, or if there is nothing to train.
    """
    from fleettune.device.examples.files import is_table
    from fleettune.device.examples.preview import Preview
    from fleettune.device.examples.replacing import Replacer
    from fleettune.device.examples.sources import files_in, folder_sources, is_data_file
    from fleettune.model.base import SMALL_MODEL, BaseModel, default_limit
    from fleettune.model.end_token import check_end_tokens
    from fleettune.model.gguf import as_folder
    from fleettune.model.hub import folder_of
    from fleettune.model.tokens import Encoder

    guarantee = None
    if deployment_file or Path("cluster.toml").exists():
        from fleettune.ops.launch.deployment import Deployment

        deployment = Deployment.load(deployment_file or Path("cluster.toml"))
        model, token_limit = model or deployment.model, token_limit or deployment.token_limit
        replace += tuple(deployment.privacy.rules)
        fields = fields.ignoring(deployment.ignore_fields)
        files = files or deployment.coordinator.files
        guarantee = deployment.privacy.guarantee
    downloaded = path / ".fleettune" / "model"
    model = model or (downloaded if (downloaded / "tokenizer.json").exists() else SMALL_MODEL)
    with tempfile.TemporaryDirectory() as scratch:
        folder = as_folder(folder_of(model, weights=False), Path(scratch))
        check_end_tokens(BaseModel(folder))
        encoder = Encoder(folder, token_limit or default_limit(model))
    preview = Preview(encoder, Replacer([*replace, *finders], os.urandom(32)), show, files=files)
    for source in folder_sources(path) if path.is_dir() else ():
        if is_table(path / source.name):
            preview.unreadable.append(f"Cannot read {source.name} (give a table to `fleettune add`, not to --data)")
        else:
            preview.read(path / source.name, source.name, fields)
    if not path.is_dir():
        preview.read(path, path.name, fields)
    passed_over = (
        [str(each.relative_to(path)) for each in files_in(path) if not is_data_file(each)] if path.is_dir() else []
    )
    privacy = {}
    if guarantee:
        from fleettune.ops.status.privacy import outlook

        privacy["privacy"] = outlook(guarantee, preview.usable, str(path))
    if as_json:
        click.echo(json.dumps(preview.as_json() | {"model": str(model), "passed_over": passed_over} | privacy))
    else:
        sys.stdout.reconfigure(errors="backslashreplace")  # type: ignore[union-attr]
        click.echo(f"With the tokenizer of {'the small model' if model == SMALL_MODEL else model}.")
        click.echo(escaped("\n".join([*preview.in_words(), *privacy.values()])))
        if passed_over:
            more = f" and {len(passed_over) - 5:,} more" if len(passed_over) > 5 else ""
            names = escaped(", ".join(passed_over[:5]))
            click.echo(f"Not read, since they are not .jsonl or .json files: {names}{more}.")
    raise SystemExit(int(not preview.is_sound))
