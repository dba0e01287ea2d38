//! Orders the rows of an import so that none commits before the rows that it refers to, or whose unique fields it
//! takes. Both count as references here.
//!
//! The referenced rows come first, as strongly connected components in topological order, and a component
//! commits in one batch. The other rows follow in reading order, which assigns their serial keys.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, ensure};
use curlew_types::Dialect;
use curlew_types::limits::MAX_ROWS_WRITTEN_PER_CALL;
use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};

use super::batch::{BatchBuilder, Spool, TEMPORARY_FILE_CONTEXT};
use super::inputs::{Inputs, Location};
use super::keys::RowReference;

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

    /// Returns the graph of those `references` whose sources are referenced too.
    fn create_graph<'a>(&self, references: impl Iterator<Item = &'a RowReference>) -> DiGraph<(), ()> {
        let mut graph = DiGraph::new();
        for _ in &self.locations {
            graph.add_node(());
        }
        graph.extend_with_edges(
            references.filter_map(|reference| {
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

    /// Permits the current batch to refer to the row `object`, which a later batch may hold.
    fn defer_target(&mut self, (location, object): (Location, Vec<u8>)) -> anyhow::Result<()> {
        let (schema, mut row, mut key) = (self.inputs.get_schema(location), Vec::new(), Vec::new());
        schema.encode_row(&object, Dialect::Native, || unreachable!("a target has its key"), &mut row)?;
        schema.write_primary_key(&row, &mut key)?;
        self.builder.defer_target(schema.id, key);
        Ok(())
    }
}

/// The dependencies between the referenced rows.
pub struct RowOrder {
    targets: TargetRows,
    graph: DiGraph<(), ()>,
    /// The position of each node's component in the topological order of the displacements alone. Rows with equal
    /// ranks exchange unique fields, so they cannot commit in separate records.
    displacement_ranks: Vec<u32>,
    /// Rows whose component has passed a limit of one call.
    oversized_rows: BTreeSet<Location>,
}

impl RowOrder {
    /// `references` holds all references between the rows of `spool`.
    pub fn create(spool: &mut Spool, references: Vec<RowReference>) -> anyhow::Result<Self> {
        let mut locations: Vec<Location> = references.iter().map(|reference| reference.target).collect();
        locations.sort_unstable();
        locations.dedup();
        locations.shrink_to_fit();
        let targets = TargetRows::collect(spool, locations)?;
        let displacements =
            targets.create_graph(references.iter().filter(|reference| reference.is_displacement));
        let mut displacement_ranks = vec![0; displacements.node_count()];
        for (rank, component) in (0..).zip(kosaraju_scc(&displacements)) {
            component.iter().for_each(|node| displacement_ranks[node.index()] = rank);
        }
        drop(displacements);
        let graph = targets.create_graph(references.iter());
        Ok(Self { targets, graph, displacement_ranks, oversized_rows: BTreeSet::new() })
    }

    /// Makes the next [`Self::write_batches`] spread the component of `locations` over several records.
    pub fn split_component(&mut self, locations: &[Location]) {
        self.oversized_rows.extend(locations);
    }

    /// Returns whether [`Self::split_component`] was called for the row at `location`.
    pub fn is_split(&self, location: Location) -> bool {
        self.oversized_rows.contains(&location)
    }

    fn fits_one_record(&self, nodes: &[NodeIndex]) -> bool {
        let size_bytes: u64 = nodes.iter().map(|node| self.targets.get_size_bytes(*node)).sum();
        nodes.len() == 1 || (nodes.len() <= MAX_ROWS_WRITTEN_PER_CALL && size_bytes <= MAX_COMPONENT_BYTES)
    }

    /// Returns the rows of `spool` in new batches, and the row count of the components that take several records.
    pub fn write_batches(&self, inputs: &Inputs, spool: &mut Spool) -> anyhow::Result<(Spool, usize)> {
        let Self { targets, graph, .. } = self;
        let mut writer =
            BatchWriter { inputs, builder: BatchBuilder::default(), spool: Spool::create(true)? };
        let (mut is_written, mut split_row_count) = (vec![false; graph.node_count()], 0);
        let get_rank = |node: &NodeIndex| self.displacement_ranks[node.index()];
        // Unlike `tarjan_scc`, it does not recurse, so a long chain of references needs no stack.
        for mut component in kosaraju_scc(graph) {
            let is_split = !self.fits_one_record(&component)
                || component.iter().any(|node| self.is_split(targets.locations[node.index()]));
            split_row_count += if is_split { component.len() } else { 0 };
            component.sort_by_key(get_rank);
            for group in component.chunk_by(|left, right| !is_split || get_rank(left) == get_rank(right)) {
                ensure!(
                    self.fits_one_record(group),
                    "{}: it is one of {} rows that exchange unique fields in a cycle, which is too large for one \
                     record; import one of them with unused values first",
                    inputs.describe_location(targets.locations[group[0].index()]),
                    group.len()
                );
                writer.reserve_rows(group.len())?;
                group.iter().for_each(|node| is_written[node.index()] = true);
                for (index, &node) in group.iter().enumerate() {
                    for target in graph.neighbors(node).filter(|target| !is_written[target.index()]) {
                        writer.defer_target(targets.read_row(target)?)?;
                    }
                    if index > 0 {
                        writer.builder.join_next_row();
                    }
                    let (location, object) = targets.read_row(node)?;
                    writer.builder.add_row(inputs, location, &object);
                }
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
        Ok((writer.spool, split_row_count))
    }
}

fn visit_rows(
    spool: &mut Spool,
    mut visit_row: impl FnMut(Location, &[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    spool.read_batches()?.try_for_each(|batch| batch?.visit_rows(&mut visit_row))
}
