"""The ledger's records, state and rules cannot change under a version that has been released.

A recorded log would notice only the changes that it happens to exercise, so this compares the code itself.
"""

import ast
import hashlib
import importlib.util
from pathlib import Path

from fleettune.ledger import rules
from fleettune.ledger.versioning import RULES

LOCK = Path(__file__).with_name("rules.lock")
ADVICE = "This version of the rules has been released. Raise RULES, and write its converter: see docs/ledger.md."


def sources(module: str, found: dict[str, str]) -> dict[str, str]:
    """The module's, and that of every module of the project that it imports, however indirectly."""
    spec = importlib.util.find_spec(module)
    if spec and spec.origin and module not in found:
        found[module] = Path(spec.origin).read_text()
        for node in ast.walk(ast.parse(found[module])):
            if isinstance(node, ast.ImportFrom) and node.module and node.module.startswith("fleettune"):
                is_package = importlib.util.find_spec(node.module).submodule_search_locations
                for name in [f"{node.module}.{each.name}" for each in node.names] if is_package else [node.module]:
                    sources(name, found)
    return found


def digest(texts: list[str]) -> str:
    """Blind to comments, docstrings, imports, layout and the files' names."""

    def is_prose(node: ast.AST) -> bool:
        return isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant)

    trees = [ast.parse(text) for text in texts]
    for node in (node for tree in trees for node in ast.walk(tree)):
        if isinstance(body := getattr(node, "body", None), list):
            node.body = [each for each in body if not is_prose(each) and not isinstance(each, ast.ImportFrom)]
    return hashlib.sha256("\n".join(sorted(map(ast.unparse, trees))).encode()).hexdigest()


def lock_line() -> str:
    return f"version {RULES}: {digest(list(sources(rules.__name__, {}).values()))}"


def changes_a_release(lock: str, line: str) -> bool:
    version = line.partition(":")[0]
    return any(each.startswith(f"{version}:") and each != line for each in lock.splitlines())


def test_the_rules_of_a_released_version_are_unchanged():
    assert not changes_a_release(LOCK.read_text(), lock_line()), ADVICE


def test_only_a_released_version_is_locked():
    assert changes_a_release("version 4: ab\n", "version 4: cd")
    assert not changes_a_release("version 4: ab\n", "version 4: ab")
    assert not changes_a_release("version 4: ab\n", "version 5: cd")


def test_a_changed_rule_is_noticed_and_a_changed_comment_is_not():
    found = sources(rules.__name__, {})
    assert {"records", "state", "enrollment", "refusals"} <= {name.rpartition(".")[2] for name in found}
    text = found[rules.__name__]
    assert digest([text.replace("MAX_STRIKES = 3", "MAX_STRIKES = 4")]) != digest([text])
    assert digest([text.replace('"""', '"""Reworded. ', 1) + "# and a comment\n"]) == digest([text])


if __name__ == "__main__":
    if changes_a_release(locked := LOCK.read_text(), line := lock_line()):
        raise SystemExit(ADVICE)
    LOCK.write_text(locked if line in locked else f"{locked}{line}\n")
