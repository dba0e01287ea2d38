//! Type checking, the encodings of rows and keys, deploy planning, the stored catalog, and the dotenv format.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::sync::LazyLock;

use curlew_types::msgpack::{self, Reader, Token};
use curlew_types::{
    Catalog, Dialect, Environment, Manifest, TableSchema, Type, check_payload, json, plan_deploy,
};
use rmpv::Value;

use crate::values::read_reference_value;
use crate::{bound_allocation, transcode_json};

/// A manifest with every kind of type, key and room.
pub(crate) const MANIFEST: &str = include_str!("manifest.json");

const OBJECTS: [&str; 2] = [
    r#"{"id": 300, "name": "a\u0000b", "state": "open", "rank": 1.5, "big": "-9", "blob": "AP8=", "flag": true,
        "stops": [{"note": null, "zone": 1}, {"zone": -70000}], "extra": {"a": [1, null]}}"#,
    r#"{"name": "a", "rank": -2, "id": -1, "big": "9223372036854775807", "blob": "", "flag": false}"#,
];

pub(crate) static CATALOG: LazyLock<Catalog> =
    LazyLock::new(|| plan_deploy(&Catalog::default(), parse_manifest(), &[]).unwrap().catalog);

/// The object type with the fields of the table `jobs`.
static JOB_TYPE: LazyLock<Type> = LazyLock::new(|| {
    let columns = get_jobs(&CATALOG).columns();
    Type::Object(
        columns.map(|column| curlew_types::Field::new(&column.name, column.value_type.clone())).collect(),
    )
});

pub(crate) fn parse_manifest() -> Manifest {
    json::from_slice(MANIFEST.as_bytes()).unwrap()
}

fn get_jobs(catalog: &Catalog) -> &TableSchema {
    catalog.get_table("jobs").unwrap()
}

fn has_duplicate_key(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.iter().any(has_duplicate_key),
        Value::Map(entries) => {
            let keys = HashSet::<_>::from_iter(entries.iter().map(|(key, _)| key.as_str()));
            keys.len() < entries.len() || entries.iter().any(|(_, item)| has_duplicate_key(item))
        }
        _ => false,
    }
}

/// Checks that a normalized value is valid, is a fixed point, and survives a round trip through JSON.
pub(crate) fn check_typed_value(bytes: &[u8]) -> bool {
    let check_dialect = |dialect| {
        let value_type = &*JOB_TYPE;
        let Ok(value) = bound_allocation(bytes, 64, || check_payload(value_type, bytes, dialect)) else {
            return false;
        };
        assert!(read_reference_value(bytes).is_some() && read_reference_value(&value.0).is_some());
        assert_eq!(check_payload(value_type, &value.0, Dialect::Native).as_ref(), Ok(&value));
        let text = value.to_json().unwrap();
        match check_payload(value_type, &transcode_json(&text), Dialect::Json) {
            Ok(value) => assert_eq!(value.to_json(), Ok(text)),
            // Only the native dialect accepts a repeated key of a JSON value, which stored values can have.
            Err(error) => {
                assert!(dialect == Dialect::Native && error.to_string().ends_with("a duplicate field"));
                assert!(has_duplicate_key(&read_reference_value(&value.0).unwrap()), "{error}");
            }
        }
        true
    };
    [Dialect::Json, Dialect::MessagePack, Dialect::Native].map(check_dialect).contains(&true)
}

pub(crate) fn create_object_seeds() -> Vec<Vec<u8>> {
    let objects = OBJECTS.map(transcode_json);
    let native = check_payload(&JOB_TYPE, &objects[0], Dialect::Json).unwrap().0.to_vec();
    objects.into_iter().chain([native]).collect()
}

/// Checks that unpacking any bytes takes bounded memory, and that packing a valid value loses no byte and adds none.
pub(crate) fn check_packed_value(bytes: &[u8]) -> bool {
    let (shapes, mut buffer) = (CATALOG.shapes(), Vec::new());
    let unpacked = bound_allocation(bytes, 16, || shapes.unpack_value(bytes));
    let Some(value) = unpacked.ok().filter(|value| msgpack::validate_value(value).is_ok()) else {
        return false;
    };
    let packed = shapes.pack_value(&value, &mut buffer);
    assert!(packed.len() <= value.len());
    assert_eq!(shapes.unpack_value(packed).as_ref(), Ok(&value));
    true
}

