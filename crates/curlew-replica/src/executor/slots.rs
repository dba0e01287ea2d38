//! A slab whose slots can be prefetched. `slab::Slab` reads a slot's tag to return its address, which is the cache miss
//! that a prefetch is meant to avoid.

use curlew_btree::prefetch_value;

pub(super) struct Slots<T> {
    slots: Vec<Option<T>>,
    /// The indexes of the vacant slots. The last is used next.
    vacant_indexes: Vec<u32>,
}

impl<T> Slots<T> {
    pub fn new() -> Self {
        Self { slots: Vec::new(), vacant_indexes: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.vacant_indexes.len()
    }

    pub fn capacity(&self) -> usize {
        self.slots.capacity()
    }

    /// Returns the index that [`Self::insert`] uses next.
    pub fn get_vacant_index(&self) -> usize {
        self.vacant_indexes.last().map_or(self.slots.len(), |index| *index as usize)
    }

    #[inline]
    pub fn insert(&mut self, value: T) {
        match self.vacant_indexes.pop() {
            Some(index) => self.slots[index as usize] = Some(value),
            None => self.slots.push(Some(value)),
        }
        self.vacant_indexes.iter().nth_back(2).inspect(|index| self.prefetch_slot(**index as usize));
    }

    #[inline]
    pub fn remove(&mut self, index: usize) -> T {
        self.vacant_indexes.push(index as u32);
        self.slots[index].take().expect("the slot is occupied")
    }

    #[inline]
    pub fn prefetch_slot(&self, index: usize) {
        prefetch_value(&self.slots[index]);
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        self.slots.iter().enumerate().filter_map(|(index, slot)| Some((index, slot.as_ref()?)))
    }

    /// Frees the slots after the last occupied one. If there are any, the lowest vacant indexes are then used first.
    pub fn shrink_to_fit(&mut self) {
        let slot_count = self.slots.iter().rposition(Option::is_some).map_or(0, |index| index + 1);
        if slot_count < self.slots.len() {
            self.slots.truncate(slot_count);
            self.vacant_indexes =
                (0..slot_count as u32).rev().filter(|index| self.slots[*index as usize].is_none()).collect();
        }
        self.slots.shrink_to_fit();
    }
}

impl<T> std::ops::Index<usize> for Slots<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.slots[index].as_ref().expect("the slot is occupied")
    }
}

impl<T> std::ops::IndexMut<usize> for Slots<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        self.slots[index].as_mut().expect("the slot is occupied")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shrinking_keeps_the_indexes_and_reuses_the_lowest_vacant_slot() {
        let mut slots = Slots::new();
        (0..6).for_each(|value| slots.insert(value));
        assert_eq!([0, 5, 2, 4].map(|index| slots.remove(index)), [0, 5, 2, 4]);
        slots.shrink_to_fit();
        assert_eq!((slots.len(), slots.capacity(), slots.get_vacant_index()), (2, 4, 0));
        (10..13).for_each(|value| slots.insert(value));
        assert_eq!(Vec::from_iter(slots.iter()), [(0, &10), (1, &1), (2, &11), (3, &3), (4, &12)]);
    }
}
