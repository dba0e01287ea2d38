//! The intervals of one tree that readers have scanned, searchable by a key that they contain.
//!
//! It is a treap in the order of the intervals' starts, in which each node knows the greatest end below it. Each
//! operation takes logarithmic time for each interval that it adds or removes, however the intervals overlap.

use std::cmp::Ordering;
use std::sync::Arc;

use super::{Interval, compare_ends};

pub(super) struct IntervalTree<Reader>(Option<Box<Node<Reader>>>);

struct Node<Reader> {
    interval: Interval,
    reader: Reader,
    /// No node below has a higher one.
    priority: u64,
    /// The interval with the greatest end, of this node and those below.
    last_interval: Interval,
    left: IntervalTree<Reader>,
    right: IntervalTree<Reader>,
}

impl<Reader: Copy + Ord> Node<Reader> {
    fn get_sort_key(&self) -> (&[u8], Reader) {
        (self.interval.get_start(), self.reader)
    }

    fn update_last_interval(&mut self) {
        let mut last = &self.interval;
        for child in [&self.left.0, &self.right.0].into_iter().flatten() {
            if compare_ends(last.get_end(), child.last_interval.get_end()).is_lt() {
                last = &child.last_interval;
            }
        }
        if !Arc::ptr_eq(&last.bounds, &self.last_interval.bounds) {
            self.last_interval = last.clone();
        }
    }
}

impl<Reader> Default for IntervalTree<Reader> {
    fn default() -> Self {
        Self(None)
    }
}

impl<Reader: Copy + Ord> IntervalTree<Reader> {
    fn from_node(mut node: Box<Node<Reader>>) -> Self {
        node.update_last_interval();
        Self(Some(node))
    }

    fn take(&mut self) -> Self {
        Self(self.0.take())
    }

    /// Adds an interval whose start differs from those of the reader's others. `priority` must be unpredictable.
    pub fn insert(&mut self, interval: &Interval, reader: Reader, priority: u64) {
        let sort_key = (interval.get_start(), reader);
        match &mut self.0 {
            Some(node) if node.priority >= priority => {
                if compare_ends(node.last_interval.get_end(), interval.get_end()).is_lt() {
                    node.last_interval = interval.clone();
                }
                let child = if sort_key < node.get_sort_key() { &mut node.left } else { &mut node.right };
                child.insert(interval, reader, priority);
            }
            _ => {
                let (left, right) = self.take().split_before(sort_key);
                let (interval, last_interval) = (interval.clone(), interval.clone());
                *self = Self::from_node(Box::new(Node {
                    interval,
                    reader,
                    priority,
                    last_interval,
                    left,
                    right,
                }));
            }
        }
    }

    /// Removes the reader's `interval`, and returns whether the tree had it.
    pub fn remove(&mut self, interval: &Interval, reader: Reader) -> bool {
        let Some(node) = &mut self.0 else { return false };
        let is_removed = match (interval.get_start(), reader).cmp(&node.get_sort_key()) {
            Ordering::Less => node.left.remove(interval, reader),
            Ordering::Greater => node.right.remove(interval, reader),
            Ordering::Equal => {
                *self = node.left.take().concatenate(node.right.take());
                return true;
            }
        };
        if is_removed && Arc::ptr_eq(&node.last_interval.bounds, &interval.bounds) {
            node.update_last_interval();
        }
        is_removed
    }

    /// Removes the intervals that contain `key`, and appends their readers to `readers`.
    pub fn take_readers(&mut self, key: &[u8], readers: &mut Vec<Reader>) {
        let Some(node) = self.0.as_mut().filter(|node| node.last_interval.ends_after(key)) else { return };
        let old_count = readers.len();
        node.left.take_readers(key, readers);
        if node.interval.get_start() <= key {
            node.right.take_readers(key, readers);
            if node.interval.ends_after(key) {
                readers.push(node.reader);
                *self = node.left.take().concatenate(node.right.take());
                return;
            }
        }
        if readers.len() > old_count {
            node.update_last_interval();
        }
    }

    fn split_before(self, sort_key: (&[u8], Reader)) -> (Self, Self) {
        let Some(mut node) = self.0 else { return Default::default() };
        let other;
        if node.get_sort_key() < sort_key {
            (node.right, other) = node.right.take().split_before(sort_key);
            (Self::from_node(node), other)
        } else {
            (other, node.left) = node.left.take().split_before(sort_key);
            (other, Self::from_node(node))
        }
    }

    /// Every node of `self` must sort before every node of `right`.
    fn concatenate(self, right: Self) -> Self {
        match (self.0, right.0) {
            (Some(mut left), Some(right)) if left.priority >= right.priority => {
                left.right = left.right.take().concatenate(Self(Some(right)));
                Self::from_node(left)
            }
            (Some(left), Some(mut right)) => {
                right.left = Self(Some(left)).concatenate(right.left.take());
                Self::from_node(right)
            }
            (node, None) | (None, node) => Self(node),
        }
    }
}
