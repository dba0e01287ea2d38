//! Orders the rows of an import so that none commits before the rows that it refers to.
//!
//! The referenced rows come first, as strongly connected components in topological order, and a component
//! commits in one batch. The other rows follow in reading order, which assigns their serial keys.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;

use anyhow::Context;
use curlew_protocol::admin::ImportArguments;
use curlew_types::Dialect;
use curlew_types::msgpack::Reader;
use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};

use super::batch::{BatchBuilder, MAX_BATCH_ROW_COUNT, Spool, TEMPORARY_FILE_CONTEXT};
use super::inputs::{Inputs, Location};
use super::keys::RowReference;
use crate::output::print_notice;

/// With the rows before it, and in base64, a component of this size fits in one request.
const MAX_COMPONENT_BYTES: u64 = 2_500_000;

/// The referenced rows, in a temporary file. A row's index is its node in the graph.
struct TargetRows {
    locations: Vec<Location>,
    /// The offset of each row in `file`, and then the end of the last.
    offsets: Vec<u64>,
    file: File,
}

impl TargetRows {
    /// Copies the rows at the sorted `locations` from `spool`.
    fn collect(spool: &mut Spool, locations: Vec<Location>) -> anyhow::Result<Self> {
        let mut file = BufWriter::new(tempfile::tempfile().context(TEMPORARY_FILE_CONTEXT)?);
        let mut offsets = vec![0];
        visit_rows(spool, |location, object| {
            let index = offsets.len() - 1;
            if locations.get(index) == Some(&location) {
                file.write_all(object).context(TEMPORARY_FILE_CONTEXT)?;
                offsets.push(offsets[index] + object.len() as u64);
            }
            Ok(())
        })?;
        Ok(Self { locations, offsets, file: file.into_inner().context(TEMPORARY_FILE_CONTEXT)? })
    }

    fn find_node(&self, location: Location) -> Option<NodeIndex> {
        self.locations.binary_search(&location).ok().map(NodeIndex::new)
    }

    fn get_size_bytes(&self, node: NodeIndex) -> u64 {
        self.offsets[node.index() + 1] - self.offsets[node.index()]
    }

    fn read_row(&self, node: NodeIndex) -> anyhow::Result<(Location, Vec<u8>)> {
        let mut object = vec![0; self.get_size_bytes(node) as usize];
        self.file.read_exact_at(&mut object, self.offsets[node.index()])?;
        Ok((self.locations[node.index()], object))
    }
}

struct BatchWriter<'a> {
    inputs: &'a Inputs,
    builder: BatchBuilder,
    spool: Spool,
}

impl BatchWriter<'_> {
    /// Ends the batch unless `row_count` more rows fit in it.
    fn reserve_rows(&mut self, row_count: usize) -> anyhow::Result<()> {
        if self.builder.has_capacity(row_count) { Ok(()) } else { self.end_batch() }
    }

    fn end_batch(&mut self) -> anyhow::Result<()> {
        self.builder.take_batch(self.inputs.replace)?.map_or(Ok(()), |batch| self.spool.append(&batch))
    }

    /// Permits the current batch to refer to the row `object`, which a later batch may hold.
    fn defer_target(&mut self, (location, object): (Location, Vec<u8>)) -> anyhow::Result<()> {
        let (schema, mut row, mut key) = (self.inputs.get_schema(location), Vec::new(), Vec::new());
        schema.encode_row(&object, Dialect::Native, || unreachable!("a target has its key"), &mut row)?;
        schema.write_primary_key(&row, &mut key)?;
        self.builder.defer_target(schema.id, key);
        Ok(())
    }
}

/// Returns the rows of `spool` in new batches. `references` holds all references between those rows.
pub fn order_by_references(
    inputs: &Inputs,
    spool: &mut Spool,
    references: Vec<RowReference>,
) -> anyhow::Result<Spool> {
    let mut locations: Vec<Location> = references.iter().map(|reference| reference.target).collect();
    locations.sort_unstable();
    locations.dedup();
    locations.shrink_to_fit();
    let targets = TargetRows::collect(spool, locations)?;
    let mut graph = DiGraph::<(), ()>::new();
    for _ in &targets.locations {
        graph.add_node(());
    }
    graph.extend_with_edges(references.into_iter().filter_map(|reference| {
        targets.find_node(reference.source).zip(targets.find_node(reference.target))
    }));

    let mut writer = BatchWriter { inputs, builder: BatchBuilder::default(), spool: Spool::create()? };
    let (mut is_written, mut split_row_count) = (vec![false; graph.node_count()], 0);
    // Unlike `tarjan_scc`, it does not recurse, so a long chain of references needs no stack.
    for component in kosaraju_scc(&graph) {
        let size_bytes: u64 = component.iter().map(|node| targets.get_size_bytes(*node)).sum();
        let is_split = component.len() > MAX_BATCH_ROW_COUNT || size_bytes > MAX_COMPONENT_BYTES;
        writer.reserve_rows(component.len())?;
        for node in component {
            is_written[node.index()] = true;
            if is_split {
                split_row_count += 1;
                writer.reserve_rows(1)?;
                for target in graph.neighbors(node).filter(|target| !is_written[target.index()]) {
                    writer.defer_target(targets.read_row(target)?)?;
                }
            }
            let (location, object) = targets.read_row(node)?;
            writer.builder.add_row(inputs, location, &object);
        }
    }
    writer.end_batch()?;
    visit_rows(spool, |location, object| {
        if targets.find_node(location).is_none() {
            writer.reserve_rows(1)?;
            writer.builder.add_row(inputs, location, object);
        }
        Ok(())
    })?;
    writer.end_batch()?;
    if split_row_count > 0 {
        print_notice(format_args!(
            "{split_row_count} rows form cycles of references that are too large for one record, so they refer \
             to missing rows until the import completes"
        ));
    }
    Ok(writer.spool)
}

fn visit_rows(
    spool: &mut Spool,
    mut visit_row: impl FnMut(Location, &[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    for batch in spool.read_batches()? {
        let batch = batch?;
        let mut locations = batch.locations.into_iter();
        for (_, rows) in batch.arguments.to_value::<ImportArguments>()?.tables {
            let mut reader = Reader::new(&rows);
            while !reader.is_empty() {
                visit_row(locations.next().expect("each row has a location"), reader.skip_value()?)?;
            }
        }
    }
    Ok(())
}
