//! What bundled modules compute, for the syntax that the programs of `differential` lack.

use crate::fixture::Fixture;
use crate::{check_cases, check_result, format_result};

/// Deploys an application with the file `module_name`, whose query `read` returns `expression`.
fn deploy_with_module(module_name: &str, module_text: &str, import: &str, expression: &str) -> Fixture {
    let (directory, mut fixture) = (tempfile::tempdir().unwrap(), Fixture::create_empty());
    let source = format!(
        "import {{ query }} from '@curlew/server'; import {import} from './{module_name}';
        export const read = query({{ handler: () => {expression} }});"
    );
    std::fs::write(directory.path().join("app.ts"), source).unwrap();
    std::fs::write(directory.path().join(module_name), module_text).unwrap();
    fixture.deploy_directory(directory.path()).unwrap();
    fixture
}

#[test]
fn ambient_declarations_and_aliases_have_the_values_that_tsc_gives_them() {
    let declarations = "declare const enum Limit { Rows = 5 }
        declare namespace Hidden { enum role { name = 'admin' } }
        declare namespace Rates { const unused: number }
        namespace Rates { export namespace Base { export const cents = 2; export type Cents = number } }
        namespace Fees {
            import base = Rates.Base; import Cents = Rates.Base.Cents; export import cents = Rates.Base.cents;
            export declare const extra: Cents;
            export class Fees { static factor = 3 }
            export const compute = (): Cents => (base.cents + cents) * Fees.factor + extra;
        }
        Object.assign(Fees, { extra: 100 });";
    check_cases(
        declarations,
        &[
            ("Limit.Rows", "5"),
            ("((role) => role.name)({ name: 'guest' })", r#""guest""#),
            ("[Fees.compute(), Object.keys(Fees)]", r#"[112,["cents","Fees","compute","extra"]]"#),
        ],
    );
}

#[test]
fn a_default_import_of_a_transpiled_module_reads_its_default_export() {
    let module = "Object.defineProperty(exports, '__esModule', { value: true }); exports.size = 1; exports.default = { size: 2 };";
    check_result(
        deploy_with_module("sizes.js", module, "sizes", "sizes.size").call("read", "{}"),
        "2",
        module,
    );
}

#[test]
fn a_handler_with_a_renamed_function_compiles_and_sees_its_name() {
    let module = "export const add = (value) => value + 1;";
    for (result, expected, compiled_count) in [("add(1)", "2", 1), ("add.name", r#""add""#, 0)] {
        let body = format!("{{ const add = (value) => math.add(value); return {result}; }}");
        let mut fixture = deploy_with_module("math.ts", module, "* as math", &body);
        check_result(fixture.call("read", "{}"), expected, &body);
        assert_eq!(fixture.interpreter.get_compiler().count_runs().compiled, compiled_count);
    }
}

#[test]
fn arguments_follows_the_parameters_only_in_a_sloppy_function() {
    for (function, expected) in [
        ("function (a) { a = Math.min(a, 5); return arguments[0]; }", "5"),
        ("function (a) { var a = 5; return Math.max.apply(null, arguments); }", "5"),
        ("function (a) { (() => a++)(); return (() => arguments[0])(); }", "10"),
        ("function (a) { arguments[0] = 5; return a; }", "5"),
        ("function (a) { [].unshift.call(arguments, 5); return [a, ...arguments]; }", "[5,5,9]"),
        ("function (a, b) { b = 5; return [arguments.length, arguments[1] ?? 0]; }", "[1,0]"),
        ("function (a) { 'use strict'; a = 5; return arguments[0]; }", "9"),
        ("function (a, b = 1) { a = 5; return arguments[0]; }", "9"),
    ] {
        let module = format!("exports.run = {function};");
        check_result(
            deploy_with_module("run.cjs", &module, "{ run }", "run(9)").call("read", "{}"),
            expected,
            function,
        );
    }
}

#[test]
#[should_panic(expected = "known issue: a CommonJS module runs in strict mode")]
fn a_commonjs_module_without_use_strict_runs_in_sloppy_mode() {
    let module = "exports.describe = function () { return (function () { return typeof this; })(); };";
    let result = deploy_with_module("describe.cjs", module, "{ describe }", "describe()").call("read", "{}");
    assert_eq!(
        format_result(Ok(result.unwrap())),
        r#""object""#,
        "known issue: a CommonJS module runs in strict mode"
    );
}

/// Deploys an application whose query `read` returns `value` of the package `library`, which has `files` and `manifest`.
fn deploy_with_package(manifest: &str, files: &[(&str, &str)]) -> Fixture {
    let (directory, mut fixture) = (tempfile::tempdir().unwrap(), Fixture::create_empty());
    let package_directory = directory.path().join("node_modules/library");
    std::fs::create_dir_all(&package_directory).unwrap();
    for (name, text) in files.iter().chain(&[("package.json", manifest)]) {
        std::fs::write(package_directory.join(name), text).unwrap();
    }
    let source = "import { query } from '@curlew/server'; import { value } from 'library';
        export const read = query({ handler: () => value() });";
    std::fs::write(directory.path().join("app.ts"), source).unwrap();
    fixture.deploy_directory(directory.path()).unwrap();
    fixture
}

const WITHOUT_SIDE_EFFECTS: &str = r#"{ "sideEffects": false }"#;

#[test]
fn the_unused_parts_of_a_package_do_not_run() {
    let declarations = "const start = Date.now(); const seed = (time) => [time];
        export const generator = /* @__PURE__ */ seed(start);
        export function query() { return generator; } export class Set { static start = start; }";
    let effects = "export const screen = {}; screen.width = window.innerWidth;";
    for (manifest, unused) in [("{}", declarations), (WITHOUT_SIDE_EFFECTS, effects)] {
        let index = "export * from './unused.js'; export const value = () => new Set([1]).size;";
        let mut fixture = deploy_with_package(manifest, &[("index.js", index), ("unused.js", unused)]);
        check_result(fixture.call("read", "{}"), "1", unused);
    }
}

#[test]
fn a_package_keeps_the_statements_that_affect_its_used_parts() {
    let state = ("state.js", "export const list = []; export const value = () => list.length;");
    let addition = "import { list } from './state.js'; export const add = () => list.push(1); export const size = add();";
    let importer = "export * from './state.js'; import './other.js';";
    for (manifest, index, other) in [
        ("{}", importer, addition),
        (r#"{ "sideEffects": ["./other.js", "./index.js"] }"#, importer, addition),
        (WITHOUT_SIDE_EFFECTS, importer, "import { list } from './state.js'; list.push(1);"),
        (
            WITHOUT_SIDE_EFFECTS,
            "export * from './other.js';",
            &format!("{addition} export const value = () => list.length;"),
        ),
        (
            WITHOUT_SIDE_EFFECTS,
            &format!("import {{ value }} from './state.js'; {addition} export {{ value }};"),
            "",
        ),
        (
            WITHOUT_SIDE_EFFECTS,
            "export { default as value } from './other.js';",
            &format!("import {{ value }} from './state.js'; {addition} export default value;"),
        ),
        ("{}", "const one = 1; export const value = () => eval('one');", ""),
        ("{}", "export function value() { try { decodeURIComponent('%'); } catch { return 1; } }", ""),
    ] {
        let mut fixture = deploy_with_package(manifest, &[state, ("index.js", index), ("other.js", other)]);
        check_result(fixture.call("read", "{}"), "1", &format!("{manifest} {index} {other}"));
    }
}

#[test]
fn an_error_has_its_location_after_removed_statements() {
    let index = "/** Unused. */\nexport function other() {\nreturn 1;\n}\nexport function value() {\n  throw new Error('broken');\n}";
    let error = deploy_with_package("{}", &[("index.js", index)]).call("read", "{}").unwrap_err();
    assert!(format!("{error:?}").contains("library/index.js:6:"), "{error:?}");
}

#[test]
fn a_node_module_may_be_required_in_a_branch_for_development() {
    let index = "if (process.env.NODE_ENV !== 'production') require('util'); exports.value = () => 1;";
    check_result(deploy_with_package("{}", &[("index.js", index)]).call("read", "{}"), "1", index);
}

#[test]
fn a_function_called_through_a_module_namespace_gets_it_as_this() {
    for (declaration, call) in [
        ("export function getRate() { return this?.rate ?? 0; }", "fees.getRate()"),
        ("export const getRate = function () { return (() => this?.rate ?? 0)(); };", "fees['getRate']()"),
        ("function read() { return this?.rate ?? 0; } export { read as getRate };", "fees.getRate?.()"),
        ("export default function () { return this?.rate ?? 0; }", "(fees.default)``"),
        (
            "export * as inner from './fees.js'; export function get() { return this?.rate ?? 0; }",
            "fees.inner.get()",
        ),
        ("export function isPlain() { return this ? 0 : 2; }", "(0, fees.isPlain)()"),
    ] {
        let module = format!("export const rate = 2; {declaration}");
        check_result(deploy_with_module("fees.js", &module, "* as fees", call).call("read", "{}"), "2", call);
    }
}

#[test]
#[should_panic(expected = "known issue: a computed function gets no namespace")]
fn a_computed_function_called_through_a_module_namespace_gets_it_as_this() {
    let module =
        "export const rate = 2; export const getRate = (() => function () { return this?.rate ?? 0; })();";
    let result = deploy_with_module("fees.js", module, "* as fees", "fees.getRate()").call("read", "{}");
    assert_eq!(format_result(Ok(result.unwrap())), "2", "known issue: a computed function gets no namespace");
}

#[test]
fn an_unused_declaration_of_a_package_converts_its_operand() {
    for expression in [
        "String(key)",
        "String([key])",
        "key < 1",
        "1 == key",
        "{ [key]: 1 }",
        "class { [key]() {} }",
        "Math.abs(key)",
        "Math.max(...[key])",
        "new Date(key)",
        "parseInt(key)",
        "(() => key > 1)()",
        "new Set([String(key)])",
        "`${key}`",
        "-key",
    ] {
        let index = format!(
            "let count = 0; const key = {{ toString: () => String(++count) }};
            const unused = {expression}; export const value = () => count;"
        );
        check_result(deploy_with_package("{}", &[("index.js", &index)]).call("read", "{}"), "1", expression);
    }
}

#[test]
fn a_commonjs_module_runs_if_none_of_its_re_exported_names_is_used() {
    let index = "import state from './state.cjs'; export * from './plugin.cjs'; export const value = () => state.count;";
    let files = [
        ("index.js", index),
        ("state.cjs", "exports.count = 0;"),
        ("plugin.cjs", "exports.position = ++require('./state.cjs').count;"),
    ];
    check_result(deploy_with_package("{}", &files).call("read", "{}"), "1", index);
}
