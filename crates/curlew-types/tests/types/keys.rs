//! Key order, key round trips, and scan bounds against a model.

use curlew_types::msgpack::{MAX_SAFE_INTEGER, Token};
use curlew_types::{Dialect, ScanBounds, ScanOrder, ScanRange, TableSchema};
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::support::*;

/// The model of one field. The derived order is the specified one.
#[derive(Clone, Debug, PartialEq, PartialOrd)]
enum Scalar {
    Null,
    Bool(bool),
    Int(i64),
    BigInt(i64),
    Float(f64),
    Str(String),
    Bin(Vec<u8>),
}

impl Scalar {
    fn to_token(&self) -> Token<'_> {
        match self {
            Self::Null => Token::Null,
            Self::Bool(value) => Token::Bool(*value),
            Self::Int(value) => Token::Int(*value),
            Self::BigInt(value) => Token::BigInt(*value),
            Self::Float(value) => Token::Float(*value),
            Self::Str(value) => Token::Str(value),
            Self::Bin(value) => Token::Bin(value),
        }
    }
}

/// Generates a key type, and a generator of its values.
fn generate_type() -> impl Strategy<Value = (Value, BoxedStrategy<Scalar>)> {
    let bytes = prop::collection::vec(prop::sample::select(&[0_u8, 1, 2, 3, 4, 0xff]), 0..4);
    prop::sample::select(vec![
        (json!("bool"), any::<bool>().prop_map(Scalar::Bool).boxed()),
        (json!("int"), generate_integer().prop_map(|value| Scalar::Int(value % MAX_SAFE_INTEGER)).boxed()),
        (json!("bigint"), generate_integer().prop_map(Scalar::BigInt).boxed()),
        (json!("float"), generate_float().prop_map(Scalar::Float).boxed()),
        (json!("string"), "[\0\x01\x02a\u{ffff}\u{10ffff}]{0,3}".prop_map(Scalar::Str).boxed()),
        (json!({ "enum": ["b", "ab", "a"] }), "b|ab|a".prop_map(Scalar::Str).boxed()),
        (json!("bytes"), bytes.prop_map(Scalar::Bin).boxed()),
    ])
}

/// The fields `a` (nullable), `b` and `c` of a row. The index is on `a`, and the primary key is `b, c`.
type ModelRow = [Scalar; 3];

fn generate_table() -> impl Strategy<Value = (TableSchema, Vec<ModelRow>)> {
    [generate_type(), generate_type(), generate_type()].prop_flat_map(|[a, b, c]| {
        let table = create_table(json!({
            "name": "jobs",
            "fields": declare_fields(json!({ "a": { "nullable": a.0 }, "b": b.0, "c": c.0 })),
            "primaryKey": { "tuple": ["b", "c"] },
            "indexes": [{ "name": "byA", "fields": ["a"] }],
        }));
        (
            Just(table),
            prop::collection::vec([prop_oneof![1 => Just(Scalar::Null), 3 => a.1].boxed(), b.1, c.1], 4..24),
        )
    })
}

fn encode_array(values: &[Scalar]) -> Vec<u8> {
    let header = std::iter::once(Token::Array(values.len() as u32));
    encode_tokens(&header.chain(values.iter().map(Scalar::to_token)).collect::<Vec<_>>())
}

fn encode_object([a, b, c]: &ModelRow) -> Vec<u8> {
    encode_tokens(&[
        Token::Map(3),
        Token::Str("c"),
        c.to_token(),
        Token::Str("a"),
        a.to_token(),
        Token::Str("b"),
        b.to_token(),
    ])
}

