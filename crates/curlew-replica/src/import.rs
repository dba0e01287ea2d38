//! The built-in mutation that writes imported rows, with the checks of `ctx.db.insert` and `upsert`.

use curlew_protocol::admin::{Binary, IMPORT_PROCEDURE, ImportArguments, RequiredRow};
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
    write_rows(transaction, arguments)
}

/// Runs an import's call on an overlay that is then dropped. Returns the rows of `tables` that it
/// refers to and that are missing, because the import's other calls may add them.
pub(crate) fn check_import(
    version: Version,
    arguments: &Payload,
    tables: &[TableId],
) -> Result<Vec<RequiredRow>, CallError> {
    let (time_ms, mut overlay) = (version.time_ms(), Overlay::new(version));
    let mut transaction = overlay.begin(time_ms);
    write_rows(&mut transaction, arguments)?;
    let convert_target = |MissingTarget { row_index, table, key, description }| {
        if tables.contains(&table) {
            return Ok(RequiredRow { row_index, table, key: Binary(key.into()) });
        }
        Err(attach_row_index(CallError::system(SystemCode::BrokenReference, description), row_index))
    };
    transaction.list_missing_targets().into_iter().map(convert_target).collect()
}

fn attach_row_index(error: CallError, row_index: usize) -> CallError {
    CallError { data: Payload::from_value(&row_index).ok(), ..error }
}

fn write_rows(transaction: &mut Transaction<'_>, arguments: &Payload) -> CallResult {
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
    let mut row_index = 0;
    for (name, rows) in &tables {
        let (table, mut reader) = (find_table(transaction.catalog(), name)?.id, Reader::new(rows));
        while !reader.is_empty() {
            let object = reader.skip_value().map_err(convert_error)?;
            let result =
                if replace { transaction.upsert(table, object) } else { transaction.insert(table, object) };
            result.map_err(|error| attach_row_index(error, row_index))?;
            row_index += 1;
        }
    }
    for (table, key) in &deferred_targets {
        transaction.defer_target(*table, key);
    }
    Ok(Payload::NULL)
}
