//! Regular expressions, and the methods of strings that take one or a string as their pattern.

use std::ops::Range;

use super::Table;
use super::array::convert_index;
use super::string::slice_units;
use crate::exit::{OrBailOut, Result, bail_out, require};
use crate::heap::Class;
use crate::matcher::Matcher;
use crate::value::{Text, Value};
use crate::vm::conversion::{format_primitive, is_callable, to_int32, to_number, to_text};
use crate::vm::iteration::iterate_values;
use crate::vm::reading::read_own_slot;
use crate::vm::{Call, Vm};

/// The indexes of a match's properties in its shape.
const INDEX_PROPERTY: u32 = 0;
const GROUPS_PROPERTY: u32 = 2;
/// What one match of `split` or `replace` counts as against the budget.
const WORK_PER_MATCH: usize = 16;

pub(super) const TABLE: Table = &[
    ("RegExp.prototype.test", |vm, call| {
        let text = format_primitive(vm, vm.get_argument(call, 0))?;
        find_next_match(vm, call.this, text).map(Value::from)
    }),
    ("RegExp.prototype.exec", |vm, call| {
        format_primitive(vm, vm.get_argument(call, 0)).and_then(|text| execute_regexp(vm, call.this, text))
    }),
    ("String.prototype.search", |vm, call| {
        let (matcher, _) = start_search(vm, vm.get_argument(call, 0), call.this.require_text()?)?;
        Ok(convert_index(find_range(vm, matcher, 0)?.map(|range| range.start)))
    }),
    ("String.prototype.match", |vm, call| {
        let (text, regexp) = (call.this.require_text()?, vm.get_argument(call, 0));
        if !get_matcher(vm, regexp)?.0.is_global() {
            return execute_regexp(vm, regexp, text);
        }
        let matches = list_matches(vm, regexp, text, true)?;
        let items = vm.heap.get_items(matches)?;
        for slot in items.start..items.start + items.length {
            vm.heap.set_slot(slot, vm.heap.get_item(vm.heap.get_slot(slot), 0)?);
        }
        Ok(if items.length == 0 { Value::NULL } else { matches })
    }),
    ("String.prototype.matchAll", |vm, call| {
        let regexp = vm.get_argument(call, 0);
        require(get_matcher(vm, regexp)?.0.is_global())?;
        let iterator = list_matches(vm, regexp, call.this.require_text()?, true)
            .and_then(|matches| iterate_values(vm, matches))?;
        vm.heap.get_object_mut(iterator.require_object()?).shape = vm.shapes.match_iterator;
        Ok(iterator)
    }),
    ("String.prototype.replace", |vm, call| replace_matches(vm, call, false)),
    ("String.prototype.replaceAll", |vm, call| replace_matches(vm, call, true)),
    ("String.prototype.split", split_text),
];

/// Returns the matcher and `lastIndex`.
fn get_matcher<'a>(vm: &Vm<'a, '_>, regexp: Value) -> Result<(&'a Matcher, usize)> {
    let Some(Class::RegExp { index, last_index }) = vm.heap.get_class(regexp) else { return bail_out() };
    Ok((&vm.program.matchers[index as usize], last_index as usize))
}

/// Like [`get_matcher`], and makes `text` the input of [`find_range`].
fn start_search<'a>(vm: &mut Vm<'a, '_>, regexp: Value, text: Text) -> Result<(&'a Matcher, usize)> {
    vm.charge_work(text.count_bytes() / 2)?;
    vm.scratch.match_state.set_input(vm.heap.strings.get_str(text));
    get_matcher(vm, regexp)
}

fn find_range(vm: &mut Vm, matcher: &Matcher, position: usize) -> Result<Option<Range<usize>>> {
    let mut state = std::mem::take(&mut vm.scratch.match_state);
    let is_match = matcher.find_match(&mut state, position, &mut || vm.charge_work(2));
    vm.scratch.match_state = state;
    Ok(if is_match? { vm.scratch.match_state.get_capture(0) } else { None })
}

