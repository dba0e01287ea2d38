//! Builds the heap from a dump. An item's id becomes its object's id, and whatever has no exact form becomes opaque.

use rustc_hash::FxHashMap;

use crate::builtins::{BUILTINS, BuiltinId};
use crate::dump::{self, Constant, Dump, Item};
use crate::exit::{OrBailOut, Result, bail_out, require};
use crate::heap::{Class, HashTable, Heap, Items, Layout, Property};
use crate::intrinsics::{BUILTINS_INDEX, find_intrinsic, get_root_object};
use crate::ir::FunctionId;
use crate::matcher::Matcher;
use crate::value::{ObjectId, Value};

/// An object with more ordinary properties becomes a dictionary.
const MAX_SHAPE_PROPERTIES: usize = 64;

pub(crate) struct Importer<'d> {
    pub(crate) dump: &'d Dump<'d>,
    pub(crate) heap: Heap,
    pub(crate) matchers: Vec<Matcher>,
    /// The closures of the top level, by [`FunctionId`].
    pub(crate) closures: Vec<&'d dump::Object>,
    /// The implementation of `new` for each builtin that has one.
    pub(crate) constructors: FxHashMap<ObjectId, BuiltinId>,
    /// The getter and the setter of each property whose value has no exact form.
    pub(crate) opaque: ObjectId,
}

impl<'d> Importer<'d> {
    pub(crate) fn import_dump(dump: &'d Dump<'d>) -> Result<Self> {
        let mut heap = Heap::default();
        let opaque_shape = heap.shapes.intern_shape(Layout::Opaque, Value::NULL, Vec::new())?;
        for _ in &dump.0 {
            heap.create_object(Class::Opaque, opaque_shape, 0)?;
        }
        let opaque = heap.create_object(Class::Opaque, opaque_shape, 0)?;
        let (mut functions, mut constructors) = (FxHashMap::default(), FxHashMap::default());
        for (index, (constant, builtin)) in
            get_root_object(dump, BUILTINS_INDEX)?.internals.iter().zip(&*BUILTINS).enumerate()
        {
            if let Constant::Item(id) = *constant {
                let ids = if builtin.path.starts_with("new ") { &mut constructors } else { &mut functions };
                ids.insert(ObjectId(id), BuiltinId(index as u32));
            }
        }
        let mut importer =
            Self { dump, heap, matchers: Vec::new(), closures: Vec::new(), constructors, opaque };
        for (index, item) in dump.0.iter().enumerate() {
            if let (Item::Object(object), id) = (item, ObjectId(index as u32)) {
                // After a failure the object is still opaque.
                let _ = importer.import_object(id, object, functions.get(&id).copied());
            }
        }
        require(!importer.heap.shapes.is_full())?;
        importer.heap.seal();
        Ok(importer)
    }

    pub(crate) fn import_constant(&mut self, constant: &Constant) -> Result {
        Ok(match constant {
            Constant::Unsupported => return bail_out(),
            Constant::Undefined => Value::UNDEFINED,
            Constant::Null => Value::NULL,
            Constant::Bool(value) => (*value).into(),
            Constant::Number(number) => (*number).into(),
            Constant::BigInt(integer) => self.heap.create_bigint(*integer)?,
            Constant::String(units) => {
                self.heap.strings.intern_text(&String::from_utf16(units).or_bail_out()?)?.into()
            }
            Constant::Item(id) => match self.dump.get_item(constant) {
                Some(Item::Symbol) => Value::from_symbol_id(*id),
                Some(Item::Object(_) | Item::Opaque) => ObjectId(*id).into(),
                _ => return bail_out(),
            },
        })
    }

    /// Returns the index of a new matcher.
    pub(crate) fn import_matcher(&mut self, bytecode: Value) -> Result<u32> {
        let bytes =
            self.heap.strings.get_str(bytecode.require_text()?).chars().map(|character| character as u8);
        self.matchers.push(Matcher::new(bytes.collect())?);
        Ok(self.matchers.len() as u32 - 1)
    }

    fn import_items(&mut self, constants: &[Constant]) -> Result<Items> {
        let items = self.heap.allocate_items(constants.len())?;
        for (index, constant) in constants.iter().enumerate() {
            self.heap.get_values_mut(items)[index] = self.import_constant(constant)?;
        }
        Ok(items)
    }

    fn import_table(&mut self, constants: &[Constant]) -> Result<HashTable> {
        let table = HashTable::new(&mut self.heap)?;
        for [key, value] in constants.as_chunks().0 {
            let (key, value) = (self.import_constant(key)?, self.import_constant(value)?);
            table.set_value(&mut self.heap, key, value)?;
        }
        Ok(table)
    }

