//! Applies a patch. No part of the old value is used twice, so the output is at most as large as both inputs.

use curlew_types::msgpack::{self, PendingHeader};
use curlew_types::{Payload, ValueError};
use hashbrown::HashMap;

use super::{FIELDS_KEY, FROM_KEY, ITEMS_KEY, KEYS_KEY, REMOVE_KEY, SET_KEY, split_array, split_object};

/// Returns the value that `patch` builds from `old`. Fails if `patch` is malformed or does not fit `old`.
pub fn apply_patch(old: &Payload, patch: &Payload) -> Result<Payload, ValueError> {
    // This also bounds the recursion.
    msgpack::validate_value(&patch.0)?;
    let mut output = Vec::with_capacity(old.0.len() + patch.0.len());
    Patch::parse(&patch.0)?.apply(Some(&old.0), &mut output)?;
    output.shrink_to_fit();
    Ok(Payload(output.into()))
}

fn create_error(problem: &str) -> ValueError {
    ValueError::Invalid(format!("invalid patch: {problem}").into())
}

/// The encoded values of a patch's keys.
#[derive(Default)]
struct Patch<'a> {
    set: Option<&'a [u8]>,
    items: Option<&'a [u8]>,
    from: Option<&'a [u8]>,
    fields: Option<&'a [u8]>,
    remove: Option<&'a [u8]>,
    keys: Option<&'a [u8]>,
}

impl<'a> Patch<'a> {
    fn parse(bytes: &'a [u8]) -> Result<Self, ValueError> {
        let mut patch = Self::default();
        for (key, value) in split_object(bytes)?.ok_or_else(|| create_error("a patch is not an object"))? {
            *match key {
                SET_KEY => &mut patch.set,
                ITEMS_KEY => &mut patch.items,
                FROM_KEY => &mut patch.from,
                FIELDS_KEY => &mut patch.fields,
                REMOVE_KEY => &mut patch.remove,
                KEYS_KEY => &mut patch.keys,
                _ => continue,
            } = Some(value);
        }
        Ok(patch)
    }

    fn apply(&self, old: Option<&[u8]>, output: &mut Vec<u8>) -> Result<(), ValueError> {
        let get_old = || old.ok_or_else(|| create_error("a new item or field has no `set`"));
        match (self.set, self.items, self.fields) {
            (Some(value), None, None) => {
                output.extend_from_slice(value);
                Ok(())
            }
            (None, Some(steps), None) => apply_steps(get_old()?, steps, output),
            (None, None, Some(fields)) => self.apply_fields(get_old()?, fields, output),
            _ => Err(create_error("a patch must have exactly one of `set`, `items` and `fields`")),
        }
    }

    fn apply_fields(&self, old: &[u8], fields: &[u8], output: &mut Vec<u8>) -> Result<(), ValueError> {
        let (Some(old_fields), Some(patches)) = (split_object(old)?, split_object(fields)?) else {
            return Err(create_error("`fields` or its old value is not an object"));
        };
        // The old value and the patch of each key.
        let mut entries: HashMap<_, _> =
            old_fields.iter().map(|&(key, value)| (key, (Some(value), None))).collect();
        let mut keys: Vec<&str> = old_fields.iter().map(|&(key, _)| key).collect();
        for (key, patch) in patches {
            let entry = entries.entry(key).or_default();
            entry.1 = Some(patch);
            keys.extend(entry.0.is_none().then_some(key));
        }
        if let Some(removed_keys) = self.remove {
            for key in msgpack::from_slice::<Vec<&str>>(removed_keys)? {
                entries.remove(key).ok_or_else(|| create_error("`remove` names a missing key"))?;
            }
            keys.retain(|key| entries.contains_key(key));
        }
        let keys = self.keys.map_or(Ok(keys), msgpack::from_slice)?;
        msgpack::write_map_len(output, keys.len() as u32);
        for key in keys {
            msgpack::write_str(output, key);
            match entries.remove(key) {
                Some((old_value, Some(patch))) => Patch::parse(patch)?.apply(old_value, output)?,
                Some((Some(old_value), None)) => output.extend_from_slice(old_value),
                _ => return Err(create_error("a key is repeated, or has no value")),
            }
        }
        Ok(())
    }
}

fn apply_steps(old: &[u8], steps: &[u8], output: &mut Vec<u8>) -> Result<(), ValueError> {
    let (Some(mut old_items), Some(steps)) = (split_array(old)?, split_array(steps)?) else {
        return Err(create_error("`items` or its old value is not an array"));
    };
    // No encoded value is empty, so an empty slice marks a used item.
    let mut take_item = |index: usize| {
        let item = old_items.get_mut(index).map(std::mem::take).filter(|item| !item.is_empty());
        item.ok_or_else(|| {
            create_error(&format!("the old item at index {index} is missing, or is used twice"))
        })
    };
    let (header, mut item_count) = (PendingHeader::reserve(output), 0);
    for step in steps {
        if split_array(step)?.is_some() {
            let (start, count): (usize, u32) = msgpack::from_slice(step)?;
            for offset in 0..count as usize {
                output.extend_from_slice(take_item(start + offset)?);
            }
            item_count += count;
        } else {
            let patch = Patch::parse(step)?;
            let old_item = patch.from.map(|index| take_item(msgpack::from_slice(index)?)).transpose()?;
            patch.apply(old_item, output)?;
            item_count += 1;
        }
    }
    header.finish_array(output, item_count);
    Ok(())
}
