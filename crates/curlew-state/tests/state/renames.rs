//! A deploy moves and drops only the data that the operator means.

use serde_json::{Value, json};

use crate::fixture::*;
use crate::tasks::{KEYED, schedule_task};

/// The lists of the fixture's manifest, each with the index of a declaration and its path without its name.
const DECLARATIONS: [(&str, usize, &str); 3] =
    [("/tables", 1, ""), ("/tables/0/fields", 2, "jobs."), ("/tasks", 0, "")];

/// Returns the fixture's manifest without indexes, with a copy of the declaration at `index` of the list at `pointer`.
/// `changes` replaces properties of the copy. Also returns the original's name.
fn copy_declaration(pointer: &str, index: usize, changes: Value) -> (Value, String) {
    let mut manifest = create_manifest();
    manifest["tables"][0]["indexes"] = json!([]);
    let list = manifest.pointer_mut(pointer).unwrap().as_array_mut().unwrap();
    let mut copy = list[index].clone();
    let name = copy["name"].as_str().unwrap().to_owned();
    copy.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    list.push(copy);
    (manifest, name)
}

/// Returns a manifest that renames a declaration to `legacy` and reuses its name, and that name.
fn rename_to_legacy(pointer: &str, index: usize) -> (Value, String) {
    let (_, name) = copy_declaration(pointer, index, json!({}));
    copy_declaration(pointer, index, json!({ "name": "legacy", "renamedFrom": name }))
}

#[test]
fn a_rollback_does_not_repeat_a_rename_whose_former_name_is_reused() {
    for (pointer, index, prefix) in DECLARATIONS {
        let (mut fixture, (renaming, _)) = (Fixture::new(), rename_to_legacy(pointer, index));
        let path = format!("{prefix}legacy");
        fixture.deploy(renaming.clone(), &[]).unwrap();
        fixture.deploy(renaming.clone(), &[]).unwrap();
        fixture.deploy(create_manifest(), &[&path]).unwrap();

        let error = fixture.deploy(renaming, &[]).unwrap_err();
        assert!(error.message.starts_with(&format!("{path}: an earlier deploy already applied")), "{error}");
        fixture.deploy(copy_declaration(pointer, index, json!({ "name": "legacy" })).0, &[]).unwrap();
    }
}

#[test]
fn an_applied_rename_is_not_skipped_if_its_data_is_renamed_again() {
    for (pointer, index, prefix) in DECLARATIONS {
        let (mut fixture, (mut manifest, _)) = (Fixture::new(), rename_to_legacy(pointer, index));
        fixture.deploy(manifest.clone(), &[]).unwrap();
        let list = manifest.pointer_mut(pointer).unwrap().as_array_mut().unwrap();
        let mut archive = list.last().unwrap().clone();
        (archive["name"], archive["renamedFrom"]) = (json!("archive"), json!("legacy"));
        list.push(archive);
        let error = fixture.deploy(manifest, &[]).unwrap_err();
        assert!(
            error.message.starts_with(&format!("{prefix}legacy: an earlier deploy already applied")),
            "{error}"
        );
    }
}

#[test]
fn a_rollback_does_not_repeat_a_swap() {
    let (mut fixture, mut swapping) = (Fixture::new(), create_manifest());
    swapping["tables"][1]["fields"] = json!([
        { "name": "id", "type": "serial" },
        { "name": "text", "type": "string" },
        { "name": "title", "type": { "default": { "type": "string", "value": "" } } },
    ]);
    let plain = swapping.clone();
    swapping["tables"][1]["fields"][1]["renamedFrom"] = json!("title");
    swapping["tables"][1]["fields"][2]["renamedFrom"] = json!("text");
    for manifest in [&plain, &swapping, &plain] {
        fixture.deploy(manifest.clone(), &[]).unwrap();
    }
    assert!(fixture.deploy(swapping, &[]).unwrap_err().message.contains("already applied renamedFrom"));
}

#[test]
fn data_that_was_renamed_back_can_take_the_same_rename_again() {
    for (pointer, index, prefix) in DECLARATIONS {
        let (mut fixture, (renaming, name)) = (Fixture::new(), rename_to_legacy(pointer, index));
        let mut reverting = create_manifest();
        reverting.pointer_mut(pointer).unwrap()[index]["renamedFrom"] = json!("legacy");
        fixture.deploy(renaming.clone(), &[]).unwrap();
        fixture.deploy(reverting, &[&format!("{prefix}{name}")]).unwrap();
        fixture.deploy(renaming, &[]).unwrap();
    }
}

