//! The values of a loaded bundle that Rust refers to: the prelude, and each declaration of the catalog.

use std::collections::BTreeMap;

use curlew_types::{Catalog, Name, TableId, TaskId, Type};
use rustc_hash::FxHashMap;

use crate::call::Native;
use crate::engine::{Atom, Kind, Pinned, Scope, Thrown, Value};

/// The values of `prelude/context.js`.
#[derive(Clone, Copy)]
pub(crate) struct Prelude {
    pub(crate) ctx: Pinned,
    pub(crate) create_error: Pinned,
    pub(crate) classify_error: Pinned,
}

impl Prelude {
    /// Runs the prelude's scripts in a new runtime. It also returns the object of `prelude/context.js`.
    pub(crate) fn install(scope: Scope<'_>) -> Result<(Self, Value<'_>), Thrown> {
        let natives = scope.create_object()?;
        for (id, (_, name)) in Native::ALL.iter().enumerate() {
            natives.define_property(&name.to_string_lossy(), scope.create_native(id, name)?)?;
        }
        natives.define_property("checkStack", scope.create_stack_check()?)?;
        scope.evaluate(include_str!("prelude/builtins.js"), c"builtins.js")?.call([&natives])?;
        let object = scope.evaluate(include_str!("prelude/context.js"), c"context.js")?.call([&natives])?;
        let pin_property = |name| object.get_property(name).map(|value| scope.pin_value(value));
        let prelude = Self {
            ctx: pin_property("ctx")?,
            create_error: pin_property("createError")?,
            classify_error: pin_property("classifyError")?,
        };
        Ok((prelude, object))
    }
}

/// What a declaration's object stands for when it is passed to `ctx`.
pub(crate) enum Declaration {
    Table(TableBinding),
    Room(Name),
    Task(TaskId),
}

pub(crate) struct TableBinding {
    pub(crate) id: TableId,
    /// The name of each live column.
    pub(crate) column_names: Vec<Atom>,
}

/// The functions of a procedure, task or room.
#[derive(Clone, Copy)]
pub(crate) struct Functions {
    pub(crate) handler: Option<Pinned>,
    pub(crate) access: Option<Pinned>,
}

/// Both maps are only looked up, so their order has no effect.
#[derive(Default)]
pub(crate) struct Bindings {
    /// By the address of the declaration's object, which is pinned.
    declarations: FxHashMap<usize, Declaration>,
    /// By the export's name.
    functions: FxHashMap<Name, Functions>,
}

impl Bindings {
    /// Binds `catalog` to `exports`, the object of the bundle's declarations.
    pub(crate) fn new<'s>(scope: Scope<'s>, exports: &Value<'s>, catalog: &Catalog) -> Result<Self, Thrown> {
        let mut bindings = Self::default();
        let mut bind_export = |name: &Name, declaration: Option<Declaration>| {
            let object = exports.get_property(name)?;
            let pin_function = |name| {
                let value = object.get_property(name)?;
                Ok((value.get_kind() == Kind::Object).then(|| scope.pin_value(value)))
            };
            let functions = Functions { handler: pin_function("handler")?, access: pin_function("access")? };
            bindings.functions.insert(name.clone(), functions);
            bindings.declarations.extend(declaration.map(|declaration| (object.get_address(), declaration)));
            scope.pin_value(object);
            Ok(())
        };
        let mut shapes = ShapeKeeper { scope, atoms: BTreeMap::new() };
        for table in catalog.tables() {
            let column_names =
                shapes.keep_shape(table.columns().map(|column| (&column.name, &column.value_type)))?;
            bind_export(&table.name, Some(Declaration::Table(TableBinding { id: table.id, column_names })))?;
        }
        for room in catalog.rooms() {
            room.events.iter().try_for_each(|event| shapes.keep_type(&event.value_type))?;
            bind_export(&room.name, Some(Declaration::Room(room.name.clone())))?;
        }
        for task in catalog.tasks() {
            shapes.keep_type(&task.args)?;
            bind_export(&task.name, Some(Declaration::Task(task.id)))?;
        }
        for procedure in catalog.procedures() {
            shapes.keep_type(&procedure.args)?;
            bind_export(&procedure.name, None)?;
        }
        Ok(bindings)
    }

    pub(crate) fn get_declaration(&self, object: &Value<'_>) -> Option<&Declaration> {
        self.declarations.get(&object.get_address())
    }

    pub(crate) fn get_functions(&self, name: &str) -> Option<Functions> {
        self.functions.get(name).copied()
    }
}

/// Interns the names of declared fields, and keeps the engine's shapes of declared objects alive.
///
/// Adding a property is a hash lookup if some live object has the resulting shape, and otherwise copies a shape.
struct ShapeKeeper<'s> {
    scope: Scope<'s>,
    atoms: BTreeMap<Name, Atom>,
}

impl ShapeKeeper<'_> {
    /// The properties up to which shapes are kept. Their memory grows with the square of this.
    const MAX_PROPERTY_COUNT: usize = 32;

    fn keep_type(&mut self, value_type: &Type) -> Result<(), Thrown> {
        match value_type.strip_modifiers().0 {
            Type::Array(item_type) => self.keep_type(item_type),
            Type::Object(fields) => {
                self.keep_shape(fields.iter().map(|field| (&field.name, &field.value_type))).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// Returns the atom of each of `fields`.
    fn keep_shape<'a>(
        &mut self,
        fields: impl Iterator<Item = (&'a Name, &'a Type)>,
    ) -> Result<Vec<Atom>, Thrown> {
        let mut atoms = Vec::new();
        for (name, value_type) in fields {
            self.keep_type(value_type)?;
            if !self.atoms.contains_key(name) {
                self.atoms.insert(name.clone(), self.scope.pin_atom(name)?);
            }
            atoms.push(self.atoms[name]);
            if atoms.len() <= Self::MAX_PROPERTY_COUNT {
                let object = self.scope.create_object()?;
                atoms.iter().try_for_each(|&atom| object.define_interned(atom, self.scope.create_null()))?;
                self.scope.pin_value(object);
            }
        }
        Ok(atoms)
    }
}
