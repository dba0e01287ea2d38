//! Compiled code: what compiles, that it does what QuickJS does, and what happens when it bails out.

mod applications;
mod bail_outs;
mod generator;

use curlew_script::Comparison;
use curlew_state::{Bundle, Version};

use crate::fixture::Fixture;

/// Returns `NAME: OBSTACLE` for each function of the deployed application that does not compile.
fn list_obstacles(fixture: &mut Fixture) -> Vec<String> {
    let version = fixture.overlay.base();
    let reports = fixture.interpreter.explain_bundle(version.bundle().unwrap(), version.catalog()).unwrap();
    assert!(!reports.is_empty());
    reports.into_iter().filter_map(|report| Some(format!("{}: {}", report.name, report.obstacle?))).collect()
}

/// Deploys the mutation `add`, and returns its version. The compiler is given `wrong_body` under the deployed bundle's hash,
/// which stands for a miscompilation.
fn deploy_miscompiled_handler(fixture: &mut Fixture, wrong_body: &str) -> Version {
    let create_source = |body| {
        format!(
            r#"export const items = table({{ id: t.int() }}, {{ primaryKey: "id" }});
            export const add = mutation({{ handler(ctx) {{ {body} }} }});"#
        )
    };
    let source = create_source("ctx.db.get(items, 7); ctx.db.upsert(items, { id: 1 }); return 1;");
    let [version, wrong_version] = [&source, &create_source(wrong_body)]
        .map(|source| Fixture::from_source(source).overlay.base().clone());
    let wrong_bundle = Bundle {
        hash: version.bundle().unwrap().hash,
        ..Bundle::new(&wrong_version.bundle().unwrap().code, "")
    };
    fixture.interpreter.explain_bundle(&wrong_bundle, version.catalog()).unwrap();
    fixture.deploy_source(&source).unwrap();
    version
}

#[test]
#[should_panic(expected = "known issue: a miscompiled call commits before its recheck")]
fn a_miscompiled_call_gives_the_result_of_quickjs() {
    let mut fixture = Fixture::create_empty();
    deploy_miscompiled_handler(&mut fixture, "return 2;");
    let result = crate::format_result(fixture.call("add", "{}"));
    assert_eq!(result, "1", "known issue: a miscompiled call commits before its recheck");
}

#[test]
fn a_sampled_call_that_differs_turns_compilation_off() {
    for (wrong_body, expected_part) in [
        ("ctx.db.get(items, 7); ctx.db.upsert(items, { id: 1 }); return 2;", "result"),
        ("ctx.db.get(items, 7); ctx.db.upsert(items, { id: 2 }); return 1;", "record"),
        ("ctx.db.get(items, 8); ctx.db.upsert(items, { id: 1 }); return 1;", "read set"),
    ] {
        let (mut fixture, (sender, samples)) = (Fixture::create_empty(), std::sync::mpsc::channel());
        fixture.interpreter.get_compiler().set_sampler(move |call| sender.send(call).unwrap());
        let version = deploy_miscompiled_handler(&mut fixture, wrong_body);
        fixture.call("add", "{}").unwrap();

        let comparison = samples.try_recv().unwrap().recheck(&mut fixture.interpreter, &version);
        assert!(
            matches!(comparison, Comparison::Different { part, .. } if part == expected_part),
            "{comparison:?}"
        );
        assert!(!fixture.interpreter.get_compiler().is_enabled());
        assert!(fixture.interpreter.get_compiler().has_mismatch());
        crate::check_result(fixture.call("add", "{}"), "1", wrong_body);
    }
}

#[test]
fn generated_programs_do_the_same_in_both_engines() {
    const SEED_COUNT: u64 = 20;
    let compare_seed =
        |seed| generator::compare_programs(seed).unwrap_or_else(|difference| panic!("{difference}"));
    let finished_count: usize = (0..SEED_COUNT).map(compare_seed).sum();
    assert!(finished_count > SEED_COUNT as usize * generator::PROGRAMS_PER_SEED * 2 / 3, "{finished_count}");
}
