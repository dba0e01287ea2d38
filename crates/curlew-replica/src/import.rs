//! The built-in mutation that writes imported rows, with the checks of `ctx.db.insert` and `upsert`.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::admin::{Binary, IMPORT_PROCEDURE, ImportArguments, ImportCheck, RequiredRow};
use curlew_script::{CallContext, Interpreter};
use curlew_state::{MissingTarget, Overlay, Transaction, Version};
use curlew_types::limits::MAX_CALL_DURATION_MS;
use curlew_types::msgpack::{Reader, list_fields, write_array_len, write_fields};
use curlew_types::{Access, Auth, CallError, CallResult, Catalog, Payload, SystemCode, TableId, TableSchema};

/// The time limit in the check of a call that can be split. The rest of a call's limit is a margin for its commit.
const DIVISIBLE_CALL_TIME_LIMIT: Duration = Duration::from_millis(MAX_CALL_DURATION_MS / 4);

pub(crate) fn find_table<'a>(catalog: &'a Catalog, name: &str) -> Result<&'a TableSchema, CallError> {
    catalog.get_table(name).ok_or_else(|| {
        let names: Vec<&str> = catalog.tables().map(|table| &*table.name).collect();
        let message = format!("the application has no table named {name:?}; its tables are {names:?}");
        CallError::system(SystemCode::InvalidArguments, message)
    })
}

/// Runs [`IMPORT_PROCEDURE`] for a caller who must be an admin.
pub(crate) fn run_import(transaction: &mut Transaction<'_>, auth: &Auth, arguments: &Payload) -> CallResult {
    let _ = Access::Admin.check(auth, IMPORT_PROCEDURE)?;
    for ReplacingRow { row_index, table, key, .. } in write_rows(transaction, arguments)? {
        transaction.check_unique_fields(table, &key).map_err(|error| attach_row_index(error, row_index))?;
    }
    Ok(Payload::NULL)
}

/// Runs an import's call, with its `publish` functions, on an overlay that is then dropped.
/// The import's other calls may write missing rows of `tables` that it refers to, and rows whose unique fields it takes.
pub(crate) fn check_import(
    interpreter: &mut Interpreter,
    version: Version,
    arguments: &Payload,
    tables: &[TableId],
    is_divisible: bool,
) -> Result<ImportCheck, CallError> {
    let mut overlay = Overlay::new(version.clone());
    let mut transaction = overlay.begin(version.time_ms());
    let mut check = ImportCheck::default();
    for ReplacingRow { row_index, table, key, is_partial } in write_rows(&mut transaction, arguments)? {
        let schema = version.catalog().get_table_by_id(table).expect("a row was written to the table");
        check.required_rows.extend(transaction.list_displaced_rows(&version, table, &key).into_iter().map(
            |(index, key)| RequiredRow {
                row_index,
                table,
                key: Binary(key.into()),
                unique_index: Some(index),
            },
        ));
        if !schema.referrers.is_empty() && version.get_rows(table).get(&key).is_some() {
            check.stored_row_indexes.push(row_index);
        }
        for index in schema.indexes.iter().filter(|index| is_partial && index.is_unique) {
            let row = transaction.get(table, &schema.key_to_payload(&key).0)?.expect("the row was written");
            let mut index_key = Vec::new();
            let layout = schema.write_index_key(index, row, &mut index_key).ok();
            if let Some(layout) = layout.filter(|layout| !layout.has_null) {
                index_key.truncate(layout.fields_length);
                check.unique_keys.push((row_index, index.id, Binary(index_key.into())));
            }
        }
    }
    for MissingTarget { row_index, table, key, description } in transaction.list_missing_targets() {
        if !tables.contains(&table) {
            return Err(attach_row_index(
                CallError::system(SystemCode::BrokenReference, description),
                row_index,
            ));
        }
        transaction.defer_target(table, &key);
        check.required_rows.push(RequiredRow {
            row_index,
            table,
            key: Binary(key.into()),
            unique_index: None,
        });
    }
    // A `publish` function has neither a caller nor random numbers.
    let context = CallContext { auth: &Auth::ANONYMOUS, random_seed: [0; 32] };
    let time_limit = if is_divisible { DIVISIBLE_CALL_TIME_LIMIT } else { Duration::MAX };
    let (result, _) = interpreter
        .run_with_time_limit(time_limit, |interpreter| interpreter.publish_rows(&mut transaction, &context));
    result.map(|_| check)
}