    fn import_class(&mut self, object: &'d dump::Object) -> Result<Class> {
        // Builtins assume that an instance of their class overrides nothing.
        let require_unmodified = |class_name, allowed_key| {
            require(object.prototype == *find_intrinsic(self.dump, class_name)?)?;
            require(object.properties.iter().all(|property| property.key.is_string(allowed_key)))
        };
        Ok(match object.class {
            dump::Class::Plain => Class::Plain,
            dump::Class::Error => Class::Error,
            dump::Class::Builtin => Class::UnsupportedFunction { is_host_function: false },
            dump::Class::HostFunction => Class::UnsupportedFunction { is_host_function: true },
            dump::Class::Wrapper => Class::Opaque,
            dump::Class::Function => {
                if self.dump.get_bytecode(&object.internals[0]).is_some_and(|bytecode| bytecode.is_generator)
                {
                    let property =
                        object.properties.iter().find(|property| property.key.is_string("prototype"));
                    let prototype = self.dump.get_object(&property.or_bail_out()?.value).or_bail_out()?;
                    require(
                        prototype.class == dump::Class::Plain
                            && prototype.properties.is_empty()
                            && prototype.prototype == *find_intrinsic(self.dump, "Generator")?,
                    )?;
                }
                self.closures.push(object);
                Class::Function { id: FunctionId(self.closures.len() as u32 - 1), captures: 0 }
            }
            dump::Class::Bound => Class::Bound(self.import_items(&object.internals)?),
            dump::Class::Array => {
                require_unmodified("Array", "raw")?;
                Class::Array(self.import_items(&object.internals)?)
            }
            dump::Class::Map => {
                require_unmodified("Map", "")?;
                Class::Map(self.import_table(&object.internals)?)
            }
            dump::Class::Set => {
                require_unmodified("Set", "")?;
                Class::Set(self.import_table(&object.internals)?)
            }
            dump::Class::Date => {
                require_unmodified("Date", "")?;
                Class::Date(self.import_constant(&object.internals[0])?.require_number()?)
            }
            dump::Class::RegExp => {
                require_unmodified("RegExp", "lastIndex")?;
                require(
                    object
                        .properties
                        .iter()
                        .all(|property| property.is_writable && property.value == Constant::Number(0.0)),
                )?;
                let bytecode = self.import_constant(&object.internals[0])?;
                Class::RegExp { index: self.import_matcher(bytecode)?, last_index: 0 }
            }
        })
    }

    fn import_property(&mut self, source: &dump::Property) -> Result<(Property, Value)> {
        let dump::Property { is_enumerable, is_writable, .. } = *source;
        let setter = source.setter.as_ref().map(|setter| self.import_constant(setter)).transpose();
        let (accessors, value) = match (self.import_constant(&source.value), setter) {
            (Ok(value), Ok(None)) => (None, value),
            (Ok(getter), Ok(Some(setter))) => (Some([getter, setter]), Value::UNDEFINED),
            _ => (Some([self.opaque.into(); 2]), Value::UNDEFINED),
        };
        Ok((
            Property { key: self.import_constant(&source.key)?, is_enumerable, is_writable, accessors },
            value,
        ))
    }

    fn import_object(
        &mut self,
        id: ObjectId,
        source: &'d dump::Object,
        builtin: Option<BuiltinId>,
    ) -> Result<()> {
        let mut class = match builtin {
            Some(builtin) => Class::Builtin(builtin),
            None if source.class == dump::Class::Array
                && Constant::Item(id.0) == *find_intrinsic(self.dump, "Array")? =>
            {
                require(source.internals.is_empty()).map(|()| Class::Opaque)?
            }
            None => self.import_class(source)?,
        };
        // A shape lacks the indexes and the length that an object would inherit from an array.
        let inherits_from_array = self
            .dump
            .get_object(&source.prototype)
            .is_some_and(|prototype| prototype.class == dump::Class::Array);
        require(!inherits_from_array || matches!(class, Class::Array(_)))?;
        let prototype = self.import_constant(&source.prototype)?;
        let (mut properties, mut values): (Vec<_>, Vec<_>) =
            source.properties.iter().map(|property| self.import_property(property)).collect::<Result<_>>()?;
        if source.class == dump::Class::Array && matches!(class, Class::Opaque) {
            // The dump lists no `length`, and `Array.prototype` has no items to count.
            let key = self.heap.strings.intern_text("length")?.into();
            properties.push(Property { key, is_enumerable: false, is_writable: true, accessors: None });
            values.push(0.0.into());
        }
        let is_index = |property: &Property| {
            property.key.as_text().and_then(|key| self.heap.strings.parse_array_index(key)).is_some()
        };
        let has_index = properties.iter().any(is_index);
        let mut layout =
            if matches!(class, Class::Plain | Class::Error) { Layout::Extensible } else { Layout::Fixed };
        if (has_index || properties.len() > MAX_SHAPE_PROPERTIES)
            && matches!(class, Class::Plain)
            && properties.iter().all(Property::is_readable_as_ordinary)
        {
            let table = HashTable::new(&mut self.heap)?;
            for (property, value) in properties.drain(..).zip(values.drain(..)) {
                table.set_value(&mut self.heap, property.key, value)?;
            }
            (class, layout) = (Class::Dictionary(table), Layout::Dictionary);
        } else {
            require(!has_index)?;
        }
        let shape = self.heap.shapes.intern_shape(
            layout,
            if prototype.is_object() { prototype } else { Value::NULL },
            properties,
        )?;
        let slots = self.heap.allocate_items(values.len())?;
        self.heap.get_values_mut(slots).copy_from_slice(&values);
        let object = self.heap.get_object_mut(id);
        (object.class, object.shape, object.first_slot, object.is_constructor) =
            (class, shape, slots.start, source.is_constructor);
        Ok(())
    }
}
