//! One level of fair queueing: a flow for each key, and the flow that was charged least goes next.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::marker::PhantomData;

use hashbrown::HashMap;
use slab::Slab;

use crate::share::{Caller, FlowIds, FlowItem, Share};

/// Which end of its flow an item enters.
#[derive(Clone, Copy)]
pub(crate) enum End {
    Front,
    Back,
}

/// A queue that can be a flow of [`Flows`].
pub(crate) trait Level<Item>: Default {
    fn push(&mut self, item: Item, ids: FlowIds, end: End);
    fn peek(&self) -> Option<&Item>;
    fn visit_items(&self, visit: &mut impl FnMut(&Item));
    /// Removes the next item, among the flows whose first item `is_eligible`.
    fn pop(&mut self, is_eligible: &impl Fn(&Item) -> bool) -> Option<Item>;
    /// Delays the flows of `ids` by `run_time_ns`.
    fn charge(&mut self, ids: FlowIds, run_time_ns: u64);
    /// Moves the items that `is_expired` from the front of each flow to `expired`.
    fn take_expired(&mut self, is_expired: &impl Fn(&Item) -> bool, expired: &mut Vec<Item>);
    /// Returns the items and their bytes.
    fn get_size(&self) -> (usize, usize);
}

/// Items in arrival order.
pub(crate) struct Fifo<Item> {
    /// Most callers have one item, which therefore needs no allocation. It is `None` only if `rest` is empty.
    first: Option<Item>,
    rest: VecDeque<Item>,
    size_bytes: usize,
}

impl<Item> Default for Fifo<Item> {
    fn default() -> Self {
        Self { first: None, rest: VecDeque::new(), size_bytes: 0 }
    }
}

impl<Item: FlowItem> Fifo<Item> {
    pub fn push_item(&mut self, item: Item, end: End) {
        self.size_bytes += item.get_size_bytes();
        match end {
            End::Back if self.first.is_some() => self.rest.push_back(item),
            _ => self.first.replace(item).into_iter().for_each(|second| self.rest.push_front(second)),
        }
    }
}

impl<Item: FlowItem> Level<Item> for Fifo<Item> {
    fn push(&mut self, item: Item, _ids: FlowIds, end: End) {
        self.push_item(item, end);
    }

    fn peek(&self) -> Option<&Item> {
        self.first.as_ref()
    }

    fn visit_items(&self, visit: &mut impl FnMut(&Item)) {
        self.first.iter().chain(&self.rest).for_each(visit);
    }

    fn pop(&mut self, is_eligible: &impl Fn(&Item) -> bool) -> Option<Item> {
        let item = self.first.take_if(|item| is_eligible(item))?;
        self.first = self.rest.pop_front();
        self.size_bytes -= item.get_size_bytes();
        Some(item)
    }

    fn charge(&mut self, _ids: FlowIds, _run_time_ns: u64) {}

    fn take_expired(&mut self, is_expired: &impl Fn(&Item) -> bool, expired: &mut Vec<Item>) {
        expired.extend(std::iter::from_fn(|| self.pop(is_expired)));
    }

    fn get_size(&self) -> (usize, usize) {
        (usize::from(self.first.is_some()) + self.rest.len(), self.size_bytes)
    }
}

/// What a level tells its flows apart by.
pub(crate) trait FlowKey {
    fn select_id(ids: FlowIds) -> u64;
}

impl FlowKey for Share {
    fn select_id(ids: FlowIds) -> u64 {
        ids.share
    }
}

impl FlowKey for Caller {
    fn select_id(ids: FlowIds) -> u64 {
        ids.caller
    }
}

struct Flow<Inner> {
    items: Inner,
    id: u64,
    /// The virtual time at which its next item starts.
    start_ns: u64,
}

/// A flow's position in the order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct StartTag {
    start_ns: u64,
    /// Orders equal times by the flows' creation.
    creation_number: u64,
    flow_index: usize,
}

/// Start-time fair queueing over flows of type `Inner`.
pub(crate) struct Flows<Key, Inner> {
    /// No flow is empty.
    flows: Slab<Flow<Inner>>,
    /// By the flows' ids. Never iterated, so its order cannot affect behaviour.
    flow_indexes: HashMap<u64, usize>,
    /// One tag for each flow. The least is current. Any other may lack its flow's later charges.
    order: BinaryHeap<Reverse<StartTag>>,
    key: PhantomData<Key>,
    /// What a flow that always waits has been charged. A new flow starts here.
    virtual_time_ns: u64,
    created_count: u64,
    item_count: usize,
    size_bytes: usize,
}

