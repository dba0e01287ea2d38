//! The values of a loaded bundle that Rust refers to: the prelude, and each declaration of the catalog.

use std::ffi::CStr;

use curlew_types::{Catalog, Name, TableId, TaskId};
use rustc_hash::FxHashMap;

use crate::decode::{Decoder, DecoderBuilder};
use crate::engine::{Kind, Pinned, Scope, Thrown, Value};
use crate::natives::Native;
use crate::rows::RowConverter;

/// The export whose handler runs the tables' `publish` functions. `sdk/server/src/link.ts` adds it.
pub(crate) const PUBLISH_EXPORT: &str = "(publish)";

/// The names of the common options. An object is encoded faster if all of its names are interned.
const OPTION_NAMES: &[&str] =
    &["index", "prefix", "from", "to", "after", "limit", "order", "key", "atMs", "delayMs", "everyMs"];

/// The code and file name of each script that returns globals. A script may use the globals of earlier ones.
const GLOBAL_SCRIPTS: [(&str, &CStr); 5] = [
    (include_str!("prelude/url.js"), c"url.js"),
    (include_str!("prelude/encoding.js"), c"encoding.js"),
    (include_str!("prelude/clone.js"), c"clone.js"),
    (include_str!("prelude/crypto.js"), c"crypto.js"),
    (include_str!("prelude/intl.js"), c"intl.js"),
];

/// The globals of the release that wrote stored format 001.
const FIRST_RELEASE_GLOBAL_SCRIPT: (&str, &CStr) =
    ("(natives) => ({ crypto: { randomUUID: natives.getRandomUuid } })", c"crypto.js");

/// The web platform's globals that a bundle sees.
#[derive(Clone, Copy)]
pub(crate) enum Globals {
    Current,
    /// For a stored bundle that detects a newer global, and then uses a part of it that is not supported.
    FirstRelease,
}

/// The values of `prelude/context.js`.
#[derive(Clone, Copy)]
pub(crate) struct Prelude {
    pub(crate) ctx: Pinned,
    pub(crate) create_error: Pinned,
    pub(crate) classify_error: Pinned,
}

impl Prelude {
    /// Runs the prelude's scripts in a new runtime. It also returns the native functions and the object of `prelude/context.js`.
    pub(crate) fn install(scope: Scope<'_>, globals: Globals) -> Result<(Self, [Value<'_>; 2]), Thrown> {
        let natives = scope.create_object()?;
        for (id, (_, name)) in Native::ALL.iter().enumerate() {
            natives.define_property(&name.to_string_lossy(), scope.create_native(id, name)?)?;
        }
        natives.define_property("checkStack", scope.create_stack_check()?)?;
        let define_globals =
            scope.evaluate(include_str!("prelude/builtins.js"), c"builtins.js")?.call([&natives])?;
        let scripts = match globals {
            Globals::Current => &GLOBAL_SCRIPTS[..],
            Globals::FirstRelease => &[FIRST_RELEASE_GLOBAL_SCRIPT],
        };
        for (code, file_name) in scripts {
            define_globals.call([&scope.evaluate(code, file_name)?.call([&natives])?])?;
        }
        let object = scope.evaluate(include_str!("prelude/context.js"), c"context.js")?.call([&natives])?;
        let pin_property = |name| object.get_property(name).map(|value| scope.pin_value(value));
        let prelude = Self {
            ctx: pin_property("ctx")?,
            create_error: pin_property("createError")?,
            classify_error: pin_property("classifyError")?,
        };
        Ok((prelude, [natives, object]))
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
    pub(crate) converter: RowConverter,
}

/// The functions of a procedure, task or room.
pub(crate) struct Functions {
    pub(crate) handler: Option<Pinned>,
    pub(crate) access: Option<Pinned>,
    pub(crate) arguments: Decoder,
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
        let mut bind_export = |name: &Name, declaration: Option<Declaration>, arguments: Decoder| {
            let object = exports.get_property(name)?;
            let pin_function = |name| {
                let value = object.get_property(name)?;
                Ok((value.get_kind() == Kind::Object).then(|| scope.pin_value(value)))
            };
            let functions =
                Functions { handler: pin_function("handler")?, access: pin_function("access")?, arguments };
            bindings.functions.insert(name.clone(), functions);
            bindings.declarations.extend(declaration.map(|declaration| (object.get_address(), declaration)));
            scope.pin_value(object);
            Ok(())
        };
        let mut decoders = DecoderBuilder::new(scope);
        OPTION_NAMES.iter().try_for_each(|name| scope.pin_atom(name).map(drop))?;
        for table in catalog.tables() {
            let converter = RowConverter::new(&mut decoders, table)?;
            bind_export(
                &table.name,
                Some(Declaration::Table(TableBinding { id: table.id, converter })),
                Decoder::Untyped,
            )?;
        }
        for room in catalog.rooms() {
            room.events.iter().try_for_each(|event| decoders.build_decoder(&event.value_type).map(drop))?;
            bind_export(&room.name, Some(Declaration::Room(room.name.clone())), Decoder::Untyped)?;
        }
        for task in catalog.tasks() {
            bind_export(&task.name, Some(Declaration::Task(task.id)), decoders.build_decoder(&task.args)?)?;
        }
        for procedure in catalog.procedures() {
            procedure.returns.iter().try_for_each(|returns| decoders.build_decoder(returns).map(drop))?;
            bind_export(&procedure.name, None, decoders.build_decoder(&procedure.args)?)?;
        }
        for callback in catalog.list_callbacks() {
            bind_export(&callback.procedure.name, None, Decoder::Untyped)?;
        }
        if catalog.tables().any(|table| table.is_published) {
            bind_export(&PUBLISH_EXPORT.into(), None, Decoder::Untyped)?;
        }
        Ok(bindings)
    }

    pub(crate) fn get_declaration(&self, object: &Value<'_>) -> Option<&Declaration> {
        self.declarations.get(&object.get_address())
    }

    pub(crate) fn get_functions(&self, name: &str) -> Option<&Functions> {
        self.functions.get(name)
    }
}