pub(crate) fn create_packed_seeds() -> Vec<Vec<u8>> {
    let object = create_object_seeds().pop().unwrap();
    let values = [[&[0x92][..], &object, &object].concat(), object];
    let packed = values.each_ref().map(|value| CATALOG.shapes().pack_value(value, &mut Vec::new()).to_vec());
    assert_ne!(packed, values);
    [values, packed].concat()
}

/// Encodes `object`, and checks that the row holds what the type checker gives.
fn encode_checked_row(table: &TableSchema, object: &[u8]) -> Option<Vec<u8>> {
    let (mut row, mut patched) = (Vec::new(), Vec::new());
    let result = table.encode_row(object, Dialect::Json, || 1, &mut row);
    let expected = check_payload(&JOB_TYPE, object, Dialect::Json).ok();
    assert_eq!(result.ok().map(|()| table.row_to_payload(&row)), expected);
    table.patch_row(&row, &expected?.0, Dialect::Native, &mut patched).unwrap();
    assert_eq!(patched, row);
    let (mut primary_key, mut decoded_key) = (Vec::new(), Vec::new());
    table.write_primary_key(&row, &mut primary_key).ok()?;
    table.encode_key(&table.key_to_payload(&primary_key).0, &mut decoded_key).unwrap();
    assert_eq!(decoded_key, primary_key);
    Some(row)
}

fn compare_scalars(left: &[u8], right: &[u8]) -> Ordering {
    match (Reader::new(left).read_token().unwrap(), Reader::new(right).read_token().unwrap()) {
        (Token::Null, Token::Null) => Ordering::Equal,
        (Token::Null, _) => Ordering::Less,
        (_, Token::Null) => Ordering::Greater,
        (Token::Bool(left), Token::Bool(right)) => left.cmp(&right),
        (Token::Int(left), Token::Int(right)) | (Token::BigInt(left), Token::BigInt(right)) => {
            left.cmp(&right)
        }
        (Token::Float(left), Token::Float(right)) => left.partial_cmp(&right).unwrap(),
        (Token::Str(left), Token::Str(right)) => left.cmp(right),
        (Token::Bin(left), Token::Bin(right)) => left.cmp(right),
        tokens => panic!("one column holds {tokens:?}"),
    }
}

/// Reads two objects, and checks that their keys in each index compare as their values do.
pub(crate) fn check_rows(bytes: &[u8]) -> bool {
    let table = get_jobs(&CATALOG);
    let mut reader = Reader::new(bytes);
    let Ok(first) = reader.skip_value() else { return false };
    let [Some(left), Some(right)] =
        [first, reader.remaining()].map(|object| encode_checked_row(table, object))
    else {
        return false;
    };
    for index in &table.indexes {
        let write_key = |row| {
            let (mut key, mut primary_key) = (Vec::new(), Vec::new());
            table.write_index_key(index, row, &mut key).ok()?;
            table.write_primary_key(row, &mut primary_key).unwrap();
            assert_eq!(table.extract_primary_key(index, &key), primary_key);
            Some(key)
        };
        let [Some(left_key), Some(right_key)] = [&left[..], &right].map(write_key) else { continue };
        let expected = index.columns.iter().chain(table.primary_key()).fold(Ordering::Equal, |order, id| {
            let [left, right] =
                [&left, &right].map(|row| table.read_fields(row).nth(id.0 as usize).unwrap().1);
            order.then(compare_scalars(&left, &right))
        });
        assert_eq!(left_key.cmp(&right_key), expected, "index {}", index.name);
    }
    true
}

pub(crate) fn create_row_seeds() -> Vec<Vec<u8>> {
    let [first, second] = OBJECTS.map(transcode_json);
    vec![[&first[..], &second].concat(), second.repeat(2)]
}

