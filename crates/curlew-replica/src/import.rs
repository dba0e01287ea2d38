//! The built-in mutation that writes imported rows, with the checks of `ctx.db.insert` and `upsert`.

use curlew_protocol::admin::{Binary, IMPORT_PROCEDURE, ImportArguments, RequiredRow};
use curlew_script::{CallContext, Interpreter};
use curlew_state::{MissingTarget, Overlay, Transaction, Version};
use curlew_types::msgpack::Reader;
use curlew_types::{Access, Auth, CallError, CallResult, Catalog, Payload, SystemCode, TableId, TableSchema};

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
    for ReplacingRow { row_index, table, key } in write_rows(transaction, arguments)? {
        transaction.check_unique_fields(table, &key).map_err(|error| attach_row_index(error, row_index))?;
    }
    Ok(Payload::NULL)
}

/// Runs an import's call, with its `publish` functions, on an overlay that is then dropped. Returns the rows that the
/// import's other calls may write: missing rows of `tables` that it refers to, and rows whose unique fields it takes.
pub(crate) fn check_import(
    interpreter: &mut Interpreter,
    version: Version,
    arguments: &Payload,
    tables: &[TableId],
) -> Result<Vec<RequiredRow>, CallError> {
    let (mut overlay, mut required_rows) = (Overlay::new(version.clone()), Vec::new());
    let mut transaction = overlay.begin(version.time_ms());
    for ReplacingRow { row_index, table, key } in write_rows(&mut transaction, arguments)? {
        required_rows.extend(transaction.list_displaced_rows(&version, table, &key).into_iter().map(
            |(index, key)| RequiredRow {
                row_index,
                table,
                key: Binary(key.into()),
                unique_index: Some(index),
            },
        ));
    }
    for MissingTarget { row_index, table, key, description } in transaction.list_missing_targets() {
        if !tables.contains(&table) {
            return Err(attach_row_index(
                CallError::system(SystemCode::BrokenReference, description),
                row_index,
            ));
        }
        transaction.defer_target(table, &key);
        required_rows.push(RequiredRow { row_index, table, key: Binary(key.into()), unique_index: None });
    }
    // A `publish` function has neither a caller nor random numbers.
    interpreter
        .publish_rows(&mut transaction, &CallContext { auth: &Auth::ANONYMOUS, random_seed: [0; 32] })?;
    Ok(required_rows)
}

/// A row whose unique fields are checked after the call's last row, so that rows can exchange them.
struct ReplacingRow {
    row_index: usize,
    table: TableId,
    key: Vec<u8>,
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
    let ImportArguments { replace, tables, deferred_targets, reserved_serials } =
        arguments.to_value().map_err(convert_error)?;
    for (name, serial) in &reserved_serials {
        transaction.reserve_serials(find_table(transaction.catalog(), name)?.id, *serial)?;
    }
    let (mut row_index, mut replacing_rows) = (0, Vec::new());
    for (name, rows) in &tables {
        let (schema, mut reader) = (find_table(transaction.catalog(), name)?, Reader::new(rows));
        let (table, has_unique_index) = (schema.id, schema.indexes.iter().any(|index| index.is_unique));
        while !reader.is_empty() {
            let object = reader.skip_value().map_err(convert_error)?;
            let result = match (replace, has_unique_index) {
                (false, _) => transaction.insert(table, object).map(drop),
                (true, false) => transaction.upsert(table, object).map(drop),
                (true, true) => (transaction.upsert_unchecked(table, object))
                    .map(|key| replacing_rows.push(ReplacingRow { row_index, table, key })),
            };
            result.map_err(|error| attach_row_index(error, row_index))?;
            row_index += 1;
        }
    }
    for (table, key) in &deferred_targets {
        transaction.defer_target(*table, key);
    }
    Ok(replacing_rows)
}
