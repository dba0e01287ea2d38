//! Generates the functions whose results the Python client takes as calls and room addresses.

use curlew_types::{Field, Manifest, PrimaryKey, Procedure, ProcedureKind, Room, RoomKey, Type};

use super::names::{NameScope, convert_to_pascal_case, convert_to_snake_case};
use super::{
    Application, Direction, GENERATED_NOTICE, find_row_table, get_argument_fields, get_key_types,
    quote_string,
};

/// Other names are qualified, so that an application's `list` or `int` shadows nothing.
const RESERVED_NAMES: &str = "curlew False None True and as assert async await break class continue def del elif
    else except finally for from global if import in is lambda nonlocal not or pass raise return try while with
    yield";

const PREAMBLE: &str = r#"import builtins as _b
import collections.abc as _abc
import enum as _enum
import typing as _t

import curlew


class _Omitted(_enum.Enum):
    OMITTED = 0


def _drop_omitted(args: _b.dict[_b.str, _b.object]) -> _b.dict[_b.str, _b.object]:
    return {name: value for name, value in args.items() if value is not _Omitted.OMITTED}


def _format_key(key: _b.object) -> _b.str:
    return _b.str(key.value if _b.isinstance(key, _enum.Enum) else key)"#;

struct Generator<'a> {
    manifest: &'a Manifest,
    names: NameScope,
    /// The name of each table's row type, once all are defined.
    row_names: Vec<String>,
    /// The definitions so far. Each follows those that it uses.
    sections: Vec<String>,
}

pub fn generate_module(application: &Application) -> String {
    let manifest = &application.manifest;
    let sections = vec![format!("\"\"\"{GENERATED_NOTICE}\"\"\"\n\n{PREAMBLE}")];
    let mut generator =
        Generator { manifest, names: NameScope::new(RESERVED_NAMES), row_names: Vec::new(), sections };
    let mut row_names = Vec::new();
    for table in &manifest.tables {
        let name = format!("{}Row", convert_to_pascal_case(&table.name));
        row_names.push(generator.define_object(&name, &table.fields, Direction::Received));
    }
    generator.row_names = row_names;
    let change_types = generator.define_change_types(application.may_publish_views);
    manifest.procedures.iter().for_each(|procedure| generator.define_procedure(procedure));
    manifest.rooms.iter().for_each(|room| generator.define_room(room, &change_types));
    generator.sections.join("\n\n\n") + "\n"
}

