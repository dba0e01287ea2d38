#!/usr/bin/env python3
"""Fails if source files of one server crate import each other, directly or through other files.

A file imports the file that defines an item that it names, whichever module re-exports the item. A re-export alone is
no import, and test modules are ignored. `import_cycles.txt` lists the imports that close the remaining cycles.
"""

import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

SERVER_CRATES = [
    "btree",
    "compiler",
    "consensus",
    "egress",
    "gateway",
    "node",
    "paths",
    "protocol",
    "queue",
    "replica",
    "script",
    "state",
    "storage",
    "types",
    "websocket",
]
# Its subdirectories must not import each other either.
LAYERED_DIRECTORY = "curlew-gateway/src/core/"
EXCEPTIONS_FILE = Path(__file__).with_name("import_cycles.txt")

COMMENT_OR_LITERAL = re.compile(
    r"""//[^\n]* | /\*.*?\*/ | \bb?r(\#*)".*?"\1 | "(?:[^"\\]|\\.)*" | '(?:[^'\\]|\\.[^']*)'""", re.DOTALL | re.VERBOSE
)
TEST_MODULE = re.compile(r"#\[cfg\((?:test|all\(test,[^\]]*)\)\]\s*(?:pub(?:\(\w+\))?\s+)?mod \w+\s*([;{])")
MODULE_DECLARATION = re.compile(r"\bmod (\w+);")
USE_DECLARATION = re.compile(r"(\bpub(?:\([^)]*\))?\s+)?\buse\s+([^;<]+);")
ITEM_DEFINITION = re.compile(r"^pub\S* (?:const|enum|fn|static|struct|trait|type) (\w+)", re.MULTILINE)
PATH = re.compile(r"(?<![\w:])\w+(?:::\w+)*")

ItemPath = list[str]
# The importing file and the imported one.
Import = tuple[str, str]


@dataclass(eq=False)
class Module:
    """One source file."""

    file: Path
    parent: "Module | None"
    children: dict[str, "Module"] = field(default_factory=dict)
    # The path that each name of a `use` declaration stands for.
    aliases: dict[str, ItemPath] = field(default_factory=dict)
    # The children whose items a `use` declaration with `*` imports.
    glob_children: list["Module"] = field(default_factory=list)
    item_names: set[str] = field(default_factory=set)
    # The paths in the code and in private `use` declarations.
    used_paths: list[ItemPath] = field(default_factory=list)


def remove_test_modules(code: str) -> str:
    while match := TEST_MODULE.search(code):
        end, depth = match.end(), int(match[1] == "{")
        while depth > 0:
            depth += {"{": 1, "}": -1}.get(code[end], 0)
            end += 1
        code = code[: match.start()] + code[end:]
    return code


def expand_use_tree(tree: str) -> Iterator[tuple[str, ItemPath]]:
    """Yields each name that `tree` declares, with its path."""
    prefixes: list[ItemPath] = [[]]
    segments: ItemPath = []
    for token in re.findall(r"\w+|[{},*]", tree + ","):
        if token == "{":
            prefixes.append(prefixes[-1] + segments)
        elif token not in ",}":
            segments.append(token)
            continue
        elif segments:
            path = prefixes[-1] + segments
            alias, path = (path[-1], path[:-2]) if path[-2:-1] == ["as"] else (None, path)
            path = path[:-1] if path[-1] == "self" else path
            yield alias or path[-1], path
        if token == "}":
            prefixes.pop()
        segments = []


def read_module(file: Path, parent: Module | None = None) -> Module:
    module = Module(file, parent)
    code = remove_test_modules(COMMENT_OR_LITERAL.sub(" ", file.read_text()))
    module.item_names = set(ITEM_DEFINITION.findall(code))
    directory = file.parent if file.name in ("lib.rs", "mod.rs") else file.with_suffix("")
    for name in MODULE_DECLARATION.findall(code):
        child_file = directory / f"{name}.rs"
        module.children[name] = read_module(child_file if child_file.exists() else directory / name / "mod.rs", module)
    for visibility, tree in USE_DECLARATION.findall(code):
        for name, path in expand_use_tree(tree):
            if name != "*":
                module.aliases[name] = path
            elif path[-2] in module.children:
                module.glob_children.append(module.children[path[-2]])
            if not visibility:
                module.used_paths.append(path)
    body = re.sub(r"\bpub\([^)]*\)", "", USE_DECLARATION.sub("", code))
    paths = (path.split("::") for path in set(PATH.findall(body)))
    module.used_paths += [path for path in paths if len(path) > 1 or path[0] in module.aliases]
    return module