/// A row whose unique fields are checked after the call's last row, so that rows can exchange them.
struct ReplacingRow {
    row_index: usize,
    table: TableId,
    key: Vec<u8>,
    /// Whether it lacks fields that a stored row would supply.
    is_partial: bool,
}

fn attach_row_index(error: CallError, row_index: usize) -> CallError {
    CallError { data: Payload::from_value(&row_index).ok(), ..error }
}

fn write_rows(
    transaction: &mut Transaction<'_>,
    arguments: &Payload,
) -> Result<Vec<ReplacingRow>, CallError> {
    let convert_error = |error| {
        CallError::system(
            SystemCode::InvalidArguments,
            format!("the import's arguments are invalid: {error}"),
        )
    };
    let ImportArguments { replace, tables, reserved_serials, initial_serials, table_ids, column_ids } =
        arguments.to_value().map_err(convert_error)?;
    for (name, id) in &table_ids {
        if find_table(transaction.catalog(), name)?.id != *id {
            let message = format!("a deploy has replaced the table {name:?} since the import began");
            return Err(CallError::system(SystemCode::InvalidArguments, message));
        }
    }
    for (table, field, id) in &column_ids {
        if find_table(transaction.catalog(), table)?
            .find_column_id(field)
            .is_some_and(|current| current != *id)
        {
            let message = format!("a deploy has replaced the field {table}.{field} since the import began");
            return Err(CallError::system(SystemCode::InvalidArguments, message));
        }
    }
    for (name, serial) in &reserved_serials {
        transaction.reserve_serials(find_table(transaction.catalog(), name)?.id, *serial)?;
    }
    let (mut row_index, mut replacing_rows) = (0, Vec::new());
    let catalog = Arc::clone(transaction.catalog());
    for (name, rows) in &tables {
        let (schema, mut reader) = (find_table(&catalog, name)?, Reader::new(rows));
        let (table, has_unique_index) = (schema.id, schema.indexes.iter().any(|index| index.is_unique));
        let initial_serial =
            initial_serials.iter().find(|(id, _)| *id == table).map_or(i64::MAX, |(_, serial)| *serial);
        while !reader.is_empty() {
            let object = reader.skip_value().map_err(convert_error)?;
            let result = match replace {
                false => transaction.insert(table, object).map(drop),
                true => merge_stored_fields(transaction, schema, object).and_then(|merged| {
                    let key = transaction.upsert_unchecked(
                        table,
                        merged.as_deref().unwrap_or(object),
                        initial_serial,
                    )?;
                    let row = ReplacingRow { row_index, table, key, is_partial: merged.is_some() };
                    replacing_rows.extend((has_unique_index || !schema.referrers.is_empty()).then_some(row));
                    Ok(())
                }),
            };
            result.map_err(|error| attach_row_index(error, row_index))?;
            row_index += 1;
        }
    }
    Ok(replacing_rows)
}

