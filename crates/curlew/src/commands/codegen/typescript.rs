//! Generates the functions whose results `@curlew/client` takes as calls and room addresses.

use curlew_types::{Field, Manifest, PrimaryKey, Procedure, ProcedureKind, Room, RoomKey, Type};

use super::names::{NameScope, convert_to_pascal_case};
use super::{
    Application, Codec, Direction, GENERATED_NOTICE, find_row_table, get_argument_fields, get_key_types,
    quote_string,
};

/// The second line of the output for [`Codec::Msgpack`].
pub const MSGPACK_NOTICE: &str = "// For a client with msgpackCodec.";

const RESERVED_NAMES: &str = "curlew Json TableChange Record ReadonlyArray Uint8Array arguments await break case
    catch class const continue debugger default delete do else enum eval export exports extends false finally for
    function if implements import in instanceof interface let new null package private protected public require
    return static super switch this throw true try typeof undefined var void while with yield";

struct Generator<'a> {
    manifest: &'a Manifest,
    codec: Codec,
    names: NameScope,
    /// The name of each table's row type.
    row_names: Vec<String>,
}

pub fn generate_module(application: &Application, codec: Codec) -> String {
    let manifest = &application.manifest;
    let mut names = NameScope::new(RESERVED_NAMES);
    let allocate_row_name = |name| names.allocate_name(&format!("{}Row", convert_to_pascal_case(name)));
    let row_names = manifest.tables.iter().map(|table| &*table.name).map(allocate_row_name).collect();
    let mut generator = Generator { manifest, codec, names, row_names };
    let codec_notice = if codec == Codec::Msgpack { format!("\n{MSGPACK_NOTICE}") } else { String::new() };
    let mut sections = vec![
        format!("// {GENERATED_NOTICE}{codec_notice}"),
        r#"import type * as curlew from "@curlew/client";"#.to_owned(),
        "export type Json = null | boolean | number | string | Json[] | { [key: string]: Json };".to_owned(),
    ];
    for (table, name) in manifest.tables.iter().zip(&generator.row_names) {
        let members = generator.format_members(&table.fields, Direction::Received);
        sections.push(format!("export interface {name} {{\n  {};\n}}", members.join(";\n  ")));
    }
    sections.extend(generator.format_change_type(application.may_publish_views));
    sections.extend(manifest.procedures.iter().map(|procedure| generator.format_procedure(procedure)));
    sections.extend(manifest.rooms.iter().map(|room| generator.format_room(room)));
    sections.join("\n\n") + "\n"
}

impl Generator<'_> {
    /// The declarations do not say which rooms a table publishes to, so each room has this union.
    fn format_change_type(&self, may_publish_views: bool) -> Option<String> {
        let tables = self.manifest.tables.iter().zip(&self.row_names);
        let mut union = String::new();
        for (table, row_name) in tables.filter(|(table, _)| table.is_published) {
            let key_types = get_key_types(table).map(|key| self.format_type(key, Direction::Received));
            let mut key = key_types.collect::<Vec<_>>().join(", ");
            if let PrimaryKey::Tuple(_) = table.primary_key {
                key = format!("[{key}]");
            }
            let row = if may_publish_views { "Record<string, unknown>" } else { row_name };
            union += &format!("\n  | curlew.RowChange<{row}, {key}, {}>", quote_string(&table.name));
        }
        (!union.is_empty()).then(|| format!("export type TableChange ={union};"))
    }

    fn format_procedure(&mut self, Procedure { name, kind, args, returns, .. }: &Procedure) -> String {
        let (call_type, kind) = match kind {
            ProcedureKind::Query => ("QueryCall", "query"),
            ProcedureKind::Mutation => ("MutationCall", "mutation"),
        };
        let is_optional = get_argument_fields(args).iter().all(|field| Direction::Sent.is_optional(field));
        let default = if is_optional { " = {}" } else { "" };
        let args = self.format_type(args, Direction::Sent);
        let result = returns
            .as_ref()
            .map_or("unknown".to_owned(), |returns| self.format_type(returns, Direction::Received));
        format!(
            "export function {}(args: {args}{default}): curlew.{call_type}<{result}> {{\n  \
             return {{ kind: \"{kind}\", name: {}, args }};\n}}",
            self.names.allocate_name(name),
            quote_string(name),
        )
    }

    fn format_room(&mut self, Room { name, address_name, key, events, .. }: &Room) -> String {
        let mut members = self.format_members(events, Direction::Received);
        if self.manifest.tables.iter().any(|table| table.is_published) {
            members.push("$change: TableChange".to_owned());
        }
        let keyed_address = format!("{} + key", quote_string(&format!("{address_name}:")));
        let (parameter, address) = match key {
            RoomKey::None => (String::new(), quote_string(address_name)),
            RoomKey::Untyped => ("key: string | number".to_owned(), keyed_address),
            RoomKey::Typed(key) => {
                (format!("key: {}", self.format_type(key, Direction::Sent)), keyed_address)
            }
        };
        format!(
            "export function {}({parameter}): curlew.RoomAddress<{}> {{\n  return {address};\n}}",
            self.names.allocate_name(name),
            format_object(&members),
        )
    }

    fn format_members(&self, fields: &[Field], direction: Direction) -> Vec<String> {
        let format_member = |field: &Field| {
            let is_identifier = field.name.starts_with(|character: char| character.is_ascii_alphabetic())
                && field.name.chars().all(|character| character.is_ascii_alphanumeric() || character == '_');
            let name = if is_identifier { field.name.to_string() } else { quote_string(&field.name) };
            let value_type = self.format_type(&field.value_type, direction);
            if direction.is_optional(field) {
                format!("{name}?: {value_type} | undefined")
            } else {
                format!("{name}: {value_type}")
            }
        };
        fields.iter().map(format_member).collect()
    }

    fn format_type(&self, value_type: &Type, direction: Direction) -> String {
        let is_received = direction == Direction::Received;
        match value_type {
            Type::Int | Type::Serial | Type::Float => "number".to_owned(),
            Type::BigInt | Type::Bytes if is_received && self.codec == Codec::Json => "string".to_owned(),
            Type::BigInt => "bigint".to_owned(),
            Type::Bytes => "Uint8Array".to_owned(),
            Type::String => "string".to_owned(),
            Type::Bool => "boolean".to_owned(),
            Type::Json => "Json".to_owned(),
            Type::Enum(values) => {
                values.iter().map(|value| quote_string(value)).collect::<Vec<_>>().join(" | ")
            }
            Type::Nullable(inner) => format!("{} | null", self.format_type(inner, direction)),
            Type::Default { inner, .. } => self.format_type(inner, direction),
            Type::Array(item) => match self.format_type(item, direction) {
                item if !is_received => format!("ReadonlyArray<{item}>"),
                item if item.contains('|') => format!("({item})[]"),
                item => format!("{item}[]"),
            },
            Type::Object(fields) => match find_row_table(self.manifest, fields).filter(|_| is_received) {
                Some(index) => self.row_names[index].clone(),
                None => format_object(&self.format_members(fields, direction)),
            },
        }
    }
}

fn format_object(members: &[String]) -> String {
    if members.is_empty() {
        "Record<string, never>".to_owned()
    } else {
        format!("{{ {} }}", members.join("; "))
    }
}
