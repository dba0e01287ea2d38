//! Turns a call's changes to the rows of published tables into events.

use std::collections::{BTreeMap, BTreeSet};

use curlew_types::limits::MAX_OUTPUT_BYTES_PER_CALL;
use curlew_types::msgpack::{self, NULL_BYTE, Reader, Token};
use curlew_types::{
    CHANGE_EVENT, CallError, Catalog, DEPLOY_EVENT, Payload, SystemCode, TableSchema, TypeError,
};

use super::{Resource, Transaction, convert_type_error};
use crate::references::get_linked_table;
use crate::rows::read_row;

/// A row whose value differs from the one before the call. A value is an object, or `None` if absent.
struct RowChange<'a> {
    table: &'a TableSchema,
    key: Payload,
    old_value: Option<Payload>,
    new_value: Option<Payload>,
}

/// One value of a changed row, as `publish` gets it.
#[derive(Clone, Copy)]
struct MappedRow<'a> {
    table_name: &'a str,
    value: &'a Payload,
    is_previous: bool,
}

/// The address of each room that a row is in, and the row or view that the room gets.
type Views<'a> = BTreeMap<String, &'a [u8]>;

impl Transaction<'_> {
    /// Returns whether the call has written a table with references or `publish`.
    #[inline]
    pub fn has_tracked_rows(&self) -> bool {
        !self.buffers.tracked_rows.is_empty()
    }

    /// Checks the references of the rows that the call wrote, and emits the changes of published ones.
    ///
    /// `map_rows` runs the tables' `publish` functions. It gets an array of `[table, row, isPrevious]`, and returns
    /// for each an array of `[room, key, view]`, where `view` is null for the row itself. A text in place of that array says why it is invalid.
    /// If it fails, it runs again for parts of that array.
    ///
    /// A deploy can leave a stored row without valid targets. The rooms that have it are then unknown, so its change makes
    /// the table's lists reload, as a deploy does.
    pub fn publish_changes(
        &mut self,
        mut map_rows: impl FnMut(&mut Self, &Payload) -> Result<Payload, CallError>,
    ) -> Result<(), CallError> {
        let catalog = self.catalog.clone();
        let changes = self.take_row_changes(&catalog)?;
        if changes.is_empty() {
            return Ok(());
        }
        let targets = map_changes(&changes, |rows| map_rows(self, &encode_rows(rows)))?;
        let mut targets = Reader::new(&targets.0);
        read_length(&mut targets).map_err(convert_type_error)?;
        let mut reloaded_tables = BTreeSet::new();
        for change in &changes {
            let mut read_views = |value| read_views(&catalog, &mut targets, value);
            let old_views = read_views(&change.old_value).unwrap_or_else(|_| {
                reloaded_tables.insert(&*change.table.name);
                Views::new()
            });
            let new_views = read_views(&change.new_value).map_err(|error| {
                convert_type_error(error.in_field("publish").in_field(&change.table.name))
            })?;
            let mut has_left_room = false;
            for address in old_views.keys().filter(|address| !new_views.contains_key(*address)) {
                self.emit_change(change, address, &[NULL_BYTE])?;
                has_left_room = true;
            }
            // A list of several rooms must learn that a row which left one of them is still in another.
            for (address, view) in new_views
                .iter()
                .filter(|(address, view)| has_left_room || old_views.get(*address) != Some(view))
            {
                self.emit_change(change, address, view)?;
            }
        }
        if !reloaded_tables.is_empty() {
            for address in Catalog::list_deploy_addresses(reloaded_tables) {
                self.buffers.room = address;
                self.buffers.value = vec![NULL_BYTE];
                self.push_event("publish", DEPLOY_EVENT)?;
            }
        }
        Ok(())
    }

    fn take_row_changes<'c>(&mut self, catalog: &'c Catalog) -> Result<Vec<RowChange<'c>>, CallError> {
        let mut rows: Vec<_> = self.take_checked_rows()?.into_iter().collect();
        rows.sort_unstable_by_key(|(_, write)| write.order);
        let mut changes = Vec::new();
        for ((table, key), write) in rows {
            let table = get_linked_table(catalog, table);
            if !table.is_published {
                continue;
            }
            let [old_value, new_value] = [write.old_row.as_deref(), read_row(&self.source, table.id, &key)]
                .map(|row| row.map(|row| table.row_to_payload(row)));
            if old_value != new_value {
                // Names and defaults can make an object far larger than its stored row.
                let size_bytes = old_value.iter().chain(&new_value).map(|value| value.0.len()).sum();
                self.usage.charge(Resource::DerivedBytes, size_bytes)?;
                changes.push(RowChange { table, key: table.key_to_payload(&key), old_value, new_value });
            }
        }
        Ok(changes)
    }

    fn emit_change(&mut self, change: &RowChange<'_>, address: &str, view: &[u8]) -> Result<(), CallError> {
        address.clone_into(&mut self.buffers.room);
        let data = &mut self.buffers.value;
        data.clear();
        msgpack::write_map_len(data, 3);
        ["table", &change.table.name, "key"].into_iter().for_each(|text| msgpack::write_str(data, text));
        data.extend_from_slice(&change.key.0);
        msgpack::write_str(data, "row");
        data.extend_from_slice(view);
        // The event nests the row one level deeper.
        msgpack::validate_value(data)
            .map_err(|error| convert_type_error(TypeError::from(error).in_field(&change.table.name)))?;
        self.push_event(&change.table.name, CHANGE_EVENT)
    }
}

