//! The built-in mutation that writes imported rows, with the checks of `ctx.db.insert` and `upsert`.

use curlew_protocol::admin::{IMPORT_PROCEDURE, ImportArguments};
use curlew_state::Transaction;
use curlew_types::msgpack::Reader;
use curlew_types::{Access, Auth, CallError, CallResult, Catalog, Payload, SystemCode, TableSchema};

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

pub(crate) fn write_rows(transaction: &mut Transaction<'_>, arguments: &Payload) -> CallResult {
    let convert_error = |error| {
        CallError::system(
            SystemCode::InvalidArguments,
            format!("the import's arguments are invalid: {error}"),
        )
    };
    let ImportArguments { table, replace, rows } = arguments.to_value().map_err(convert_error)?;
    let table = find_table(transaction.catalog(), &table)?.id;
    let (mut reader, mut row_index) = (Reader::new(&rows), 0u32);
    while !reader.is_empty() {
        let object = reader.skip_value().map_err(convert_error)?;
        let result =
            if replace { transaction.upsert(table, object) } else { transaction.insert(table, object) };
        result.map_err(|error| CallError { data: Payload::from_value(&row_index).ok(), ..error })?;
        row_index += 1;
    }
    Ok(Payload::NULL)
}