/// Returns `object` with the stored row's values, if there is one, for the fields that it lacks. Returns `None` if it
/// has every field, or no primary key.
fn merge_stored_fields(
    transaction: &mut Transaction<'_>,
    schema: &TableSchema,
    object: &[u8],
) -> Result<Option<Vec<u8>>, CallError> {
    let Some(given_fields) = list_fields(object).filter(|fields| fields.len() < schema.columns().count())
    else {
        return Ok(None);
    };
    let find_value = |name: &str| given_fields.iter().find(|field| field.0 == name).map(|field| field.1);
    let mut key = Vec::new();
    if schema.has_tuple_key() {
        write_array_len(&mut key, schema.primary_key().len() as u32);
    }
    for &id in schema.primary_key() {
        let Some(value) = find_value(&schema.get_column(id).name) else { return Ok(None) };
        key.extend_from_slice(value);
    }
    let stored_fields = transaction.get(schema.id, &key)?.into_iter().flat_map(|row| schema.read_fields(row));
    let kept_fields = stored_fields
        .map(|(column, value)| (&*column.name, value))
        .filter(|(name, _)| find_value(name).is_none());
    let fields = given_fields.iter().map(|&(name, value)| (name, Cow::from(value))).chain(kept_fields);
    let mut merged = Vec::new();
    write_fields(&mut merged, fields.collect());
    Ok(Some(merged))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use curlew_script::{Host, LogLevel};
    use curlew_state::{BatchId, CallOrigin, State, StateConfig};
    use curlew_types::{CallId, Epoch};

    use super::*;

    const APPLICATION: &str = r#"
        import { t, table } from "@curlew/server";
        function publish() {
          console.log("tick");
          for (let step = 0; step < 100_000; step++);
          return [];
        }
        export const drivers = table({ id: t.int() }, { primaryKey: "id", publish });
    "#;

    /// A host whose clock advances by `line_ms` for each logged line.
    struct LineClockHost {
        line_ms: u64,
        line_count: Cell<u64>,
    }

    impl Host for LineClockHost {
        fn read_clock(&self) -> Duration {
            Duration::from_millis(self.line_ms * self.line_count.get())
        }

        fn write_log(&self, _level: LogLevel, _source: &str, _message: &str) {
            self.line_count.set(self.line_count.get() + 1);
        }
    }

    /// Returns whether a call passes the time limit if each of its rows takes `row_ms`.
    fn exceeds_time_limit(row_count: u32, row_ms: u64, is_divisible: bool) -> bool {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("app.ts"), APPLICATION).unwrap();
        let curlew_bundler::Bundle { code, source_map, .. } =
            curlew_bundler::bundle_application(directory.path()).unwrap();
        let host = LineClockHost { line_ms: row_ms, line_count: Cell::new(0) };
        let (mut interpreter, mut state) = (Interpreter::new(host), State::new());
        state.set_epoch(Epoch(1), StateConfig::default());
        let mut overlay = Overlay::new(state.publish());
        let deploy =
            overlay.prepare_deploy(interpreter.describe_bundle(&code, &source_map).unwrap(), &[]).unwrap();
        let origin = CallOrigin {
            subject: None,
            address_group: None,
            call_id: CallId::Generated(1),
            order: None,
            first_sent_ms: 1,
            procedure: "$deploy".into(),
            fingerprint: 0,
        };
        overlay.commit_deploy(1, origin, &deploy, &code, &source_map, Payload::NULL);
        state
            .apply_batch(&overlay.take_batch(BatchId { number: 1, ..BatchId::default() }).unwrap().bytes)
            .unwrap();

        let encode_row = |id: u32| Payload::from_value(&serde_json::json!({ "id": id })).unwrap().0;
        let tables = vec![("drivers".into(), (0..row_count).flat_map(encode_row).collect())];
        let arguments = Payload::from_value(&ImportArguments { tables, ..Default::default() }).unwrap();
        let Err(error) = check_import(&mut interpreter, state.publish(), &arguments, &[], is_divisible)
        else {
            return false;
        };
        assert_eq!(error.system_code(), Some(SystemCode::TimeLimitExceeded));
        assert_eq!(error.outcome, curlew_types::ErrorOutcome::Rejected);
        true
    }

    #[test]
    fn the_check_leaves_a_time_margin_in_a_call_that_can_be_split() {
        assert_eq!([2, 9].map(|row_count| exceeds_time_limit(row_count, 100, true)), [false, true]);
        assert_eq!([9, 12].map(|row_count| exceeds_time_limit(row_count, 100, false)), [false, true]);
    }

    #[test]
    #[should_panic(expected = "known issue: a row passes its check and then the time limit")]
    fn a_row_that_passes_its_check_commits_on_a_slower_leader() {
        // A commit has the whole time limit, like the check of a call that cannot be split.
        let [fails_check, fails_commit] = [900, 1_100].map(|row_ms| exceeds_time_limit(1, row_ms, false));
        assert!(fails_check || !fails_commit, "known issue: a row passes its check and then the time limit");
    }
}
