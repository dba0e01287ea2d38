//! `Object`, `Function`, `Error`, `Boolean` and `structuredClone`.

use std::io::Write;

use super::Table;
use super::collections::read_entry;
use crate::exit::{OrBailOut, Result, bail_out, require};
use crate::heap::{Class, HashTable, Location};
use crate::host::decode::detach_row;
use crate::ir::StoreMode;
use crate::value::{Kind, Text, Value};
use crate::vm::conversion::{format_primitive, is_callable, to_text};
use crate::vm::iteration::visit_values;
use crate::vm::reading::{
    get_element, get_property, get_prototype, has_property, list_keys, visit_properties,
};
use crate::vm::writing::{add_hidden_property, store_element};
use crate::vm::{Call, Vm};

pub(super) const TABLE: Table = &[
    ("Object", |vm, call| match vm.get_argument(call, 0) {
        object if object.is_object() => Ok(object),
        _ => vm.heap.create_instance(Class::Opaque, vm.shapes.opaque, &[]),
    }),
    ("Object.keys", |vm, call| list_keys(vm, vm.get_argument(call, 0))),
    ("Object.values", |vm, call| list_properties(vm, call, |_, _, value| Ok(value))),
    ("Object.entries", |vm, call| list_properties(vm, call, |vm, key, value| vm.create_array(&[key, value]))),
    ("Object.fromEntries", |vm, call| {
        let (object, table) = vm.create_dictionary(vm.shapes.dictionary)?;
        visit_values(vm, vm.get_argument(call, 0), |vm, entry, _| {
            let [key, value] = read_entry(vm, entry)?;
            format_primitive(vm, key).and_then(|key| table.set_value(vm.heap, key.into(), value))
        })?;
        Ok(object)
    }),
    ("Object.assign", |vm, call| {
        let target = vm.get_argument(call, 0).require_object()?.into();
        for index in 1..call.argument_count {
            let source = vm.get_argument(call, index);
            if !source.is_nullish() && source != Value::FALSE {
                visit_properties(vm, source, |vm, key, value| {
                    store_element(vm, StoreMode::Assign, target, key, value)
                })?;
            }
        }
        Ok(target)
    }),
    ("Object.freeze", |vm, call| {
        let value = vm.get_argument(call, 0);
        if let Some(id) = value.as_object() {
            detach_row(vm, id)?;
            // Compiled code cannot tell whether an object is frozen, because a write to one bails out.
            require(matches!(
                vm.heap.get_object(id).class,
                Class::Plain | Class::Dictionary(_) | Class::Array(_)
            ))?;
            vm.heap.get_object_mut(id).is_mutable = false;
        }
        Ok(value)
    }),
    ("Object.create", |vm, call| {
        require(vm.get_all_arguments(call) == [Value::NULL])?;
        Ok(vm.create_dictionary(vm.shapes.bare_dictionary)?.0)
    }),
    ("Object.getPrototypeOf", |vm, call| get_prototype(vm, vm.get_argument(call, 0))),
    // Classes of errors often repeat what their construction has done.
    ("Object.setPrototypeOf", |vm, call| {
        let [object, prototype] = vm.get_arguments(call);
        require(get_prototype(vm, object)? == prototype).map(|()| object)
    }),
    // The bundler restores the `name` of a function that it has renamed. Every use of a new function's `name` bails out.
    ("Object.defineProperty", |vm, call| {
        let [function, key, descriptor] = vm.get_arguments(call);
        require(vm.heap.get_object(function.require_object()?).shape == vm.shapes.function)?;
        require(vm.heap.strings.get_bytes(key.require_text()?) == b"name")?;
        require(get_prototype(vm, descriptor)? == vm.heap.shapes.get_shape(vm.shapes.dictionary).prototype)?;
        visit_properties(vm, descriptor, |vm, key, value| {
            match vm.heap.strings.get_bytes(key.require_text()?) {
                b"value" => value.require_text().map(drop),
                field => require(field == b"configurable" && value == Value::TRUE),
            }
        })
        .map(|()| function)
    }),
    // It only replaces `stack`, and every use of that bails out.
    ("Error.captureStackTrace", |vm, call| {
        let error = vm.get_argument(call, 0);
        let stack =
            vm.heap.locate_property(vm.heap.get_object(error.require_object()?).shape, vm.keys.stack)?;
        require(matches!(vm.heap.get_mutable_class(error)?, Class::Error))?;
        let Location::Accessors([getter, _]) = stack else { return bail_out() };
        require(matches!(vm.heap.get_class(getter), Some(Class::UnsupportedFunction { .. })))
            .map(|()| Value::UNDEFINED)
    }),
    ("Object.is", |vm, call| {
        let [left, right] = vm.get_arguments(call);
        Ok(if left.as_number().is_some() { left == right } else { vm.heap.is_strictly_equal(left, right) }
            .into())
    }),
    ("Object.hasOwn", |vm, call| {
        let [object, key] = vm.get_arguments(call);
        has_property(vm, object, key, false).map(Value::from)
    }),
    ("Object.prototype.hasOwnProperty", |vm, call| {
        has_property(vm, call.this, vm.get_argument(call, 0), false).map(Value::from)
    }),
    ("Object.prototype.valueOf", |_, call| call.this.require_object().map(Value::from)),
    ("Object.prototype.toString", |vm, call| {
        let class_name = match (call.this.get_kind(), vm.heap.get_class(call.this)) {
            (Kind::Undefined, _) => return vm.create_string("[object Undefined]"),
            (Kind::Null, _) => return vm.create_string("[object Null]"),
            (Kind::Bool(_), _) => "Boolean",
            (Kind::Number(_), _) => "Number",
            (Kind::String(_), _) => "String",
            (_, Some(Class::Array(_))) => "Array",
            (_, Some(Class::Date(_))) => "Date",
            (_, Some(Class::Error)) => "Error",
            (_, Some(Class::Plain | Class::Row(_) | Class::Dictionary(_))) => "Object",
            _ => return bail_out(),
        };
        require(get_property(vm, call.this, vm.keys.to_string_tag)?.is_undefined())?;
        vm.build_string(|_, output| write!(output, "[object {class_name}]").or_bail_out())
    }),
    ("Boolean", |vm, call| Ok(vm.heap.is_truthy(vm.get_argument(call, 0)).into())),
    ("Boolean.prototype.toString", |vm, call| {
        require(matches!(call.this.get_kind(), Kind::Bool(_)))?;
        format_primitive(vm, call.this).map(Value::from)
    }),
    ("Function.prototype.call", |vm, call| {
        let first_argument = call.first_argument + call.argument_count.min(1);
        vm.call_from_stack(call.this, vm.get_argument(call, 0), false, first_argument)
    }),
    ("Function.prototype.apply", |vm, call| match vm.get_arguments(call) {
        [this, Value::UNDEFINED | Value::NULL] => vm.call(call.this, this, &[]),
        [this, arguments] => vm.apply(call.this, this, false, arguments),
    }),
    ("Function.prototype.bind", bind_function),
    ("Function.prototype[Symbol.hasInstance]", has_instance),
    ("Reflect.has", |vm, call| {
        let [object, key] = vm.get_arguments(call);
        has_property(vm, object, key, true).map(Value::from)
    }),
    ("Reflect.get", |vm, call| {
        let [object, key] = vm.get_arguments(call);
        require(object.is_object() && call.argument_count == 2).and_then(|()| get_element(vm, object, key))
    }),
    ("Reflect.construct", |vm, call| {
        let [function, arguments, new_target] = vm.get_arguments(call);
        vm.apply(function, if call.argument_count > 2 { new_target } else { function }, true, arguments)
    }),
    ("Error", construct_error),
    ("new Error", construct_error),
    ("new TypeError", construct_error),
    ("new RangeError", construct_error),
    ("new SyntaxError", construct_error),
    ("new ReferenceError", construct_error),
    ("Error.prototype.toString", |vm, call| {
        let error = call.this.require_object()?.into();
        let name = get_property(vm, error, vm.keys.name)?.require_text()?;
        let message = get_property(vm, error, vm.keys.message)?.require_text()?;
        let separator = if name.count_bytes() == 0 || message.count_bytes() == 0 {
            Text::EMPTY
        } else {
            vm.heap.strings.create_text(": ")?
        };
        vm.build_string(|vm, output| {
            [name, separator, message].into_iter().try_for_each(|text| vm.append_text(text, output))
        })
    }),
    ("globalThis.structuredClone", |vm, call| {
        require(call.argument_count == 1)?;
        let copies = HashTable::new(vm.heap)?;
        clone_value(vm, vm.get_argument(call, 0), copies)
    }),
];

