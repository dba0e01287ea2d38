//! A table's name keeps its serial key when a deploy drops the table, because tasks and outside systems still hold its keys.

use std::collections::BTreeMap;

use curlew_types::msgpack::MAX_SAFE_INTEGER;
use curlew_types::{Catalog, TableId};
use xxhash_rust::xxh3::xxh3_64;

use super::catalog_history::list_former_names;
use crate::Effect;
use crate::rows::{FUTURE_TABLES, read_serial};
use crate::store::ReadStore;

/// Returns the id under which the serials' tree holds the highest key of the dropped tables with `name`. No table has it.
/// Two names with one id share the higher key, which only skips some.
fn get_retired_id(name: &str) -> TableId {
    TableId(1 << 31 | xxh3_64(name.as_bytes()) as u32 >> 2)
}

/// Returns the id under which that tree holds the count of skipped keys at the time when `retired_id` was last written.
fn get_skipped_count_id(retired_id: TableId) -> TableId {
    TableId(retired_id.0 ^ 0b11 << 30)
}

/// Returns the highest key of the dropped tables with `retired_id`, or 0. It skips the blocks of each restore and recovery
/// since their drop, whose lost records may have continued it. A further block would be that of the next restore.
fn read_retired_serial(store: &impl ReadStore, retired_id: TableId) -> i64 {
    let serial @ 1.. = read_serial(store, retired_id) else { return 0 };
    let skipped_count =
        read_serial(store, FUTURE_TABLES) - read_serial(store, get_skipped_count_id(retired_id));
    serial + skipped_count.min((MAX_SAFE_INTEGER - serial) / 2)
}

/// Returns the effects that store the serial key of each table that a deploy of `new` drops, under every name that it has
/// had, and that continue those keys in the tables that it adds. They must follow the deploy's own effect.
pub(super) fn list_serial_effects(
    store: &impl ReadStore,
    (current, new): (&Catalog, &Catalog),
) -> Vec<Effect<'static>> {
    let (mut serials, skipped_count) = (BTreeMap::new(), read_serial(store, FUTURE_TABLES));
    for table in current.tables().filter(|table| new.get_table_by_id(table.id).is_none()) {
        let serial @ 1.. = read_serial(store, table.id) else { continue };
        for name in list_former_names(store, |catalog| Some(&catalog.get_table_by_id(table.id)?.name)) {
            let id = get_retired_id(&name);
            let retired = serials.entry(id).or_insert_with(|| read_retired_serial(store, id));
            *retired = serial.max(*retired);
            serials.extend((skipped_count > 0).then_some((get_skipped_count_id(id), skipped_count)));
        }
    }
    for table in new.tables().filter(|table| current.get_table_by_id(table.id).is_none()) {
        let get_serial = |id| serials.get(&id).copied().unwrap_or_else(|| read_retired_serial(store, id));
        let names = [&table.name].into_iter().chain(&table.renamed_from);
        if let Some(serial @ 1..) = names.map(|name| get_serial(get_retired_id(name))).max() {
            serials.insert(table.id, serial.max(skipped_count));
        }
    }
    Vec::from_iter(serials.into_iter().map(|(table, serial)| Effect::AdvanceSerial { table, serial }))
}