/// Returns the row's index key, after checking it against the other ways to get its primary key.
fn compute_index_key(table: &TableSchema, model: &ModelRow) -> Vec<u8> {
    let [mut row, mut index_key, mut primary_key, mut caller_key, mut decoded_key] =
        [const { Vec::new() }; 5];
    table.encode_row(&encode_object(model), Dialect::Native, || 0, &mut row).unwrap();
    let layout = table.write_index_key(&table.indexes[0], &row, &mut index_key).unwrap();
    table.write_primary_key(&row, &mut primary_key).unwrap();
    table.encode_key(&encode_array(&model[1..]), &mut caller_key).unwrap();
    table.encode_key(&table.key_to_payload(&primary_key).0, &mut decoded_key).unwrap();
    assert_eq!(layout.has_null, model[0] == Scalar::Null);
    let suffixes =
        [&index_key[layout.fields_length..], table.extract_primary_key(&table.indexes[0], &index_key)];
    assert_eq!([suffixes[0], suffixes[1], &caller_key, &decoded_key], [&primary_key[..]; 4]);
    index_key
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn keys_compare_as_their_values((table, rows) in generate_table()) {
        let keys: Vec<_> = rows.iter().map(|row| compute_index_key(&table, row)).collect();
        for (left, left_key) in rows.iter().zip(&keys) {
            for (right, right_key) in rows.iter().zip(&keys) {
                prop_assert_eq!(left.partial_cmp(right), Some(left_key.cmp(right_key)), "{:?} {:?}", left, right);
            }
        }
    }

    #[test]
    fn scan_bounds_select_the_rows_of_the_model(
        (table, rows) in generate_table(),
        prefix_length in 0..=3_usize,
        [has_from, has_to, has_after, is_descending] in any::<[bool; 4]>(),
    ) {
        let prefix = &rows[0][..prefix_length];
        let (from, to) = (rows[1].get(prefix_length).filter(|_| has_from), rows[2].get(prefix_length).filter(|_| has_to));
        let after = Some(&rows[3]).filter(|_| has_after);
        let [from_bytes, to_bytes] = [from, to].map(|bound| bound.map(|value| encode_tokens(&[value.to_token()])));
        let (prefix_bytes, after_bytes) = (encode_array(prefix), after.map(encode_object));
        let range = ScanRange {
            prefix: Some(&prefix_bytes),
            from: from_bytes.as_deref(),
            to: to_bytes.as_deref(),
            order: if is_descending { ScanOrder::Descending } else { ScanOrder::Ascending },
            after: after_bytes.as_deref(),
        };
        let mut bounds = ScanBounds::default();
        table.write_scan_bounds(Some(&table.indexes[0]), &range, &mut bounds).unwrap();
        prop_assert!(bounds.lower <= bounds.upper);
        for row in &rows {
            let expected = row.starts_with(prefix)
                && from.is_none_or(|from| row[prefix_length] >= *from)
                && to.is_none_or(|to| row[prefix_length] < *to)
                && after.is_none_or(|after| if is_descending { row < after } else { row > after });
            prop_assert_eq!((&bounds.lower..&bounds.upper).contains(&&compute_index_key(&table, row)), expected, "{:?}", row);
        }
    }
}

#[test]
fn integer_keys_are_short() {
    let table = create_table(declare_table(json!({ "id": "serial" })));
    for (id, expected_length) in
        [(0, 1), (63, 1), (12_000, 2), (197_000, 3), (1_000_000_000, 4), (1_800_000_000_000_i64, 7)]
    {
        let mut key = Vec::new();
        table.encode_key(&encode_json(&json!(id)).0, &mut key).unwrap();
        assert_eq!((key.len(), decode_json(&table.key_to_payload(&key))), (expected_length, json!(id)));
    }
}

#[test]
fn invalid_scan_options_are_named() {
    let table = create_table(declare_table(json!({ "id": "int" })));
    let [one, two, text, object] =
        [json!([1]), json!([1, 2]), json!("x"), json!({})].map(|value| encode_json(&value).0);
    let all = ScanRange::default();
    for (range, expected) in [
        (
            ScanRange { prefix: Some(&two), ..all },
            "jobs.prefix: expected an array of length at most 1, got array of length 2",
        ),
        (ScanRange { from: Some(&text), ..all }, r#"jobs.from.id: expected int, got string "x""#),
        (
            ScanRange { prefix: Some(&one), to: Some(&text), ..all },
            "jobs.to: expected no bound, because the prefix covers the whole key, got one",
        ),
        (
            ScanRange { after: Some(&object), ..all },
            "jobs.after.id: expected int, got nothing (the field is missing)",
        ),
    ] {
        assert_eq!(
            table.write_scan_bounds(None, &range, &mut ScanBounds::default()).unwrap_err().to_string(),
            expected
        );
    }
}
