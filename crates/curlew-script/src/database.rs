//! `ctx.db`, `ctx.emit` and `ctx.tasks`: converts their arguments, calls the transaction and converts the result.
//!
//! Encoding a value can run its getters, which can call `ctx` again. So every function encodes all of its
//! arguments before it borrows the transaction. Decoding runs none of the application's code.

use std::cell::{Cell, RefCell, RefMut};
use std::sync::Arc;

use curlew_compiler::descriptions::write_task;
use curlew_state::{ScanOptions, ScheduleOptions, Transaction};
use curlew_types::{Auth, Catalog, ColumnValues, Environment, Payload, RowInput, TableSchema, msgpack};

use crate::bindings::{Bindings, Declaration, TableBinding};
use crate::convert::{RESULT_NAME, encode_value, read_text};
use crate::decode::decode_value;
use crate::engine::{Arguments, Kind, ResultUse, Scope, Thrown, Value};
use crate::failure::Failure;

/// The buffers that an application keeps between calls, all empty.
#[derive(Default)]
pub(crate) struct Buffers {
    pub(crate) arguments: Vec<u8>,
    pub(crate) result: Vec<u8>,
    columns: ColumnValues,
}

/// A transaction, as the running function may use it.
pub(crate) struct Database<'d, 't> {
    transaction: RefCell<&'d mut Transaction<'t>>,
    catalog: &'d Catalog,
    bindings: &'d Bindings,
    may_write: bool,
    buffer: Cell<Vec<u8>>,
    columns: Cell<ColumnValues>,
    result_buffer: RefCell<Vec<u8>>,
    /// It is set once the handler's last call has encoded its rows into `result_buffer`, in place of returning them.
    returned_rows: Cell<Option<Result<(), Failure>>>,
}

/// Appends `value`, or `omitted` if it is `undefined`. Returns the new length of `output`.
fn encode_optional(
    value: &Value<'_>,
    name: &str,
    omitted: &[u8],
    output: &mut Vec<u8>,
) -> Result<usize, Failure> {
    match value.get_kind() {
        Kind::Undefined => output.extend_from_slice(omitted),
        _ => encode_value(value, name, output)?,
    }
    Ok(output.len())
}

fn create_declaration_error(kind: &str) -> Failure {
    Failure::from_invalid_value(format!("the first argument must be a {kind} that app.ts exports"))
}

impl<'d, 't> Database<'d, 't> {
    pub(crate) fn new(
        transaction: &'d mut Transaction<'t>,
        catalog: &'d Catalog,
        bindings: &'d Bindings,
        may_write: bool,
        buffers: Buffers,
    ) -> Self {
        Self {
            transaction: RefCell::new(transaction),
            catalog,
            bindings,
            may_write,
            buffer: Cell::new(buffers.arguments),
            columns: Cell::new(buffers.columns),
            result_buffer: RefCell::new(buffers.result),
            returned_rows: Cell::new(None),
        }
    }

    pub(crate) fn into_buffers(self) -> Buffers {
        let mut result = self.result_buffer.into_inner();
        result.clear();
        Buffers { arguments: self.buffer.into_inner(), result, columns: self.columns.into_inner() }
    }

