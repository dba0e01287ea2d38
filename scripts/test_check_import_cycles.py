"""Tests of check_import_cycles.py."""

from pathlib import Path

from check_import_cycles import Import, list_errors, merge_subdirectories, read_imports

FIRST, SECOND = "curlew-x/src/first.rs", "curlew-x/src/second/inner.rs"


def read_crate(directory: Path, inner_source: str) -> dict[Import, set[str]]:
    """Returns the imports of a crate in which `first.rs` uses `second/inner.rs` through two re-exports."""
    sources = {
        "lib.rs": "mod first;\nmod second;\npub use first::First;\npub use second::*;",
        "first.rs": "use crate::second::{self, Inner as Other};\npub struct First(Other);",
        "second/mod.rs": "mod inner;\npub use self::inner::Inner;",
        "second/inner.rs": f"pub struct Inner;\n{inner_source}",
    }
    for name, source in sources.items():
        file = directory / "curlew-x/src" / name
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(source)
    return read_imports(directory, ["x"])


def test_a_cycle_through_re_exports_is_an_error_unless_it_has_an_exception(tmp_path: Path) -> None:
    for source in ["use crate::First;", "fn run(_: super::super::first::First) {}"]:
        imports = read_crate(tmp_path, source)
        [error] = list_errors(imports, set())
        assert f"{SECOND} uses First of {FIRST}" in error
        assert not list(list_errors(imports, {(SECOND, FIRST)}))


def test_comments_strings_and_test_modules_import_nothing(tmp_path: Path) -> None:
    source = '// crate::First\nconst A: &str = "crate::First";\n#[cfg(test)]\nmod tests { use crate::{First}; }'
    assert set(read_crate(tmp_path, source)) == {(FIRST, SECOND)}


def test_an_exception_that_is_in_no_cycle_is_an_error(tmp_path: Path) -> None:
    [error] = list_errors(read_crate(tmp_path, ""), {(FIRST, SECOND)})
    assert "is in no cycle" in error


def test_subdirectories_form_a_cycle_although_their_files_do_not() -> None:
    imports = {("core/a/one.rs", "core/b.rs"): {"B"}, ("core/b.rs", "core/a/two.rs"): {"Two"}}
    assert not list(list_errors(imports, set()))
    assert len(list(list_errors(merge_subdirectories(imports, "core/"), set()))) == 1