fn list_properties(vm: &mut Vm, call: &Call, create_item: fn(&mut Vm, Value, Value) -> Result) -> Result {
    let array = vm.create_array(&[])?;
    visit_properties(vm, vm.get_argument(call, 0), |vm, key, value| {
        create_item(vm, key, value).and_then(|item| vm.heap.push_item(array, item))
    })?;
    Ok(array)
}

fn bind_function(vm: &mut Vm, call: &Call) -> Result {
    // The engine reads the function's name and length, and gives the result its prototype.
    let (id, function_shape) = (call.this.require_object()?, vm.heap.shapes.get_shape(vm.shapes.function));
    let shape = vm.heap.get_shape(id);
    require(is_callable(vm.heap, call.this)? && shape.prototype == function_shape.prototype)?;
    require(!vm.heap.is_sealed(id) || shape.properties.iter().all(|property| property.accessors.is_none()))?;
    let items = vm.heap.allocate_items(1 + call.argument_count.max(1))?;
    for index in 0..items.length as usize {
        vm.heap.get_values_mut(items)[index] =
            index.checked_sub(1).map_or(call.this, |index| vm.get_argument(call, index));
    }
    vm.heap.create_instance(Class::Bound(items), vm.shapes.function, &[])
}

fn has_instance(vm: &mut Vm, call: &Call) -> Result {
    require(
        is_callable(vm.heap, call.this)? && !matches!(vm.heap.get_class(call.this), Some(Class::Bound(_))),
    )?;
    let mut object = vm.get_argument(call, 0);
    if object.is_object() {
        let prototype = get_property(vm, call.this, vm.keys.prototype)?.require_object()?;
        while object.is_object() {
            vm.charge_work(1)?;
            object = get_prototype(vm, object)?;
            if object == prototype.into() {
                return Ok(Value::TRUE);
            }
        }
    }
    Ok(Value::FALSE)
}

