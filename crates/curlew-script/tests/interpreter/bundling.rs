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
fn a_commonjs_module_without_use_strict_runs_in_sloppy_mode() {
    for (body, sloppy_result, strict_result) in [
        ("return (function () { return typeof this; })();", r#""object""#, r#""undefined""#),
        ("return (function () { return this === globalThis; }).call(null);", "true", "false"),
        ("return (function () { return this === 5; }).call(5);", "false", "true"),
        ("total = a + 1; return total;", "10", "!procedure_failed: ReferenceError"),
        ("var row = Object.freeze({ a: 1 }); row.a = 2; return row.a;", "1", "!procedure_failed: TypeError"),
        ("try { a.size = 1; return 1; } catch (error) { return 2; }", "1", "2"),
        ("return delete Object.freeze({ a: 1 }).a;", "false", "!procedure_failed: TypeError"),
        ("var list = arguments; list[0] = 5; return a;", "5", "9"),
        ("[arguments[0]] = [4]; return a;", "4", "9"),
        ("if (a) { function query() {} } return typeof query;", r#""function""#, r#""undefined""#),
        ("eval('var b = 1'); return typeof b;", r#""number""#, r#""undefined""#),
        ("'use strict'; return (function () { return typeof this; })();", r#""undefined""#, r#""undefined""#),
        (
            "return (0, class { static read() { return typeof this; } }.read)();",
            r#""undefined""#,
            r#""undefined""#,
        ),
    ] {
        for (name, directive, expected) in [
            ("run.cjs", "", sloppy_result),
            ("run.js", "", sloppy_result),
            ("run.js", "'use strict';", strict_result),
        ] {
            let module = format!("{directive} exports.run = function (a) {{ {body} }};");
            let mut fixture = deploy_with_module(name, &module, "{ run }", "run(9)");
            check_result(fixture.call("read", "{}"), expected, &format!("{name}: {module}"));
        }
    }
}

#[test]
fn a_script_without_exports_is_commonjs_unless_its_package_says_otherwise() {
    let index = "import './setup.js'; export const value = () => [globalThis.receiver, typeof require];";
    let setup = "globalThis.receiver = (function () { return typeof this + typeof require; })();";
    for (manifest, expected) in [
        ("{}", r#"["objectfunction","undefined"]"#),
        (r#"{ "type": "module" }"#, r#"["undefinedundefined","undefined"]"#),
    ] {
        let mut fixture = deploy_with_package(manifest, &[("index.js", index), ("setup.js", setup)]);
        check_result(fixture.call("read", "{}"), expected, manifest);
    }
}

#[test]
fn a_script_that_declares_exports_as_a_lexical_variable_is_a_module() {
    let index = "import './setup.js'; export const value = () => globalThis.result;";
    for declaration in ["const exports = {};", "let { exports } = { exports: 1 };", "class exports {}"] {
        let setup = format!("{declaration} globalThis.result = [!!exports, typeof this];");
        let mut fixture = deploy_with_package("{}", &[("index.js", index), ("setup.js", &setup)]);
        check_result(fixture.call("read", "{}"), r#"[true,"undefined"]"#, declaration);
    }
}

#[test]
fn a_sloppy_function_compiles_if_its_receiver_is_an_object() {
    let module = "exports.rate = 2; exports.scale = function (a) { return a * (this.rate ?? 1); };";
    for (call, expected, compiled_count) in [("fees.scale(3)", "6", 1), ("(0, fees.scale)(3)", "3", 0)] {
        let mut fixture = deploy_with_module("fees.cjs", module, "fees", call);
        check_result(fixture.call("read", "{}"), expected, call);
        assert_eq!(fixture.interpreter.get_compiler().count_runs().compiled, compiled_count, "{call}");
    }
}

#[test]
fn require_is_a_function_in_a_commonjs_module() {
    for (expression, expected) in [
        ("typeof require === 'function' ? require('./limit.js') : 0", "7"),
        ("typeof require !== 'undefined' && require.main === module", "false"),
        ("typeof { require }.require", r#""function""#),
        ("((require) => typeof require)(1)", r#""number""#),
        ("[require(`./limit.js`), require(exports.value ? './limit.js' : exports.path)]", "[7,7]"),
        (
            "{ try { require(exports.value.name + 'fs'); } catch (error) { return error.code; } }",
            r#""MODULE_NOT_FOUND""#,
        ),
        (
            "{ const load = require; try { load('fs'); } catch (error) { return error.code; } }",
            r#""MODULE_NOT_FOUND""#,
        ),
    ] {
        let index = format!("exports.value = () => {expression};");
        let mut fixture =
            deploy_with_package("{}", &[("index.js", &index), ("limit.js", "module.exports = 7;")]);
        check_result(fixture.call("read", "{}"), expected, expression);
    }
}

#[test]
fn a_module_namespace_inherits_nothing() {
    let expression =
        "['size', 'constructor', 'toString', '__proto__'].map((name) => [name in sizes, typeof sizes[name]])";
    let expected = r#"[[true,"number"],[false,"undefined"],[false,"undefined"],[false,"undefined"]]"#;
    for (name, module) in [
        ("sizes.ts", "export const size = 1;"),
        ("sizes.json", r#"{ "size": 1 }"#),
        ("sizes.cjs", "exports.size = 1;"),
        ("sizes.cjs", "module.exports = () => {}; module.exports.size = 1;"),
    ] {
        check_result(
            deploy_with_module(name, module, "* as sizes", expression).call("read", "{}"),
            expected,
            module,
        );
    }
    let mut fixture = deploy_with_module("sizes.ts", "export const size = 1;", "* as sizes", "sizes");
    check_result(fixture.call("read", "{}"), r#"{"size":1}"#, "a returned namespace");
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
fn a_computed_function_called_through_a_module_namespace_gets_it_as_this() {
    for declaration in [
        "export const getRate = (() => function () { return this?.rate ?? 0; })();",
        "function read() { return this?.rate ?? 0; } export const getRate = read;",
        "export let getRate = () => 0; getRate = function () { return this?.rate ?? 0; };",
        "export const { getRate } = { getRate() { return this?.rate ?? 0; } };",
        "export function getRate() { return +Object.keys(new (class { [this?.rate ?? 0]; })())[0]; }",
        "export function getRate() { return eval('this')?.rate ?? 0; }",
    ] {
        let module = format!("export const rate = 2; {declaration}");
        let result = deploy_with_module("fees.js", &module, "* as fees", "fees.getRate()").call("read", "{}");
        check_result(result, "2", declaration);
    }
}

/// Returns the result of `expression`, where `fees` is the namespace of a package's module with a computed function.
fn call_computed_export(expression: &str) -> curlew_types::CallResult {
    let fees =
        "export const rate = 2; export const escape = 3; export const start = /* @__PURE__ */ Date.now();
        export const read = (() => function (name) { return this?.[name] ?? 0; })();";
    let index = format!("import * as fees from './fees.js'; export const value = () => {expression};");
    deploy_with_package("{}", &[("index.js", &index), ("fees.js", fees)]).call("read", "{}")
}

#[test]
fn the_namespace_of_a_computed_function_keeps_no_unused_export_of_a_package() {
    check_result(call_computed_export("fees.read('rate') + fees.rate"), "4", "a used export");
    let error = "!procedure_failed: ReferenceError: the bundle omits this unused export";
    check_result(call_computed_export("fees.read('escape')"), error, "an export with the name of a global");
}

#[test]
#[should_panic(expected = "known issue: an export that only this reaches is omitted")]
fn a_computed_function_of_a_package_reads_an_otherwise_unused_export() {
    let result = format_result(call_computed_export("fees.read('rate')"));
    assert_eq!(result, "2", "known issue: an export that only this reaches is omitted");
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