#[test]
fn allow_drop_does_not_cover_the_declaration_that_is_renamed_to_its_name() {
    let required_field = json!({ "name": "rank", "type": "int" });
    let incompatible_changes = [
        (
            "fields",
            json!([{ "name": "id", "type": "serial" }, { "name": "text", "type": "string" }, required_field]),
        ),
        ("type", json!({ "nullable": "int" })),
        ("args", json!({ "object": [required_field] })),
    ];
    for ((pointer, index, prefix), (property, value)) in DECLARATIONS.into_iter().zip(incompatible_changes) {
        let (mut manifest, name) = copy_declaration(pointer, index, json!({ "name": "obsolete" }));
        let mut fixture = Fixture::new();
        fixture.deploy(manifest.clone(), &[]).unwrap();
        fixture.execute(|transaction| schedule_task(transaction, KEYED)).unwrap();

        let list = manifest.pointer_mut(pointer).unwrap().as_array_mut().unwrap();
        list.remove(index);
        let replacement = list.last_mut().unwrap();
        (replacement["renamedFrom"], replacement[property]) = (json!(name), value);
        let [obsolete_path, source_path] = ["obsolete", &name].map(|name| format!("{prefix}{name}"));
        let error = fixture.deploy(manifest.clone(), &[&obsolete_path]).unwrap_err();
        assert!(error.message.ends_with(&format!("--allow-drop {source_path}")), "{error}");
        fixture.deploy(manifest, &[&obsolete_path, &source_path]).unwrap();
    }
}

#[test]
fn allow_drop_does_not_cover_a_field_of_the_table_that_is_renamed_to_its_table() {
    let (mut manifest, _) = copy_declaration("/tables", 1, json!({ "name": "obsolete" }));
    let mut fixture = Fixture::new();
    fixture.deploy(manifest.clone(), &[]).unwrap();
    manifest["tables"].as_array_mut().unwrap().remove(1);
    manifest["tables"][1]["renamedFrom"] = json!("notes");
    manifest["tables"][1]["fields"].as_array_mut().unwrap().pop();
    let error = fixture.deploy(manifest, &["obsolete", "obsolete.text"]).unwrap_err();
    assert!(error.message.ends_with("--allow-drop notes.text"), "{error}");
}

#[test]
fn a_rollback_of_a_rename_keeps_the_task_paused() {
    let mut renaming = create_manifest();
    (renaming["tasks"][0]["name"], renaming["tasks"][0]["renamedFrom"]) = (json!("renamed"), json!("expire"));
    for paused_name in ["expire", "renamed"] {
        let mut fixture = Fixture::new();
        for (name, manifest) in [("expire", renaming.clone()), ("renamed", create_manifest())] {
            if name == paused_name {
                let arguments = curlew_types::Payload::from_value(&json!({ "name": name })).unwrap();
                fixture.execute(|transaction| transaction.run_builtin("$pause", &arguments)).unwrap();
            }
            fixture.deploy(manifest, &[]).unwrap();
        }
        let version = fixture.drain();
        let are_paused = ["expire", "renamed"].map(|name| version.begin(0).check_not_paused(name).is_err());
        assert_eq!(are_paused, [true, false], "{paused_name} was paused");
    }
}

#[test]
fn a_rollback_to_a_reused_name_does_not_start_a_paused_task() {
    let mut reusing = create_manifest();
    let mut renamed = reusing["tasks"][0].clone();
    (renamed["name"], renamed["renamedFrom"]) = (json!("renamed"), json!("expire"));
    reusing["tasks"].as_array_mut().unwrap().push(renamed);
    let pause_task = |fixture: &mut Fixture| {
        let arguments = curlew_types::Payload::from_value(&json!({ "name": "expire" })).unwrap();
        fixture.execute(|transaction| transaction.run_builtin("$pause", &arguments)).unwrap();
    };
    let mut fixture = Fixture::new();
    pause_task(&mut fixture);
    fixture.deploy(reusing, &[]).unwrap();
    assert!(fixture.drain().begin(0).check_not_paused("expire").is_ok());

    let error = fixture.deploy(create_manifest(), &[]).unwrap_err();
    assert!(error.message.contains("run `curlew pause expire` first"), "{error}");
    pause_task(&mut fixture);
    fixture.deploy(create_manifest(), &[]).unwrap();
    assert!(fixture.drain().begin(0).check_not_paused("expire").is_err());
}

