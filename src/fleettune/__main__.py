"""`python -m fleettune`, the same as `fleettune`."""

from fleettune.cli import main

main(prog_name="fleettune")
