//! Fixtures written as JSON, and generators of values.

use curlew_types::msgpack::{self, Token};
use curlew_types::{Catalog, DeployError, DeployPlan, Dialect, Payload, TableSchema, plan_deploy};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::{Value, json};

/// Every run checks the same cases, so a failure is reproducible.
pub fn create_config() -> ProptestConfig {
    ProptestConfig {
        cases: 1000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    }
}

pub fn encode_json(value: &Value) -> Payload {
    Payload::from_json(value.to_string()).unwrap()
}

pub fn decode_json(payload: &Payload) -> Value {
    serde_json::from_str(&payload.to_json().unwrap()).unwrap()
}

pub fn encode_tokens(tokens: &[Token<'_>]) -> Vec<u8> {
    let mut output = Vec::new();
    tokens.iter().for_each(|&token| msgpack::write_token(&mut output, token));
    output
}

/// Converts `{name: type}` to a manifest's list of fields.
pub fn declare_fields(fields: Value) -> Value {
    fields
        .as_object()
        .unwrap()
        .iter()
        .map(|(name, value_type)| json!({ "name": name, "type": value_type }))
        .collect()
}

pub fn declare_object(fields: Value) -> Value {
    json!({ "object": declare_fields(fields) })
}

pub fn declare_default(value_type: Value, value: Value) -> Value {
    json!({ "default": { "type": value_type, "value": value } })
}

/// Declares the table `jobs`, whose primary key is `id`.
pub fn declare_table(fields: Value) -> Value {
    json!({ "name": "jobs", "fields": declare_fields(fields), "primaryKey": { "field": "id" } })
}

pub fn plan_manifest(
    current: &Catalog,
    manifest: Value,
    allow_drop: &[&str],
) -> Result<DeployPlan, DeployError> {
    let allow_drop: Vec<String> = allow_drop.iter().map(|name| name.to_string()).collect();
    plan_deploy(current, serde_json::from_value(manifest).unwrap(), &allow_drop)
}

pub fn deploy_table(current: &Catalog, table: Value, allow_drop: &[&str]) -> Catalog {
    plan_manifest(current, json!({ "tables": [table] }), allow_drop).unwrap().catalog
}

pub fn get_only_table(catalog: &Catalog) -> &TableSchema {
    catalog.tables().next().unwrap()
}

pub fn create_table(table: Value) -> TableSchema {
    get_only_table(&deploy_table(&Catalog::default(), table, &[])).clone()
}

pub fn encode_row(table: &TableSchema, object: Value) -> Vec<u8> {
    let mut row = Vec::new();
    table.encode_row(&encode_json(&object).0, Dialect::Json, || 77, &mut row).unwrap();
    row
}

pub fn read_row(table: &TableSchema, row: &[u8]) -> Value {
    decode_json(&table.row_to_payload(row))
}

/// Generates integers of every magnitude, and often ones next to a power of two.
pub fn generate_integer() -> impl Strategy<Value = i64> + Clone {
    prop_oneof![
        (any::<i64>(), 0..64).prop_map(|(value, shift)| value >> shift),
        (-3..=3_i64, 0..64_u32, -2..=2_i64)
            .prop_map(|(factor, shift, offset)| (factor << shift).wrapping_add(offset)),
    ]
}

pub fn generate_float() -> impl Strategy<Value = f64> + Clone {
    use proptest::num::f64::{NEGATIVE, NORMAL, POSITIVE, SUBNORMAL, ZERO};
    POSITIVE | NEGATIVE | NORMAL | SUBNORMAL | ZERO
}

pub fn generate_json() -> impl Strategy<Value = Value> {
    let scalar = prop_oneof![
        Just(Value::Null),
        any::<bool>().prop_map(Value::from),
        generate_integer().prop_map(Value::from),
        generate_float().prop_filter("fractional", |value| value.fract() != 0.0).prop_map(Value::from),
        any::<String>().prop_map(Value::from),
    ];
    scalar.prop_recursive(3, 100, 20, |inner| {
        prop_oneof![
            prop::collection::vec(inner.clone(), 0..20).prop_map(Value::from),
            prop::collection::vec((".{0,4}", inner), 0..20).prop_map(Value::from_iter),
        ]
    })
}

/// Generates the encodings of `values` with a few bytes replaced and the end sometimes cut off.
pub fn generate_mutated(values: impl Strategy<Value = Value>) -> impl Strategy<Value = Vec<u8>> {
    let edits = prop::collection::vec(any::<(prop::sample::Index, u8)>(), 0..3);
    (values, edits, any::<Option<prop::sample::Index>>()).prop_map(|(value, edits, end)| {
        let mut bytes = encode_json(&value).0.to_vec();
        edits.into_iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = byte);
        bytes.truncate(end.map_or(bytes.len(), |end| end.index(bytes.len())));
        bytes
    })
}