/// Searches as `exec` does, and updates `lastIndex`.
fn find_next_match(vm: &mut Vm, regexp: Value, text: Text) -> Result<bool> {
    let (matcher, position) = start_search(vm, regexp, text)?;
    // The engine moves back from the middle of a surrogate pair.
    vm.heap.strings.find_offset(text, position)?;
    let range = find_range(vm, matcher, position)?;
    if matcher.is_global()
        && let Class::RegExp { last_index, .. } = vm.heap.get_mutable_class(regexp)?
    {
        *last_index = range.as_ref().map_or(0, |range| range.end as u32);
    }
    Ok(range.is_some())
}

fn execute_regexp(vm: &mut Vm, regexp: Value, text: Text) -> Result {
    if find_next_match(vm, regexp, text)? {
        create_match(vm, get_matcher(vm, regexp)?.0, text)
    } else {
        Ok(Value::NULL)
    }
}

/// Returns the result of `exec` for the last match.
fn create_match(vm: &mut Vm, matcher: &Matcher, text: Text) -> Result {
    let (captures, mut groups) = (vm.heap.allocate_items(matcher.count_captures())?, Value::UNDEFINED);
    for index in 0..matcher.count_captures() {
        let capture = vm
            .scratch
            .match_state
            .get_capture(index)
            .map_or(Ok(Value::UNDEFINED), |range| slice_units(vm, text, range))?;
        vm.heap.get_values_mut(captures)[index] = capture;
    }
    if let Some(names) = matcher.list_group_names() {
        let table;
        (groups, table) = vm.create_dictionary(vm.shapes.bare_dictionary)?;
        for (index, name) in (1..).zip(names).filter(|(_, name)| !name.is_empty()) {
            let (key, capture) = (vm.create_string(name)?, vm.heap.get_values(captures)[index]);
            require(table.get_value(vm.heap, key)?.is_none())?;
            table.set_value(vm.heap, key, capture)?;
        }
    }
    let start = vm.scratch.match_state.get_capture(0).or_bail_out()?.start;
    vm.heap.create_instance(
        Class::Array(captures),
        vm.shapes.match_array,
        &[start.into(), text.into(), groups],
    )
}

/// Returns an array of the first match, or of all, in the form of `exec`. `pattern` may be a primitive.
fn list_matches(vm: &mut Vm, pattern: Value, text: Text, finds_all: bool) -> Result {
    let (matches, mut position) = (vm.create_array(&[])?, 0);
    if pattern.is_object() {
        let (matcher, last_index) = start_search(vm, pattern, text)?;
        require(last_index == 0)?;
        while let Some(range) = find_range(vm, matcher, position)? {
            create_match(vm, matcher, text).and_then(|found| vm.heap.push_item(matches, found))?;
            position = if range.is_empty() {
                matcher.advance_position(&vm.scratch.match_state, range.end)
            } else {
                range.end
            };
            if !finds_all {
                break;
            }
        }
        return Ok(matches);
    }
    let (pattern, mut offsets) = (format_primitive(vm, pattern)?, std::mem::take(&mut vm.scratch.indexes));
    let (haystack, needle) = (vm.heap.strings.get_str(text), vm.heap.strings.get_str(pattern));
    // An empty pattern also matches inside a surrogate pair.
    require(!needle.is_empty() || haystack.bytes().all(|byte| byte < 0xf0))?;
    offsets.clear();
    offsets.extend(haystack.match_indices(needle).map(|(offset, _)| offset as u32).take(if finds_all {
        usize::MAX
    } else {
        1
    }));
    let mut previous_offset = 0;
    for offset in offsets.iter().map(|offset| *offset as usize) {
        position += vm.heap.strings.count_units(vm.heap.strings.slice_bytes(text, previous_offset..offset));
        previous_offset = offset;
        let captures = vm.heap.allocate_items(1)?;
        vm.heap.set_slot(captures.start, pattern.into());
        let found = vm.heap.create_instance(
            Class::Array(captures),
            vm.shapes.match_array,
            &[position.into(), text.into(), Value::UNDEFINED],
        )?;
        vm.heap.push_item(matches, found)?;
    }
    vm.scratch.indexes = offsets;
    Ok(matches)
}

fn get_match_range(vm: &mut Vm, found: Value) -> Result<Range<usize>> {
    vm.charge_work(WORK_PER_MATCH)?;
    let start = read_own_slot(vm, found.require_object()?, INDEX_PROPERTY)?.as_array_index().or_bail_out()?;
    Ok(start..start + vm.heap.strings.count_units(vm.heap.get_item(found, 0)?.require_text()?))
}