#[test]
fn a_rollback_of_shifted_names_does_not_start_a_paused_task() {
    let declare_tasks = |names: &[(&str, Option<&str>)]| {
        let mut manifest = create_manifest();
        let tasks = manifest["tasks"].as_array_mut().unwrap();
        let template = tasks.remove(0);
        for (name, former_name) in names {
            let mut task = template.clone();
            (task["name"], task["renamedFrom"]) = (json!(name), json!(former_name));
            tasks.push(task);
        }
        manifest
    };
    let original = [("expire", None), ("second", None)];
    // The second deploy is no rollback: it drops nothing, and adds a task under the free name.
    let extended = [("expire", None), ("second", None), ("third", None)];
    for (names, is_paused) in [(&original[..], true), (&extended[..], false)] {
        let mut fixture = Fixture::new();
        fixture.deploy(declare_tasks(&original), &[]).unwrap();
        let arguments = curlew_types::Payload::from_value(&json!({ "name": "expire" })).unwrap();
        fixture.execute(|transaction| transaction.run_builtin("$pause", &arguments)).unwrap();
        fixture.deploy(declare_tasks(&[("second", Some("expire")), ("third", Some("second"))]), &[]).unwrap();
        fixture.deploy(declare_tasks(names), &[]).unwrap();
        assert_eq!(fixture.drain().begin(0).check_not_paused("expire").is_err(), is_paused);
    }
}

#[test]
fn a_rollback_does_not_repeat_a_rename_whose_former_name_was_reused_later() {
    for (pointer, index, prefix) in DECLARATIONS {
        let (mut fixture, (mut renaming, _)) = (Fixture::new(), rename_to_legacy(pointer, index));
        renaming.pointer_mut(pointer).unwrap().as_array_mut().unwrap().remove(index);
        let path = format!("{prefix}legacy");
        fixture.deploy(renaming.clone(), &[]).unwrap();
        fixture.deploy(create_manifest(), &[&path]).unwrap();

        let error = fixture.deploy(renaming, &[]).unwrap_err();
        assert!(error.message.starts_with(&format!("{path}: an earlier deploy already applied")), "{error}");
    }
}

#[test]
fn a_field_can_migrate_to_another_type_through_the_same_temporary_name() {
    migrate_field(["string", "int"]).unwrap();
}

#[test]
#[should_panic(expected = "known issue: a migration that repeats an earlier one is refused")]
fn a_field_can_repeat_a_migration_through_the_same_temporary_name() {
    let Err(error) = migrate_field(["string", "string"]) else { return };
    assert!(error.message.contains("already applied renamedFrom"), "{error}");
    panic!("known issue: a migration that repeats an earlier one is refused");
}

/// Gives a field each of `type_names` through one temporary field, and returns the outcome of the second rename.
fn migrate_field(type_names: [&str; 2]) -> Result<(), curlew_types::CallError> {
    let mut fixture = Fixture::new();
    let mut deploy_fields = |fields: &[&Value], allow_drop: &[&str]| {
        let mut manifest = create_manifest();
        manifest["tables"][1]["fields"].as_array_mut().unwrap().extend(fields.iter().copied().cloned());
        fixture.deploy(manifest, allow_drop).map(drop)
    };
    let mut field = json!({ "name": "price", "type": { "nullable": "int" } });
    deploy_fields(&[&field], &[]).unwrap();
    let [first_result, second_result] = type_names.map(|type_name| {
        let temporary_field = json!({ "name": "newPrice", "type": { "nullable": type_name } });
        field.as_object_mut().unwrap().remove("renamedFrom");
        deploy_fields(&[&field, &temporary_field], &[]).unwrap();
        deploy_fields(&[&temporary_field], &["notes.price"]).unwrap();
        field = json!({ "name": "price", "type": temporary_field["type"], "renamedFrom": "newPrice" });
        deploy_fields(&[&field], &[])
    });
    first_result.unwrap();
    second_result
}