def find_definition(module: Module, path: ItemPath) -> Module | None:
    """Returns the module that defines the item at `path`, or `None` if `path` names a module or another crate."""
    is_relative = True
    for index, segment in enumerate(path):
        is_last = index == len(path) - 1
        if segment == "crate":
            while module.parent:
                module = module.parent
        elif segment == "super" and module.parent:
            module = module.parent
        elif segment in module.children and not (is_last and segment in module.aliases):
            module = module.children[segment]
        elif segment in module.aliases:
            target = module.aliases[segment]
            is_external = target[0] == segment and segment not in module.children
            return None if is_external else find_definition(module, target + path[index + 1 :])
        elif segment != "self":
            definitions = (child for child in module.glob_children if segment in child.item_names)
            return None if is_relative else next(definitions, module)
        is_relative = False
    return None


def list_modules(module: Module) -> Iterator[Module]:
    yield module
    for child in module.children.values():
        yield from list_modules(child)


def list_imports(module: Module) -> dict[Module, set[str]]:
    """Returns the names that `module` uses from each other module."""
    imports: dict[Module, set[str]] = {}
    for path in module.used_paths:
        definition = find_definition(module, path)
        if definition and definition is not module:
            imports.setdefault(definition, set()).add(path[0] if path[0] in module.aliases else path[-1])
    return imports


def read_imports(crates_directory: Path, crate_names: list[str]) -> dict[Import, set[str]]:
    """Returns the names that each file uses of each other file. Paths are relative to `crates_directory`."""
    roots = (read_module(crates_directory / f"curlew-{name}/src/lib.rs") for name in crate_names)
    return {
        (str(module.file.relative_to(crates_directory)), str(other.file.relative_to(crates_directory))): names
        for root in roots
        for module in list_modules(root)
        for other, names in list_imports(module).items()
    }


def merge_subdirectories(imports: dict[Import, set[str]], directory: str) -> dict[Import, set[str]]:
    """Returns the imports between the entries of `directory`, each of which stands for all files below it."""
    merged: dict[Import, set[str]] = {}
    for files, names in imports.items():
        source, target = (directory + file.removeprefix(directory).split("/")[0] for file in files)
        if source != target and all(file.startswith(directory) for file in files):
            merged.setdefault((source, target), set()).update(names)
    return merged


def find_chain(imports: set[Import], first_file: str, last_file: str) -> list[Import] | None:
    """Returns the shortest chain of `imports` from `first_file` to `last_file`."""
    chains: dict[str, list[Import]] = {first_file: []}
    queue = [first_file]
    for file in queue:
        for target in sorted(target for source, target in imports if source == file and target not in chains):
            chains[target] = [*chains[file], (file, target)]
            queue.append(target)
    return chains.get(last_file)


def list_errors(imports: dict[Import, set[str]], exceptions: set[Import]) -> Iterator[str]:
    """Yields the cycles that have no import of `exceptions`, and the exceptions that are in no cycle."""
    for source, target in sorted(exceptions):
        if (source, target) not in imports or find_chain(set(imports), target, source) is None:
            yield f"`{source} {target}` is in no cycle; remove it from {EXCEPTIONS_FILE.name}"
    remaining = set(imports) - exceptions
    for source, target in sorted(remaining):
        if (chain := find_chain(remaining, target, source)) is not None:
            remaining.remove((source, target))
            steps = (f"{a} uses {', '.join(sorted(imports[a, b]))} of {b}" for a, b in [(source, target), *chain])
            yield "\n  ".join(["these files import each other:", *steps])


def main() -> int:
    lines = (line.split() for line in EXCEPTIONS_FILE.read_text().splitlines() if not line.startswith("#"))
    exceptions = {(words[0], words[1]) for words in lines if words}
    imports = read_imports(Path(__file__).parents[1] / "crates", SERVER_CRATES)
    errors = [*list_errors(imports, exceptions), *list_errors(merge_subdirectories(imports, LAYERED_DIRECTORY), set())]
    for error in errors:
        print(f"error: {error}", file=sys.stderr)
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