fn replace_matches(vm: &mut Vm, call: &Call, mut replaces_all: bool) -> Result {
    let (text, [pattern, replacement]) = (call.this.require_text()?, vm.get_arguments(call));
    if pattern.is_object() {
        let is_global = get_matcher(vm, pattern)?.0.is_global();
        require(is_global || !replaces_all)?;
        replaces_all = is_global;
    }
    let template =
        if is_callable(vm.heap, replacement)? { None } else { Some(format_primitive(vm, replacement)?) };
    let (matches, mut position) = (list_matches(vm, pattern, text, replaces_all)?, 0);
    vm.build_string(|vm, output| {
        for index in 0..vm.heap.count_items(matches)? {
            let found = vm.heap.get_item(matches, index)?;
            let range = get_match_range(vm, found)?;
            vm.append_text(vm.heap.strings.slice_units(text, position..range.start)?, output)?;
            position = range.end;
            if let Some(template) = template {
                expand_template(vm, template, found, output)?;
                continue;
            }
            let groups = read_own_slot(vm, found.require_object()?, GROUPS_PROPERTY)?;
            for argument in [range.start.into(), text.into(), groups]
                .into_iter()
                .filter(|argument| !argument.is_undefined())
            {
                vm.heap.push_item(found, argument)?;
            }
            let result = vm.apply(replacement, Value::UNDEFINED, false, found)?;
            to_text(vm, result).and_then(|result| vm.append_text(result, output))?;
        }
        vm.append_text(
            vm.heap.strings.slice_units(text, position..vm.heap.strings.count_units(text))?,
            output,
        )
    })
}

/// Appends `template` with `$$`, `$&` and `$1` to `$9` replaced.
fn expand_template(vm: &mut Vm, template: Text, found: Value, output: &mut Vec<u8>) -> Result<()> {
    vm.charge_work(template.count_bytes())?;
    let mut offset = 0;
    while let Some(byte) = vm.heap.strings.find_byte(template, offset) {
        let following =
            [1, 2].map(|distance| vm.heap.strings.find_byte(template, offset + distance).unwrap_or(0));
        offset += 1;
        let capture_index = match (byte, following) {
            (b'$', [b'`' | b'\'' | b'<' | b'0', _] | [b'1'..=b'9', b'0'..=b'9']) => return bail_out(),
            (b'$', [b'&', _]) => 0,
            (b'$', [digit @ b'1'..=b'9', _]) => digit - b'0',
            _ => {
                offset += usize::from([byte, following[0]] == *b"$$");
                output.push(byte);
                continue;
            }
        };
        offset += 1;
        vm.append_text(
            vm.heap.get_item(found, capture_index.into())?.as_text().unwrap_or(Text::EMPTY),
            output,
        )?;
    }
    Ok(())
}

fn split_text(vm: &mut Vm, call: &Call) -> Result {
    let (text, [separator, limit], parts) =
        (call.this.require_text()?, vm.get_arguments(call), vm.create_array(&[])?);
    require(!separator.is_undefined())?;
    let limit = if limit.is_undefined() { u32::MAX } else { to_int32(to_number(vm.heap, limit)?) as u32 };
    let (matches, length, mut position) =
        (list_matches(vm, separator, text, true)?, vm.heap.strings.count_units(text), 0);
    let match_count = vm.heap.count_items(matches)?;
    for index in 0..match_count {
        let found = vm.heap.get_item(matches, index)?;
        let (range, capture_count) = (get_match_range(vm, found)?, vm.heap.count_items(found)?);
        if range.end != position && range.start < length {
            vm.heap.push_item(parts, slice_units(vm, text, position..range.start)?)?;
            vm.heap.append_items(parts, found, 1..capture_count)?;
            position = range.end;
        }
    }
    if length > 0 || match_count == 0 {
        vm.heap.push_item(parts, slice_units(vm, text, position..length)?)?;
    }
    let part_count = vm.heap.count_items(parts)?.min(limit as usize);
    vm.heap.resize_array(parts, part_count).map(|_| parts)
}
