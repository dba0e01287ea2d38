//! Bundles of earlier releases. At first, `crypto.randomUUID` was the only global of the web platform.

use crate::fixture::Fixture;
use crate::{check_result, format_result};

const COMPARE: &str =
    "typeof Intl === 'undefined' ? (a, b) => (a < b ? -1 : 1) : new Intl.Collator().compare";

/// Stores an application with `top_level`, whose query `read` returns `expression`.
fn store_application(top_level: &str, expression: &str) -> Fixture {
    let create_bundle = |top_level: &str| {
        let directory = tempfile::tempdir().unwrap();
        let source = format!(
            "import {{ query }} from '@curlew/server'; {top_level}
            export const read = query({{ handler: () => {expression} }});"
        );
        std::fs::write(directory.path().join("app.ts"), source).unwrap();
        curlew_bundler::bundle_application(directory.path()).unwrap()
    };
    let (mut fixture, described, stored) =
        (Fixture::create_empty(), create_bundle(""), create_bundle(top_level));
    let manifest = fixture.interpreter.describe_bundle(&described.code, &described.source_map).unwrap();
    fixture.store_bundle(manifest, &stored.code, &stored.source_map).unwrap();
    fixture
}

#[test]
fn a_top_level_that_detects_a_newer_global_still_loads() {
    let compare = format!("const compare = {COMPARE};");
    for (top_level, expression, expected) in [
        (&*compare, "[['b', 'a'].sort(compare), crypto.randomUUID().length]", r#"[["a","b"],36]"#),
        ("const seed = crypto.getRandomValues?.(new Uint8Array(1))[0] ?? 7;", "seed", "7"),
        (
            "crypto.getRandomValues ??= (list) => list.fill(3); const [seed] = crypto.getRandomValues(new Uint8Array(1));",
            "seed",
            "3",
        ),
        ("let hasClock = true; try { Date.now(); } catch { hasClock = false; }", "hasClock", "false"),
        ("", "[typeof Intl, typeof URL]", r#"["object","function"]"#),
    ] {
        check_result(store_application(top_level, expression).call("read", "{}"), expected, top_level);
    }
}

#[test]
fn only_a_new_deploy_is_refused_for_an_unhandled_rejection() {
    let top_level = "Promise.reject(new Error('broken'));";
    check_result(store_application(top_level, "1").call("read", "{}"), "1", top_level);

    let (directory, mut fixture) = (tempfile::tempdir().unwrap(), Fixture::create_empty());
    std::fs::write(directory.path().join("app.ts"), format!("export {{}}; {top_level}")).unwrap();
    let bundle = curlew_bundler::bundle_application(directory.path()).unwrap();
    fixture.interpreter.describe_bundle(&bundle.code, &bundle.source_map).unwrap_err();
    let earlier_code = bundle.code.replace("refusesUnhandledRejections: true,", "");
    fixture.interpreter.describe_bundle(&earlier_code, &bundle.source_map).unwrap();

    fixture
        .deploy_source("const late = Promise.reject(1); (async () => { await 1; late.catch(() => {}); })();")
        .unwrap();
}

#[test]
fn a_new_deploy_gets_only_the_current_globals() {
    let error =
        Fixture::create_empty().deploy_source(&format!("globalThis.compare = {COMPARE};")).unwrap_err();
    assert_eq!(&*error.code, "invalid_deploy");
}

#[test]
#[should_panic(expected = "known issue: a handler of a stored bundle detects Intl")]
fn a_handler_that_detects_a_newer_global_still_runs() {
    let result = store_application("", &format!("['b', 'a'].sort({COMPARE})")).call("read", "{}");
    assert_eq!(
        format_result(result),
        r#"["a","b"]"#,
        "known issue: a handler of a stored bundle detects Intl"
    );
}

#[test]
fn an_earlier_bundle_can_delete_a_stored_row_for_which_publish_throws() {
    let directory = tempfile::tempdir().unwrap();
    let source = "import { mutation, t, table } from '@curlew/server';
        export const jobs = table({ id: t.int() }, { primaryKey: 'id', publish: PUBLISH });
        export const insert = mutation({ handler: (ctx) => void ctx.db.insert(jobs, { id: 1 }) });
        export const remove = mutation({ handler: (ctx) => ctx.db.delete(jobs, 1) });";
    let mut fixture = Fixture::create_empty();
    for (publish, name) in [("() => null", "insert"), ("() => { throw new Error('no zone'); }", "remove")] {
        std::fs::write(directory.path().join("app.ts"), source.replace("PUBLISH", publish)).unwrap();
        let bundle = curlew_bundler::bundle_application(directory.path()).unwrap();
        // The `mapRows` of release 0.2.0 passes on every exception.
        let code = bundle.code.replace("if (isPrevious) return null;", "");
        assert_ne!(code, bundle.code);
        let manifest = fixture.interpreter.describe_bundle(&code, &bundle.source_map).unwrap();
        fixture.store_bundle(manifest, &code, &bundle.source_map).unwrap();
        fixture.call(name, "{}").unwrap();
    }
}