/// Returns the array with the targets of each value of `changes`, and null for a previous value that `map_rows` fails for.
fn map_changes(
    changes: &[RowChange<'_>],
    mut map_rows: impl FnMut(&[MappedRow<'_>]) -> Result<Payload, CallError>,
) -> Result<Payload, CallError> {
    let mut rows = Vec::new();
    for RowChange { table, old_value, new_value, .. } in changes {
        for (value, is_previous) in [(old_value, true), (new_value, false)] {
            rows.extend(value.as_ref().map(|value| MappedRow {
                table_name: &table.name,
                value,
                is_previous,
            }));
        }
    }
    // Any other error depends on the node and its load.
    let is_caused_by_rows = |error: &CallError| {
        !error.is_temporary() && error.system_code() != Some(SystemCode::TimeLimitExceeded)
    };
    match map_rows(&rows) {
        Err(error) if is_caused_by_rows(&error) && rows.iter().any(|row| row.is_previous) => {}
        result => return result,
    }
    let new_targets = map_rows(&Vec::from_iter(rows.iter().copied().filter(|row| !row.is_previous)))?;
    let mut new_targets = Reader::new(&new_targets.0);
    read_length(&mut new_targets).map_err(convert_type_error)?;
    let (mut output, mut previous_bytes) = (Vec::new(), 0);
    msgpack::write_array_len(&mut output, rows.len() as u32);
    for row in rows {
        if !row.is_previous {
            output.extend_from_slice(
                new_targets.skip_value().map_err(|error| convert_type_error(error.into()))?,
            );
            continue;
        }
        // The views that are kept for a comparison have a limit of their own.
        match (previous_bytes <= MAX_OUTPUT_BYTES_PER_CALL).then(|| map_rows(&[row])) {
            Some(Ok(targets)) => {
                previous_bytes += targets.0.len();
                let mut targets = Reader::new(&targets.0);
                read_length(&mut targets).map_err(convert_type_error)?;
                output.extend_from_slice(
                    targets.skip_value().map_err(|error| convert_type_error(error.into()))?,
                );
            }
            Some(Err(error)) if !is_caused_by_rows(&error) => return Err(error),
            Some(Err(_)) | None => msgpack::write_null(&mut output),
        }
    }
    Ok(Payload(output.into()))
}

fn encode_rows(rows: &[MappedRow<'_>]) -> Payload {
    let mut output = Vec::new();
    msgpack::write_array_len(&mut output, rows.len() as u32);
    for MappedRow { table_name, value, is_previous } in rows {
        msgpack::write_array_len(&mut output, 3);
        msgpack::write_str(&mut output, table_name);
        output.extend_from_slice(&value.0);
        msgpack::write_bool(&mut output, *is_previous);
    }
    Payload(output.into())
}

fn read_length(reader: &mut Reader<'_>) -> Result<u32, TypeError> {
    match reader.read_token()? {
        Token::Array(length) => Ok(length),
        Token::Str(reason) => Err(TypeError::new("valid targets", format!("an invalid value ({reason})"))),
        _ => Err(TypeError::new("an array", "another value")),
    }
}

/// Reads the targets of `value`, which has none if it is absent. The first target in a room counts.
/// `targets` passes them even if they are invalid.
fn read_views<'a>(
    catalog: &Catalog,
    targets: &mut Reader<'a>,
    value: &'a Option<Payload>,
) -> Result<Views<'a>, TypeError> {
    let mut views = Views::new();
    let Some(value) = value else { return Ok(views) };
    let targets = &mut Reader::new(targets.skip_value()?);
    for _ in 0..read_length(targets)? {
        read_length(targets)?;
        let room = catalog.get_room(targets.read_key()?);
        let room = room.ok_or_else(|| TypeError::new("a room that app.ts exports", "another value"))?;
        let mut address = String::new();
        room.write_address(targets.skip_value()?, &mut address).map_err(|error| error.in_field("key"))?;
        let view = targets.skip_value()?;
        views.entry(address).or_insert(if view == [NULL_BYTE] { &value.0 } else { view });
    }
    Ok(views)
}
