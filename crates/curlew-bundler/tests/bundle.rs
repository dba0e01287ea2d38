//! Bundles small directories of TypeScript and checks the output and the errors.

use std::fs;

use curlew_bundler::{BundleError, bundle_application, bundle_browser_script};
use tempfile::TempDir;

fn write_files(files: &[(&str, &str)]) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (name, text) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    directory
}

#[track_caller]
fn check_error(source: &str, expected_parts: &[&str]) {
    let directory = write_files(&[("app.ts", source), ("other.ts", "export const one = 1;")]);
    let error = bundle_application(directory.path()).unwrap_err();
    let message = error.to_string();
    assert!(expected_parts.iter().all(|part| message.contains(part)), "{message}");
    let BundleError::InvalidSource { input_files, .. } = error else { panic!("{message}") };
    assert!(input_files.iter().any(|path| path.ends_with("app.ts")), "{input_files:?}");
}

const APPLICATION: &[(&str, &str)] = &[
    (
        "app/app.ts",
        r#"import { query } from "@curlew/server";
        import double from "double";
        import { base } from "../common/base.js";
        export const compute = query({ handler: (): number => double(base()) });"#,
    ),
    ("common/base.ts", "export function base(): number { return 21; }"),
    ("node_modules/double/package.json", r#"{"main": "lib.js"}"#),
    ("node_modules/double/lib.js", "module.exports = (value) => value * 2;"),
];

#[test]
fn bundles_outside_files_and_packages_without_absolute_paths() {
    let directory = write_files(APPLICATION);
    let root = directory.path().canonicalize().unwrap();
    let bundle = bundle_application(&root.join("app")).unwrap();

    let map: serde_json::Value = serde_json::from_str(&bundle.source_map).unwrap();
    for source in ["app.ts", "../common/base.ts", "../node_modules/double/lib.js", "@curlew/server/types.ts"]
    {
        assert!(map["sources"].as_array().unwrap().contains(&source.into()), "{}", map["sources"]);
    }
    let expected_files = ["app/app.ts", "common/base.ts", "node_modules/double/lib.js"];
    assert_eq!(bundle.input_files, expected_files.map(|name| root.join(name)));

    let other_directory = write_files(APPLICATION);
    let other_bundle = bundle_application(&other_directory.path().join("app")).unwrap();
    assert_eq!((bundle.code, bundle.source_map), (other_bundle.code, other_bundle.source_map));
}

#[test]
fn errors_name_the_file_and_line() {
    check_error("\n\nexport const = 1;", &["app.ts:3:"]);
    check_error(
        "\nimport fs from 'node:fs';\nexport const a = fs;",
        &["app.ts:2:", "node:fs", "Node built-in"],
    );
    check_error("import fs from 'fs';\nexport const a = fs;", &["app.ts:1:", "fs"]);
    check_error("export const a = require('path');", &["app.ts:1:", "path"]);
    check_error("export * from './missing';", &["app.ts:1:", "./missing"]);
    check_error("export { two } from './other';", &["app.ts:1:", "two"]);
    check_error("export { nothing } from '@curlew/server';", &["app.ts:1:", "nothing"]);
    check_error("\nexport const a = await 1;", &["app.ts:2:", "await"]);
    check_error("enum A {\nB,\n}\nexport * from './missing';", &["app.ts:4:", "./missing"]);
    check_error(
        "\nimport defer * as other from './other'; export const a = other.one;",
        &["app.ts:2:", "defer"],
    );
}

#[test]
fn a_directory_without_an_entry_is_refused() {
    let error = bundle_application(write_files(&[]).path()).unwrap_err();
    assert!(matches!(&error, BundleError::MissingFile { path, .. } if path.ends_with("app.ts")), "{error}");
}

#[tokio::test]
async fn browser_script_resolves_aliases_inside_an_asynchronous_runtime() {
    let directory = write_files(&[
        ("page.ts", "import { connect } from '@curlew/client'; connect();"),
        ("sdk/index.ts", "export function connect(): void { document.title = 'connected'; }"),
    ]);
    let client = directory.path().join("sdk/index.ts");
    let bundle =
        bundle_browser_script(&directory.path().join("page.ts"), &[("@curlew/client", &client)]).unwrap();
    assert!(bundle.code.contains("document.title = \"connected\""), "{}", bundle.code);
}

#[test]
fn the_dashboard_bundles_without_npm_packages() {
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let client = root.join("sdk/typescript/src/index.ts");
    let entry = root.join("examples/dispatch/dashboard/main.ts");
    let bundle = bundle_browser_script(&entry, &[("@curlew/client", &client)]).unwrap();
    let is_package = |path: &std::path::PathBuf| path.iter().any(|part| part == "node_modules");
    assert!(!bundle.input_files.iter().any(is_package), "{:?}", bundle.input_files);
}

#[test]
fn an_application_gets_the_worker_or_browser_build_of_a_package() {
    let node_build = "import 'node:crypto'; export default 'node';";
    let directory = write_files(&[
        ("app.ts", "import a from 'a'; import b from 'b'; import c from 'c'; console.log(a, b, c);"),
        (
            "node_modules/a/package.json",
            r#"{"exports": {"browser": "./browser.js", "default": "./node.js"}}"#,
        ),
        ("node_modules/a/browser.js", "export default 'browser of a';"),
        ("node_modules/a/node.js", node_build),
        ("node_modules/b/package.json", r#"{"main": "node.js", "browser": {"./node.js": "./browser.js"}}"#),
        ("node_modules/b/browser.js", "export default 'browser of b';"),
        ("node_modules/b/node.js", node_build),
        ("node_modules/c/package.json", r#"{"exports": {"worker": "./worker.js", "browser": "./dom.js"}}"#),
        ("node_modules/c/worker.js", "export default 'worker of c';"),
    ]);
    let code = bundle_application(directory.path()).unwrap().code;
    for text in ["browser of a", "browser of b", "worker of c"] {
        assert!(code.contains(text), "{text} is missing from {code}");
    }
}

const JSON_IMPORTER: (&str, &str) =
    ("app.ts", "import data from './data.json'; export const city = data.city;");

#[test]
fn a_json_module_may_start_with_a_byte_order_mark() {
    let directory = write_files(&[JSON_IMPORTER, ("data.json", "\u{feff}{\"city\": \"Lisbon\"}")]);
    let bundle = bundle_application(directory.path()).unwrap();
    assert!(bundle.code.contains("Lisbon"));
    assert!(bundle.input_files.iter().any(|path| path.ends_with("data.json")), "{:?}", bundle.input_files);
}

#[test]
fn errors_name_invalid_json_as_their_cause() {
    for (package_text, data_text, expected_part) in
        [("{\"name\": \"a\",}", "{}", "package.json"), ("{}", "", "an imported JSON file")]
    {
        let directory =
            write_files(&[JSON_IMPORTER, ("package.json", package_text), ("data.json", data_text)]);
        let message = bundle_application(directory.path()).unwrap_err().to_string();
        assert!(message.contains(expected_part), "{message}");
    }
}
