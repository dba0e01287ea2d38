//! Orders the rows of an import so that none commits before the rows that it refers to, or whose unique fields it
//! takes. Both count as references here.
//!
//! The referenced rows come first, as strongly connected components in topological order, and a component
//! commits in one batch. The other rows follow in reading order, which assigns their serial keys.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, ensure};
use curlew_types::limits::MAX_ROWS_WRITTEN_PER_CALL;
use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};

use super::batch::{BatchBuilder, Spool, TEMPORARY_FILE_CONTEXT};
use super::inputs::{Inputs, Location};
use super::keys::RowReference;

/// With the rows before it, and in base64, a component of this size fits in one request.
const MAX_COMPONENT_BYTES: u64 = 2_500_000;
pub const CYCLE_ADVICE: &str = "break the cycle: import the rows with --ignore-column for a nullable reference, or give \
                                one of them unused unique values, and then import the whole file with --replace";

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

    /// Returns the graph of those `references` whose sources are referenced too.
    fn create_graph(&self, references: Vec<RowReference>) -> DiGraph<(), ()> {
        let mut graph = DiGraph::new();
        for _ in &self.locations {
            graph.add_node(());
        }
        graph.extend_with_edges(
            references.into_iter().filter_map(|reference| {
                self.find_node(reference.source).zip(self.find_node(reference.target))
            }),
        );
        graph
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
        self.builder.take_batch(self.inputs)?.map_or(Ok(()), |batch| self.spool.append(&batch))
    }
}

/// Returns the rows of `spool` in new batches. `references` holds all references that constrain their order.
pub fn order_rows(
    inputs: &Inputs,
    spool: &mut Spool,
    references: Vec<RowReference>,
) -> anyhow::Result<Spool> {
    let mut locations: Vec<Location> = references.iter().map(|reference| reference.target).collect();
    locations.sort_unstable();
    locations.dedup();
    locations.shrink_to_fit();
    let targets = TargetRows::collect(spool, locations)?;
    let graph = targets.create_graph(references);
    let mut writer = BatchWriter { inputs, builder: BatchBuilder::default(), spool: Spool::create(true)? };
    // Unlike `tarjan_scc`, it does not recurse, so a long chain of references needs no stack.
    for mut component in kosaraju_scc(&graph) {
        component.sort_unstable();
        let row_count = component.len();
        let size_bytes: u64 = component.iter().map(|node| targets.get_size_bytes(*node)).sum();
        ensure!(
            row_count == 1 || (row_count <= MAX_ROWS_WRITTEN_PER_CALL && size_bytes <= MAX_COMPONENT_BYTES),
            "{}: it is one of {row_count} rows, with {size_bytes} bytes, that refer to each other or exchange unique \
             fields in a cycle, but one record holds {MAX_ROWS_WRITTEN_PER_CALL} rows and {MAX_COMPONENT_BYTES} bytes; \
             {CYCLE_ADVICE}",
            inputs.describe_location(targets.locations[component[0].index()]),
        );
        writer.reserve_rows(row_count)?;
        for (index, node) in component.into_iter().enumerate() {
            if index > 0 {
                writer.builder.join_next_row();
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
    Ok(writer.spool)
}

fn visit_rows(
    spool: &mut Spool,
    mut visit_row: impl FnMut(Location, &[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    spool.read_batches()?.try_for_each(|batch| batch?.visit_rows(&mut visit_row))
}
