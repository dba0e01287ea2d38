//! The host's functions, from which the prelude builds `ctx`, `console`, `crypto` and `Math.random`.

use curlew_state::{ScanOptions, ScheduleOptions};
use curlew_types::limits::{MAX_ERROR_MESSAGE_BYTES, MAX_LOG_LINES_PER_CALL};
use curlew_types::{Auth, Payload, find_time_zone};
use rand::Rng;
use rand_chacha::ChaCha20Rng;

use super::Table;
use crate::exit::{OrBailOut, Result, require};
use crate::heap::Class;
use crate::host::decode::Decoder;
use crate::host::encode::encode_value;
use crate::host::rows::{RowWrite, TableBinding, write_row};
use crate::host::{Role, create_generator, descriptions};
use crate::value::Value;
use crate::vm::{Call, Vm, WORK_PER_CLOCK_CHECK};

/// What an operation of the transaction, or a row that it reads, counts as against the budget.
const WORK_PER_OPERATION: usize = 128;

pub(super) const TABLE: Table = &[
    ("natives.get", |vm, call| {
        let table = get_table(vm, call, false)?;
        use_encoded(vm, [(vm.get_argument(call, 1), None)], |vm, [key]| {
            let row = vm.host.transaction.get(table.schema.id, key).or_bail_out()?;
            row.map_or(Ok(Value::NULL), |row| vm.host.buffers.rows.create_row(vm.heap, table, row))
        })
    }),
    ("natives.scan", |vm, call| {
        read_range(vm, call, |vm, table, options| {
            let rows = vm.host.transaction.scan(table.schema.id, options).or_bail_out()?;
            let items = vm.heap.allocate_items(rows.len())?;
            for (slot, row) in (items.start..).zip(rows.iter()) {
                let object = vm.host.buffers.rows.create_row(vm.heap, table, row)?;
                vm.heap.set_slot(slot, object);
            }
            vm.heap.charge_work(WORK_PER_OPERATION * rows.len())?;
            vm.heap.create_instance(Class::Array(items), vm.shapes.array, &[])
        })
    }),
    ("natives.count", |vm, call| {
        read_range(vm, call, |vm, table, options| {
            let count = vm.host.transaction.count(table.schema.id, options).or_bail_out()?;
            vm.charge_work(4 * WORK_PER_OPERATION).map(|()| (count as f64).into())
        })
    }),
    ("natives.insert", |vm, call| {
        get_table(vm, call, true)
            .and_then(|table| write_row(vm, table, RowWrite::Insert, vm.get_argument(call, 1)))
    }),
    ("natives.upsert", |vm, call| {
        get_table(vm, call, true)
            .and_then(|table| write_row(vm, table, RowWrite::Upsert, vm.get_argument(call, 1)))
    }),
    ("natives.update", |vm, call| {
        let (table, [_, key, patch]) = (get_table(vm, call, true)?, vm.get_arguments(call));
        use_encoded(vm, [(key, None)], |vm, [key]| write_row(vm, table, RowWrite::Update(key), patch))
    }),
    ("natives.delete", |vm, call| {
        let table = get_table(vm, call, true)?;
        use_encoded(vm, [(vm.get_argument(call, 1), None)], |vm, [key]| {
            Ok(vm.host.transaction.delete(table.schema.id, key).or_bail_out()?.into())
        })
    }),
    ("natives.emit", |vm, call| {
        let [room, key, name, data] = start_operation(vm, call, true)?;
        use_encoded(vm, [(key, Some(&Payload::NULL.0)), (data, None)], |vm, [key, data]| {
            let (room, name) =
                (vm.host.bindings.get_room(room)?, vm.heap.strings.get_str(name.require_text()?));
            vm.host.transaction.emit(room, key, name, data).or_bail_out().map(|()| Value::UNDEFINED)
        })
    }),
    ("natives.scheduleTask", |vm, call| {
        let [task, arguments, options] = start_operation(vm, call, true)?;
        use_encoded(
            vm,
            [(arguments, Some(&Payload::EMPTY_OBJECT.0)), (options, Some(&[]))],
            |vm, [arguments, options]| {
                let (task, options) =
                    (vm.host.bindings.get_task(task)?, ScheduleOptions::parse(options).or_bail_out()?);
                // The search for a cron expression's first occurrence can take a millisecond.
                vm.charge_work(options.cron.map_or(0, |_| WORK_PER_CLOCK_CHECK))?;
                vm.host
                    .transaction
                    .schedule_task(task, arguments, &options)
                    .or_bail_out()
                    .map(|()| Value::UNDEFINED)
            },
        )
    }),
    ("natives.cancelTask", |vm, call| {
        let [key] = start_operation(vm, call, true)?;
        Ok(vm
            .host
            .transaction
            .cancel_task(vm.heap.strings.get_str(key.require_text()?))
            .or_bail_out()?
            .into())
    }),
    ("natives.getTask", |vm, call| {
        let [key] = start_operation(vm, call, false)?;
        decode_description(vm, |vm, output| {
            descriptions::write_task(
                vm.host.transaction,
                vm.heap.strings.get_str(key.require_text()?),
                output,
            )
            .or_bail_out()
        })
    }),
    ("natives.revoke", |vm, call| {
        let ([subject], caller) = (start_operation(vm, call, true)?, get_auth(vm)?);
        let subject = vm.heap.strings.get_str(subject.require_text()?);
        vm.host.transaction.revoke_subject(subject, caller).or_bail_out().map(|()| Value::UNDEFINED)
    }),
    ("natives.getNow", |vm, _| require_context(vm).map(|()| (vm.host.transaction.time_ms() as f64).into())),
    ("natives.getSubject", |vm, _| {
        get_auth(vm)?.subject.as_deref().map_or(Ok(Value::NULL), |subject| vm.create_string(subject))
    }),
    ("natives.getRoles", |vm, _| {
        let roles = vm.create_array(&[])?;
        for role in get_auth(vm)?.roles.iter() {
            vm.create_string(role.as_bytes()).and_then(|role| vm.heap.push_item(roles, role))?;
        }
        Ok(roles)
    }),
    ("natives.getClaims", |vm, _| {
        get_auth(vm).and_then(|auth| Decoder::Untyped.decode_value(vm.heap, vm.shapes, &auth.claims.0))
    }),
    ("natives.getTaskInfo", |vm, _| {
        require_context(vm)?;
        let Some(task) = vm.host.invocation.task else { return Ok(Value::UNDEFINED) };
        decode_description(vm, |_, output| {
            descriptions::write_attempt(task, output);
            Ok(())
        })
    }),
    ("natives.toLocalTime", |vm, call| {
        let [time_ms, zone_name] = vm.get_arguments(call);
        let timestamp = descriptions::convert_to_timestamp(time_ms.require_number()?).or_bail_out()?;
        let time_zone = find_time_zone(vm.heap.strings.get_str(zone_name.require_text()?)).or_bail_out()?;
        decode_description(vm, |_, output| {
            descriptions::write_local_time(timestamp, time_zone, output);
            Ok(())
        })
    }),
    ("natives.getRandomNumber", |vm, _| Ok(get_generator(vm)?.random::<f64>().into())),
    ("natives.getRandomUuid", |vm, _| {
        let uuid = uuid::Builder::from_random_bytes(get_generator(vm)?.random()).into_uuid();
        vm.create_string(uuid.hyphenated().encode_lower(&mut uuid::Uuid::encode_buffer()))
    }),
    ("natives.writeLog", |vm, call| {
        let [method, message] =
            vm.get_arguments(call).map(|text| Ok(vm.heap.strings.get_str(text.require_text()?)));
        vm.host.log_line_count += 1;
        require(
            vm.host.log_line_count <= MAX_LOG_LINES_PER_CALL && message?.len() <= MAX_ERROR_MESSAGE_BYTES,
        )?;
        (vm.host.invocation.write_log)(method?, message?);
        // Writing a line can take any time.
        require(!(vm.host.invocation.is_overdue)()).map(|()| Value::UNDEFINED)
    }),
];