impl Generator<'_> {
    /// Returns the name of a new `TypedDict`. The functional syntax allows any field name.
    fn define_typed_dict(&mut self, name: &str, members: &[(&str, String)]) -> String {
        let name = self.names.allocate_name(name);
        let format_member =
            |(name, value_type): &(&str, String)| format!("    {}: {value_type},\n", quote_string(name));
        let members: String = members.iter().map(format_member).collect();
        self.sections.push(format!("{name} = _t.TypedDict(\"{name}\", {{\n{members}}})"));
        name
    }

    fn define_object(&mut self, name: &str, fields: &[Field], direction: Direction) -> String {
        let mut members = Vec::new();
        for field in fields {
            let value_type = self.format_field_type(name, field, direction);
            let is_optional = direction.is_optional(field);
            members.push((
                &*field.name,
                if is_optional { format!("_t.NotRequired[{value_type}]") } else { value_type },
            ));
        }
        self.define_typed_dict(name, &members)
    }

    /// The declarations do not say which rooms a table publishes to, so each room has all of these.
    fn define_change_types(&mut self, may_publish_views: bool) -> Vec<String> {
        let mut change_types = Vec::new();
        for (index, table) in self.manifest.tables.iter().enumerate().filter(|(_, table)| table.is_published)
        {
            let key_types = get_key_types(table).map(|key| self.format_type("Key", key, Direction::Received));
            let mut key = key_types.collect::<Vec<_>>().join(" | ");
            if let PrimaryKey::Tuple(_) = table.primary_key {
                key = format!("_b.list[{key}]");
            }
            let row = if may_publish_views { "_b.dict[_b.str, _b.object]" } else { &self.row_names[index] };
            let members = [
                ("table", format!("_t.Literal[{}]", quote_string(&table.name))),
                ("key", key),
                ("row", format!("{row} | None")),
            ];
            let name = format!("{}Change", convert_to_pascal_case(&table.name));
            change_types.push(self.define_typed_dict(&name, &members));
        }
        change_types
    }

    fn define_procedure(&mut self, Procedure { name, kind, args, returns, .. }: &Procedure) {
        let type_prefix = convert_to_pascal_case(name);
        let mut parameter_names = NameScope::new(RESERVED_NAMES);
        let (mut parameters, mut entries) = (Vec::new(), Vec::new());
        for field in get_argument_fields(args) {
            let parameter = parameter_names.allocate_name(&convert_to_snake_case(&field.name));
            let value_type = self.format_field_type(&type_prefix, field, Direction::Sent);
            let default =
                if Direction::Sent.is_optional(field) { " | _Omitted = _Omitted.OMITTED" } else { "" };
            parameters.push(format!("{parameter}: {value_type}{default}"));
            entries.push(format!("{}: {parameter}", quote_string(&field.name)));
        }
        if !parameters.is_empty() {
            parameters.insert(0, "*".to_owned());
        }
        let result = returns.as_ref().map_or("_b.object".to_owned(), |returns| {
            self.format_type(&format!("{type_prefix}Result"), returns, Direction::Received)
        });
        let call_type = match kind {
            ProcedureKind::Query => "curlew.QueryCall",
            ProcedureKind::Mutation => "curlew.MutationCall",
        };
        self.sections.push(format!(
            "def {}({}) -> {call_type}[{result}]:\n    return {call_type}({}, _drop_omitted({{{}}}))",
            self.names.allocate_name(&convert_to_snake_case(name)),
            parameters.join(", "),
            quote_string(name),
            entries.join(", "),
        ));
    }

    fn define_room(&mut self, Room { name, address_name, key, events, .. }: &Room, change_types: &[String]) {
        let format_event =
            |name: &str, data: String| format!("curlew.Event[_t.Literal[{}], {data}]", quote_string(name));
        let type_prefix = convert_to_pascal_case(name);
        let mut event_types: Vec<String> = (events.iter())
            .map(|event| {
                format_event(&event.name, self.format_field_type(&type_prefix, event, Direction::Received))
            })
            .collect();
        if !change_types.is_empty() {
            event_types.push(format_event("$change", change_types.join(" | ")));
        }
        let event_union =
            if event_types.is_empty() { "_t.Never".to_owned() } else { event_types.join(" | ") };
        let keyed_address = format!("{} + _format_key(key)", quote_string(&format!("{address_name}:")));
        let (parameter, address) = match key {
            RoomKey::None => (String::new(), quote_string(address_name)),
            RoomKey::Untyped => ("key: _b.str | _b.int".to_owned(), keyed_address),
            RoomKey::Typed(key) => (
                format!("key: {}", self.format_type("Key", key, Direction::Sent)),
                if *key.strip_modifiers().0 == Type::Bool {
                    keyed_address + ".lower()"
                } else {
                    keyed_address
                },
            ),
        };
        self.sections.push(format!(
            "def {}({parameter}) -> curlew.Room[{event_union}]:\n    return curlew.Room({address})",
            self.names.allocate_name(&convert_to_snake_case(name)),
        ));
    }

    fn format_field_type(&mut self, parent_name: &str, field: &Field, direction: Direction) -> String {
        let name = format!("{parent_name}{}", convert_to_pascal_case(&field.name));
        self.format_type(&name, &field.value_type, direction)
    }

    /// An object within `value_type` is defined as `name`.
    fn format_type(&mut self, name: &str, value_type: &Type, direction: Direction) -> String {
        let is_received = direction == Direction::Received;
        match value_type {
            Type::Int | Type::Serial | Type::BigInt => "_b.int".to_owned(),
            Type::Float => "_b.float".to_owned(),
            Type::Bytes => "_b.bytes".to_owned(),
            Type::String => "_b.str".to_owned(),
            Type::Bool => "_b.bool".to_owned(),
            Type::Json => "_t.Any".to_owned(),
            Type::Enum(values) => {
                let literals: Vec<_> = values.iter().map(|value| quote_string(value)).collect();
                format!("_t.Literal[{}]", literals.join(", "))
            }
            Type::Nullable(inner) => format!("{} | None", self.format_type(name, inner, direction)),
            Type::Default { inner, .. } => self.format_type(name, inner, direction),
            Type::Array(item) => {
                let container = if is_received { "_b.list" } else { "_abc.Sequence" };
                format!("{container}[{}]", self.format_type(name, item, direction))
            }
            Type::Object(fields) => {
                let table_index = find_row_table(self.manifest, fields).filter(|_| is_received);
                let row_name = table_index.and_then(|index| self.row_names.get(index).cloned());
                row_name.unwrap_or_else(|| self.define_object(name, fields, direction))
            }
        }
    }
}