    /// Returns the encoded result of a function that has returned `value`.
    pub(crate) fn encode_result(&self, value: &Value<'_>) -> Result<RefMut<'_, Vec<u8>>, Failure> {
        // A getter of `value` may call `ctx`, but never as the handler's last call, which alone uses this buffer.
        let mut output = self.result_buffer.borrow_mut();
        match self.returned_rows.take() {
            Some(outcome) => outcome?,
            None => _ = encode_optional(value, RESULT_NAME, &Payload::NULL.0, &mut output)?,
        }
        Ok(output)
    }

    /// Lends an empty buffer to `run`. A reentrant call gets a new one.
    fn use_buffer<T>(&self, run: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let mut buffer = self.buffer.take();
        let result = run(&mut buffer);
        buffer.clear();
        self.buffer.set(buffer);
        result
    }

    /// Passes the fields of the row or patch `object` to `write`. `name` is the parameter's, for errors.
    fn use_fields<T>(
        &self,
        table: &TableBinding,
        object: &Value<'_>,
        name: &str,
        write: impl FnOnce(RowInput<'_>) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let mut columns = self.columns.take();
        let result =
            table.converter.encode_fields(object, name, &mut columns, &mut Vec::new()).and_then(write);
        columns.clear();
        self.columns.set(columns);
        result
    }

    pub(crate) fn may_write(&self) -> bool {
        self.may_write
    }

    pub(crate) fn mark_private(&self) {
        self.transaction.borrow().mark_private();
    }

    pub(crate) fn mark_random(&self) {
        self.transaction.borrow().mark_random();
    }

    pub(crate) fn read_environment(&self, load: impl FnOnce() -> Arc<Environment>) -> Arc<Environment> {
        self.transaction.borrow().read_environment(load)
    }

    pub(crate) fn get_environment(&self) -> Option<Arc<Environment>> {
        self.transaction.borrow().get_environment()
    }

    pub(crate) fn needs_redaction(&self) -> bool {
        self.transaction.borrow().needs_redaction()
    }

    pub(crate) fn get_time_ms(&self) -> u64 {
        self.transaction.borrow().time_ms()
    }

    /// A mutation's access function has a writable transaction too, so the transaction cannot make this check.
    fn borrow_writable(&self) -> Result<RefMut<'_, &'d mut Transaction<'t>>, Failure> {
        if self.may_write {
            Ok(self.transaction.borrow_mut())
        } else {
            Err(Failure::from_bug("a query or an access function cannot write, emit or change tasks"))
        }
    }

    fn get_table(&self, arguments: Arguments<'_>) -> Result<&TableBinding, Failure> {
        match self.bindings.get_declaration(&arguments.get(0)) {
            Some(Declaration::Table(table)) => Ok(table),
            _ => Err(create_declaration_error("table")),
        }
    }

    fn get_schema(&self, table: &TableBinding) -> &TableSchema {
        self.catalog.get_table_by_id(table.id).expect("bindings are made from this catalog")
    }

    /// Returns the result of a function of `ctx.db`. It creates that only if the application's code can read it.
    #[inline(always)]
    fn create_result<'s>(
        &self,
        scope: Scope<'s>,
        arguments: Arguments<'s>,
        decode: impl FnOnce() -> Result<Value<'s>, Thrown>,
        encode: impl FnOnce(&mut Vec<u8>) -> Result<(), Failure>,
    ) -> Result<Value<'s>, Failure> {
        match arguments.result_use {
            ResultUse::Read => return Ok(decode()?),
            ResultUse::Dropped => {}
            // A failure waits until the handler has returned, which must not be able to catch it.
            ResultUse::Returned => self.returned_rows.set(Some(encode(&mut self.result_buffer.borrow_mut()))),
        }
        Ok(scope.create_undefined())
    }

    fn create_row_result<'s>(
        &self,
        scope: Scope<'s>,
        arguments: Arguments<'s>,
        table: &TableBinding,
        row: &[u8],
    ) -> Result<Value<'s>, Failure> {
        let decode = || table.converter.decode_row(scope, self.get_schema(table), row);
        let encode =
            |output: &mut _| table.converter.encode_row(scope, self.get_schema(table), row, 0, output);
        self.create_result(scope, arguments, decode, encode)
    }

    pub(crate) fn get_row<'s>(
        &self,
        scope: Scope<'s>,
        arguments: Arguments<'s>,
    ) -> Result<Value<'s>, Failure> {
        let table = self.get_table(arguments)?;
        self.use_buffer(|key| {
            encode_value(&arguments.get(1), "key", key)?;
            let mut transaction = self.transaction.borrow_mut();
            let row = transaction.get(table.id, key)?;
            row.map_or(Ok(scope.create_null()), |row| self.create_row_result(scope, arguments, table, row))
        })
    }

    fn read_range<T>(
        &self,
        arguments: Arguments<'_>,
        read: impl FnOnce(&mut Transaction<'t>, &TableBinding, &ScanOptions<'_>) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let table = self.get_table(arguments)?;
        self.use_buffer(|options| {
            encode_optional(&arguments.get(1), "options", &[], options)?;
            read(&mut self.transaction.borrow_mut(), table, &ScanOptions::parse(options)?)
        })
    }

    pub(crate) fn scan_rows<'s>(
        &self,
        scope: Scope<'s>,
        arguments: Arguments<'s>,
    ) -> Result<Value<'s>, Failure> {
        self.read_range(arguments, |transaction, table, options| {
            let (rows, schema) = (transaction.scan(table.id, options)?, self.get_schema(table));
            let decode = || {
                let objects = rows.iter().map(|row| table.converter.decode_row(scope, schema, row));
                scope.create_array(objects.collect::<Result<_, _>>()?)
            };
            self.create_result(scope, arguments, decode, |output| {
                msgpack::write_array_len(output, rows.len() as u32);
                rows.iter().try_for_each(|row| table.converter.encode_row(scope, schema, row, 1, output))
            })
        })
    }

    pub(crate) fn count_rows<'s>(
        &self,
        scope: Scope<'s>,
        arguments: Arguments<'s>,
    ) -> Result<Value<'s>, Failure> {
        self.read_range(arguments, |transaction, table, options| {
            Ok(scope.create_number(transaction.count(table.id, options)? as f64))
        })
    }

    pub(crate) fn put_row<'s>(
        &self,
        scope: Scope<'s>,
        arguments: Arguments<'s>,
        may_replace: bool,
    ) -> Result<Value<'s>, Failure> {
        let table = self.get_table(arguments)?;
        self.use_fields(table, &arguments.get(1), "row", |fields| {
            let mut transaction = self.borrow_writable()?;
            let row = if may_replace {
                transaction.upsert(table.id, fields)
            } else {
                transaction.insert(table.id, fields)
            };
            self.create_row_result(scope, arguments, table, row?)
        })
    }

    pub(crate) fn update_row<'s>(
        &self,
        scope: Scope<'s>,
        arguments: Arguments<'s>,
    ) -> Result<Value<'s>, Failure> {
        let table = self.get_table(arguments)?;
        self.use_buffer(|key| {
            encode_value(&arguments.get(1), "key", key)?;
            self.use_fields(table, &arguments.get(2), "patch", |patch| {
                self.create_row_result(
                    scope,
                    arguments,
                    table,
                    self.borrow_writable()?.update(table.id, key, patch)?,
                )
            })
        })
    }

    pub(crate) fn delete_row(&self, arguments: Arguments<'_>) -> Result<bool, Failure> {
        let table = self.get_table(arguments)?;
        self.use_buffer(|key| {
            encode_value(&arguments.get(1), "key", key)?;
            Ok(self.borrow_writable()?.delete(table.id, key)?)
        })
    }

    pub(crate) fn emit_event(&self, arguments: Arguments<'_>) -> Result<(), Failure> {
        let Some(Declaration::Room(room)) = self.bindings.get_declaration(&arguments.get(0)) else {
            return Err(create_declaration_error("room"));
        };
        self.use_buffer(|buffer| {
            let key_length = encode_optional(&arguments.get(1), "key", &Payload::NULL.0, buffer)?;
            encode_value(&arguments.get(3), "data", buffer)?;
            let (key, data) = buffer.split_at(key_length);
            read_text(&arguments.get(2), "eventName", |name| {
                Ok(self.borrow_writable()?.emit(room, key, name, data)?)
            })
        })
    }

    pub(crate) fn schedule_task(&self, arguments: Arguments<'_>) -> Result<(), Failure> {
        let Some(&Declaration::Task(task)) = self.bindings.get_declaration(&arguments.get(0)) else {
            return Err(create_declaration_error("task"));
        };
        self.use_buffer(|buffer| {
            let arguments_length =
                encode_optional(&arguments.get(1), "args", &Payload::EMPTY_OBJECT.0, buffer)?;
            encode_optional(&arguments.get(2), "options", &[], buffer)?;
            let (task_arguments, options) = buffer.split_at(arguments_length);
            Ok(self.borrow_writable()?.schedule_task(
                task,
                task_arguments,
                &ScheduleOptions::parse(options)?,
            )?)
        })
    }

    pub(crate) fn revoke_subject(&self, arguments: Arguments<'_>, caller: &Auth) -> Result<(), Failure> {
        read_text(&arguments.get(0), "subject", |subject| {
            Ok(self.borrow_writable()?.revoke_subject(subject, caller)?)
        })
    }

    pub(crate) fn cancel_task(&self, arguments: Arguments<'_>) -> Result<bool, Failure> {
        read_text(&arguments.get(0), "key", |key| Ok(self.borrow_writable()?.cancel_task(key)?))
    }

    pub(crate) fn get_task<'s>(
        &self,
        scope: Scope<'s>,
        arguments: Arguments<'s>,
    ) -> Result<Value<'s>, Failure> {
        self.use_buffer(|task| {
            read_text(&arguments.get(0), "key", |key| {
                Ok(write_task(&mut self.transaction.borrow_mut(), key, task)?)
            })?;
            scope.charge_work(task.len())?;
            Ok(decode_value(scope, task)?)
        })
    }
}