fn require_context(vm: &Vm) -> Result<()> {
    require(vm.host.invocation.role != Role::Publish)
}

/// Checks that the entry point may use the transaction, and returns the arguments.
#[inline(always)]
fn start_operation<const COUNT: usize>(vm: &mut Vm, call: &Call, is_write: bool) -> Result<[Value; COUNT]> {
    if is_write { require(vm.host.invocation.role.may_write()) } else { require_context(vm) }?;
    vm.charge_work(WORK_PER_OPERATION).map(|()| vm.get_arguments(call))
}

fn get_table<'a>(vm: &mut Vm<'a, '_>, call: &Call, is_write: bool) -> Result<&'a TableBinding> {
    let [table] = start_operation(vm, call, is_write)?;
    vm.host.bindings.get_table(table)
}

fn get_auth<'a>(vm: &Vm<'a, '_>) -> Result<&'a Auth> {
    require_context(vm)?;
    vm.host.transaction.mark_private();
    Ok(vm.host.invocation.auth)
}

fn get_generator<'v>(vm: &'v mut Vm) -> Result<&'v mut ChaCha20Rng> {
    require_context(vm)?;
    vm.host.transaction.mark_random();
    let invocation = vm.host.invocation;
    Ok(vm
        .host
        .buffers
        .generator
        .get_or_insert_with(|| create_generator(*invocation.random_seed, invocation.role.may_write())))
}

/// Passes the encodings of `values` to `run`. Each value may come with the encoding that stands for undefined.
#[inline(always)]
fn use_encoded<const COUNT: usize>(
    vm: &mut Vm,
    values: [(Value, Option<&[u8]>); COUNT],
    run: impl FnOnce(&mut Vm, [&[u8]; COUNT]) -> Result,
) -> Result {
    let (mut output, mut ranges) = (std::mem::take(&mut vm.host.buffers.output), [const { 0..0 }; COUNT]);
    output.clear();
    for ((value, omitted), range) in values.into_iter().zip(&mut ranges) {
        range.start = output.len();
        match omitted {
            Some(omitted) if value.is_undefined() => output.extend_from_slice(omitted),
            _ => encode_value(vm, value, 0, &mut output)?,
        }
        range.end = output.len();
    }
    let result = run(vm, ranges.map(|range| &output[range]));
    vm.host.buffers.output = output;
    result
}

fn read_range(
    vm: &mut Vm,
    call: &Call,
    read: fn(&mut Vm, &TableBinding, &ScanOptions<'_>) -> Result,
) -> Result {
    let table = get_table(vm, call, false)?;
    use_encoded(vm, [(vm.get_argument(call, 1), Some(&[]))], |vm, [options]| {
        read(vm, table, &ScanOptions::parse(options).or_bail_out()?)
    })
}

/// Returns the value whose MessagePack `write` appends.
fn decode_description(vm: &mut Vm, write: impl FnOnce(&mut Vm, &mut Vec<u8>) -> Result<()>) -> Result {
    let mut output = std::mem::take(&mut vm.host.buffers.output);
    output.clear();
    write(vm, &mut output)?;
    vm.charge_work(WORK_PER_OPERATION + output.len())?;
    let result = Decoder::Untyped.decode_value(vm.heap, vm.shapes, &output);
    vm.host.buffers.output = output;
    result
}
