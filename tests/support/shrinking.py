"""Runs a benchmark as `python -m` does, but with other constants: `... MODULE STATEMENTS [ARGUMENTS]`."""

import ast
import sys
from importlib.util import find_spec, module_from_spec
from pathlib import Path

if __name__ == "__main__":
    spec, statements = find_spec(sys.argv.pop(1)), ast.parse(sys.argv.pop(1)).body
    tree = ast.parse(Path(spec.origin).read_text())
    tree.body[-1:-1] = statements  # just before its `if __name__ == "__main__"`
    benchmark = sys.modules["__main__"] = module_from_spec(spec)
    benchmark.__name__ = "__main__"
    exec(compile(tree, spec.origin, "exec"), vars(benchmark))