/// The error has no stack trace. Reading `stack` calls a getter of the engine, and so bails out.
fn construct_error(vm: &mut Vm, call: &Call) -> Result {
    let [message, options] = vm.get_arguments(call);
    let error = vm.create_this(
        Class::Error,
        if call.new_target.is_undefined() { call.function } else { call.new_target },
    )?;
    if !message.is_undefined() {
        let message = to_text(vm, message)?;
        add_hidden_property(vm, error, vm.keys.message, message.into())?;
    }
    if options.is_object() && has_property(vm, options, vm.keys.cause, true)? {
        let cause = get_property(vm, options, vm.keys.cause)?;
        add_hidden_property(vm, error, vm.keys.cause, cause)?;
    }
    Ok(error)
}

/// `copies` maps each object that was cloned to its copy.
fn clone_value(vm: &mut Vm, value: Value, copies: HashTable) -> Result {
    require(value.get_kind() != Kind::Symbol)?;
    let Some(id) = value.as_object() else { return Ok(value) };
    if let Some(copy) = copies.get_value(vm.heap, value)? {
        return Ok(copy);
    }
    let copy = match vm.heap.get_object(id).class {
        Class::Array(_) => vm.create_array(&[])?,
        Class::Plain | Class::Row(_) | Class::Dictionary(_)
            if vm.heap.get_shape(id).prototype == vm.program.intrinsics.object_prototype =>
        {
            vm.heap.create_instance(Class::Plain, vm.shapes.object, &[])?
        }
        _ => return bail_out(),
    };
    copies.set_value(vm.heap, value, copy)?;
    visit_properties(vm, value, |vm, key, item| {
        vm.run_nested(|vm| clone_value(vm, item, copies))
            .and_then(|item| store_element(vm, StoreMode::Define, copy, key, item))
    })?;
    Ok(copy)
}
