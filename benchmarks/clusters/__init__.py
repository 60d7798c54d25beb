"""How well devices are clustered by task. Run the modules with `python -m benchmarks.clusters.<name>`."""
