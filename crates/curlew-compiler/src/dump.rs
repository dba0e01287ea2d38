//! The compiler's input: the objects and bytecode that a top level left, as `JS_DumpHeap` encodes them.
//!
//! `curlew-quickjs/patches/heap-dump.patch` writes these types, so the order of their fields and variants matters.

use serde::Deserialize;

pub(crate) type ItemId = u32;

pub(crate) const ROOT_ITEM: ItemId = 0;
pub(crate) const GLOBAL_OBJECT_ITEM: ItemId = 1;
pub(crate) const GLOBAL_VARIABLES_ITEM: ItemId = 2;

/// The items by id. One past the end did not fit in the dump.
pub(crate) struct Dump<'a>(pub(crate) Vec<Item<'a>>);

#[derive(Deserialize)]
pub(crate) enum Item<'a> {
    /// An object or bytecode without an encoding.
    Opaque,
    Object(Object),
    #[serde(borrow)]
    Bytecode(Bytecode<'a>),
    /// A variable that functions have captured.
    Variable(Constant),
    Symbol,
}

#[derive(Deserialize, PartialEq)]
pub(crate) enum Constant {
    Unsupported,
    Undefined,
    Null,
    Bool(bool),
    Number(f64),
    BigInt(i64),
    String(Vec<u16>),
    Item(ItemId),
}

#[derive(Deserialize)]
pub(crate) struct Object {
    pub(crate) class: Class,
    pub(crate) internals: Vec<Constant>,
    pub(crate) prototype: Constant,
    pub(crate) is_constructor: bool,
    pub(crate) properties: Vec<Property>,
}

/// A variant's comment lists [`Object::internals`].
#[derive(Clone, Copy, Deserialize, PartialEq)]
pub(crate) enum Class {
    Plain,
    Error,
    /// The items.
    Array,
    /// The bytecode, the home object and the captured variables.
    Function,
    /// The function, `this` and the arguments.
    Bound,
    Builtin,
    HostFunction,
    /// Each key and its value.
    Map,
    /// Each key, twice.
    Set,
    /// The time.
    Date,
    /// The matcher's bytecode.
    RegExp,
    /// The prototype of strings, numbers or booleans.
    Wrapper,
}

#[derive(Deserialize)]
pub(crate) struct Property {
    pub(crate) key: Constant,
    pub(crate) is_enumerable: bool,
    pub(crate) is_writable: bool,
    /// The getter, if there is a `setter`. Each may be undefined.
    pub(crate) value: Constant,
    pub(crate) setter: Option<Constant>,
}

#[derive(Deserialize)]
pub(crate) struct Bytecode<'a> {
    pub(crate) file_name: Constant,
    line: i32,
    column: i32,
    line_table: &'a [u8],
    pub(crate) is_strict: bool,
    pub(crate) is_async: bool,
    pub(crate) is_generator: bool,
    pub(crate) is_derived_constructor: bool,
    pub(crate) stack_size: u32,
    pub(crate) parameter_count: u32,
    /// For each parameter and then each local variable, whether a closure captures it.
    pub(crate) captured_flags: Vec<bool>,
    pub(crate) captures: Vec<Capture>,
    pub(crate) constants: Vec<Constant>,
    #[serde(borrow)]
    pub(crate) operations: Vec<Operation<'a>>,
}

/// A variable of the enclosing function.
#[derive(Clone, Copy, Deserialize)]
pub(crate) enum Capture {
    Local(u32),
    Parameter(u32),
    Captured(u32),
}

/// An instruction of QuickJS. A short form has the name of its long form.
#[derive(Deserialize)]
pub(crate) struct Operation<'a> {
    pub(crate) name: &'a str,
    pub(crate) offset: u32,
    /// For a jump, the target's offset.
    pub(crate) operand: i32,
    pub(crate) atom: Constant,
}

impl<'a> Dump<'a> {
    pub(crate) fn parse(mut bytes: &'a [u8]) -> postcard::Result<Self> {
        let mut items = Vec::new();
        while !bytes.is_empty() {
            let (item, rest) = postcard::take_from_bytes(bytes)?;
            items.push(item);
            bytes = rest;
        }
        Ok(Self(items))
    }

    pub(crate) fn get_item(&self, constant: &Constant) -> Option<&Item<'a>> {
        if let Constant::Item(id) = constant { self.0.get(*id as usize) } else { None }
    }

    pub(crate) fn get_object(&self, constant: &Constant) -> Option<&Object> {
        if let Item::Object(object) = self.get_item(constant)? { Some(object) } else { None }
    }

    pub(crate) fn get_bytecode(&self, constant: &Constant) -> Option<&Bytecode<'a>> {
        if let Item::Bytecode(bytecode) = self.get_item(constant)? { Some(bytecode) } else { None }
    }
}

impl Constant {
    pub(crate) fn is_string(&self, expected: &str) -> bool {
        matches!(self, Self::String(units) if units.iter().copied().eq(expected.encode_utf16()))
    }
}

impl Bytecode<'_> {
    /// Returns the index of the operation to which `jump` leads.
    pub(crate) fn find_target(&self, jump: &Operation<'_>) -> Option<usize> {
        matches!(jump.name, "goto" | "if_true" | "if_false" | "catch" | "gosub")
            .then(|| self.operations.partition_point(|operation| operation.offset < jump.operand as u32))
    }

    /// Returns the line and the column of the operation at `offset`, both from 1.
    pub(crate) fn find_position(&self, offset: u32) -> (u32, u32) {
        const LINE_RANGE: u8 = 5;
        let (mut position, mut entry_offset, mut rest) = ((self.line, self.column), 0, self.line_table);
        while let Some((&code, operands)) = rest.split_first() {
            let entry = match code.checked_sub(1) {
                None => postcard::take_from_bytes::<(u32, i32, i32)>(operands),
                Some(code) => postcard::take_from_bytes(operands).map(|(column_step, rest)| {
                    ((u32::from(code / LINE_RANGE), i32::from(code % LINE_RANGE) - 1, column_step), rest)
                }),
            };
            let Ok(((offset_step, line_step, column_step), later_entries)) = entry else { break };
            entry_offset += offset_step;
            if offset < entry_offset {
                break;
            }
            (position, rest) = ((position.0 + line_step, position.1 + column_step), later_entries);
        }
        (position.0 as u32, position.1 as u32)
    }
}