impl<Key, Inner> Default for Flows<Key, Inner> {
    fn default() -> Self {
        Self {
            flows: Slab::new(),
            flow_indexes: HashMap::new(),
            order: BinaryHeap::new(),
            key: PhantomData,
            virtual_time_ns: 0,
            created_count: 0,
            item_count: 0,
            size_bytes: 0,
        }
    }
}

impl<Key: FlowKey, Inner> Flows<Key, Inner> {
    pub fn get_flow(&self, ids: FlowIds) -> Option<&Inner> {
        self.flow_indexes.get(&Key::select_id(ids)).map(|index| &self.flows[*index].items)
    }

    fn count_removal(&mut self, item: &impl FlowItem) {
        self.item_count -= 1;
        self.size_bytes -= item.get_size_bytes();
    }

    /// Makes the least tag current.
    fn update_first_tag(&mut self) {
        while let Some(mut first) = self.order.peek_mut()
            && first.0.start_ns != self.flows[first.0.flow_index].start_ns
        {
            first.0.start_ns = self.flows[first.0.flow_index].start_ns;
        }
    }
}

impl<Item: FlowItem, Key: FlowKey, Inner: Level<Item>> Level<Item> for Flows<Key, Inner> {
    fn push(&mut self, item: Item, ids: FlowIds, end: End) {
        self.item_count += 1;
        self.size_bytes += item.get_size_bytes();
        let (id, start_ns) = (Key::select_id(ids), self.virtual_time_ns);
        let index = *self.flow_indexes.entry(id).or_insert_with(|| {
            self.created_count += 1;
            let flow_index = self.flows.insert(Flow { items: Inner::default(), id, start_ns });
            self.order.push(Reverse(StartTag { start_ns, creation_number: self.created_count, flow_index }));
            flow_index
        });
        self.flows[index].items.push(item, ids, end);
    }

    fn peek(&self) -> Option<&Item> {
        self.flows[self.order.peek()?.0.flow_index].items.peek()
    }

    fn visit_items(&self, visit: &mut impl FnMut(&Item)) {
        self.order.iter().for_each(|tag| self.flows[tag.0.flow_index].items.visit_items(visit));
    }

    fn pop(&mut self, is_eligible: &impl Fn(&Item) -> bool) -> Option<Item> {
        let (mut item, mut skipped_tags) = (None, Vec::new());
        while item.is_none() && !self.order.is_empty() {
            let first = self.order.peek_mut().expect("the order has a tag");
            let flow = &mut self.flows[first.0.flow_index];
            item = flow.items.pop(is_eligible);
            if item.is_none() {
                skipped_tags.push(PeekMut::pop(first));
            } else {
                self.virtual_time_ns = self.virtual_time_ns.max(flow.start_ns);
                if flow.items.get_size().0 == 0 {
                    self.flow_indexes.remove(&self.flows.remove(PeekMut::pop(first).0.flow_index).id);
                } else {
                    drop(first);
                }
            }
            self.update_first_tag();
        }
        if !skipped_tags.is_empty() {
            self.order.extend(skipped_tags);
        }
        item.inspect(|item| self.count_removal(item))
    }

    fn charge(&mut self, ids: FlowIds, run_time_ns: u64) {
        // Without this, a stream of flows with one item each would starve one that was ever charged.
        self.virtual_time_ns += run_time_ns.div_ceil(self.flows.len() as u64 + 1);
        if let Some(index) = self.flow_indexes.get(&Key::select_id(ids)) {
            let flow = &mut self.flows[*index];
            flow.start_ns += run_time_ns;
            flow.items.charge(ids, run_time_ns);
            self.update_first_tag();
        }
    }

    fn take_expired(&mut self, is_expired: &impl Fn(&Item) -> bool, expired: &mut Vec<Item>) {
        let start_index = expired.len();
        self.order.retain(|Reverse(StartTag { flow_index, .. })| {
            let items = &mut self.flows[*flow_index].items;
            items.take_expired(is_expired, expired);
            items.get_size().0 > 0 || self.flow_indexes.remove(&self.flows.remove(*flow_index).id).is_none()
        });
        self.update_first_tag();
        expired[start_index..].iter().for_each(|item| self.count_removal(item));
    }

    fn get_size(&self) -> (usize, usize) {
        (self.item_count, self.size_bytes)
    }
}
