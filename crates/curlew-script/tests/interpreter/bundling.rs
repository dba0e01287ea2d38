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
#[should_panic(expected = "known issue: a CommonJS module runs in strict mode")]
fn a_commonjs_module_without_use_strict_runs_in_sloppy_mode() {
    let module = "exports.clamp = function (value) { value = Math.min(value, 5); return arguments[0]; };";
    let result = deploy_with_module("clamp.cjs", module, "{ clamp }", "clamp(9)").call("read", "{}");
    assert_eq!(format_result(result), "5", "known issue: a CommonJS module runs in strict mode");
}