/// Deploys the manifest in `text` over the sample. Checks that the catalog survives its stored form,
/// that a second deploy changes nothing, and that an old row reads as a row of the new schema.
pub(crate) fn check_deploys(text: &[u8]) -> bool {
    let Ok(manifest) = bound_allocation(text, 64, || json::from_slice::<Manifest>(text)) else {
        return false;
    };
    let Ok(plan) = plan_deploy(&CATALOG, manifest.clone(), &[]) else { return false };
    let stored = postcard::to_stdvec(&plan.catalog).unwrap();
    assert_eq!(postcard::from_bytes::<Catalog>(&stored).as_ref(), Ok(&plan.catalog));
    assert_eq!(plan_deploy(&plan.catalog, manifest, &[]).unwrap().catalog, plan.catalog);

    let old_table = get_jobs(&CATALOG);
    let new_table = plan.catalog.get_table_by_id(old_table.id).expect("the deploy may drop no table");
    for object in OBJECTS {
        let old_row = encode_checked_row(old_table, &transcode_json(object)).unwrap();
        let [mut new_row, mut old_key, mut new_key] = [const { Vec::new() }; 3];
        let object = new_table.row_to_payload(&old_row);
        assert_eq!(msgpack::validate_value(&object.0), Ok(()));
        new_table.encode_row(&object.0, Dialect::Native, || 1, &mut new_row).unwrap();
        assert_eq!(new_table.row_to_payload(&new_row).to_json(), object.to_json());
        old_table.write_primary_key(&old_row, &mut old_key).unwrap();
        new_table.write_primary_key(&new_row, &mut new_key).unwrap();
        assert_eq!(new_key, old_key);
    }
    true
}

pub(crate) fn create_deploy_seeds() -> Vec<Vec<u8>> {
    let edits = [
        (
            r#""tasks":"#,
            r#""integrations": [
                ["expire", { "action": { "timeoutMs": 100, "concurrency": 8 } }],
                ["hook", { "endpoint": { "method": "POST", "path": "/orders/:id" } }],
                ["online", { "presence": { "roles": ["driver"], "graceMs": 10 } }]
            ], "tasks":"#,
        ),
        (r#"["open", "done"]"#, r#"["new", "open", "done"]"#),
        (r#""name": "extra""#, r#""name": "more", "renamedFrom": "extra""#),
        (
            r#"{ "name": "note","#,
            r#"{ "name": "n", "type": { "default": { "type": "float", "value": 1 } } }, { "name": "note","#,
        ),
        (
            r#"{ "name": "stops","#,
            r#"{ "name": "added", "type": { "nullable": "int" } }, { "name": "stops","#,
        ),
    ];
    edits.into_iter().map(|(old, new)| MANIFEST.replace(old, new).into_bytes()).collect()
}

/// Checks that a decoded catalog has a stable encoding.
pub(crate) fn check_catalog(bytes: &[u8]) -> bool {
    let Ok(catalog) = postcard::from_bytes::<Catalog>(bytes) else { return false };
    let stored = postcard::to_stdvec(&catalog).unwrap();
    assert_eq!(postcard::to_stdvec(&postcard::from_bytes::<Catalog>(&stored).unwrap()).unwrap(), stored);
    true
}

pub(crate) fn create_catalog_seeds() -> Vec<Vec<u8>> {
    let deploy_manifest =
        |text: Vec<u8>| plan_deploy(&CATALOG, json::from_slice(&text).unwrap(), &[]).unwrap().catalog;
    let catalogs = create_deploy_seeds().into_iter().map(deploy_manifest).chain([Catalog::default()]);
    catalogs.map(|catalog| postcard::to_stdvec(&catalog).unwrap()).collect()
}

/// Checks that an error names an existing line and quotes nothing, and that variables survive being written in quotes.
pub(crate) fn check_dotenv(bytes: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(bytes) else { return false };
    let environment = match bound_allocation(bytes, 64, || text.parse::<Environment>()) {
        Ok(environment) => environment,
        Err(error) => {
            let (line_number, problem) = error.strip_prefix("line ").unwrap().split_once(": ").unwrap();
            assert!((1..=text.lines().count()).contains(&line_number.parse().unwrap()), "{error}");
            let problems =
                ["expected NAME=VALUE", "the value has no closing quote", "text follows the closing quote"];
            assert!(problems.contains(&problem), "{error}");
            return false;
        }
    };
    let format_line = |(name, value): (&str, &str)| {
        format!("{name}=\"{}\"\n", value.replace('\\', r"\\").replace('"', "\\\"").replace('\r', r"\r"))
    };
    assert_eq!(String::from_iter(environment.list_variables().map(format_line)).parse(), Ok(environment));
    true
}

pub(crate) fn create_dotenv_seeds() -> Vec<Vec<u8>> {
    crate::convert_texts(&[
        "\u{feff}# comment\r\nexport A = two words # comment\r\nB=pa$$w#rd=\u{e9}\nC=",
        "A='x\\n # y'\nB.c=\"1\\n\\r\\\"2\\d\n3\" # z\nD=`'`",
    ])
}
