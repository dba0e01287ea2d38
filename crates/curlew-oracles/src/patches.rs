//! Patches of live queries: any one stays within the size of its inputs, and a created one rebuilds its value.

use curlew_protocol::patch::{apply_patch, create_patch};
use curlew_types::Payload;
use curlew_types::msgpack::{self, Reader};

use crate::values::read_reference_value;
use crate::{bound_allocation, transcode_json};

/// The input is a valid value, and then bytes that serve both as a patch of it and as a new value.
pub(crate) fn check_patch(bytes: &[u8]) -> bool {
    let mut reader = Reader::new(bytes);
    let Ok(old) = reader.read_valid_value().map(Payload::copy_from_slice) else { return false };
    let other = Payload::copy_from_slice(reader.remaining());
    if let Ok(value) = bound_allocation(bytes, 100, || apply_patch(&old, &other)) {
        assert!(value.0.len() <= bytes.len());
        assert_eq!(Reader::new(&value.0).skip_value(), Ok(&value.0[..]));
    }
    if msgpack::validate_value(&other.0).is_err() {
        return false;
    }
    if let Some(patch) = bound_allocation(bytes, 200, || create_patch(&old, &other)) {
        // The input may have longer headers than the rebuilt value, so the bytes are not compared.
        let rebuilt = apply_patch(&old, &patch).unwrap();
        assert_eq!(read_reference_value(&rebuilt.0).unwrap(), read_reference_value(&other.0).unwrap());
    }
    true
}

pub(crate) fn create_patch_seeds() -> Vec<Vec<u8>> {
    let row = |id: u32, rest: &str| format!(r#"{{"id":{id},"note":"{}"{rest}}}"#, "n".repeat(40));
    let old = format!("[{},{},{}]", row(1, r#","tags":[1,2]"#), row(2, ""), row(3, ""));
    [
        format!("[{},{},{}]", row(3, ""), row(1, r#","tags":[2],"eta":5"#), row(4, "")),
        r#"{"items":[[2,1],{"from":0,"fields":{"tags":{"items":[[1,1]]}},"remove":["id"]},{"set":4}]}"#
            .into(),
        r#"{"items":[{"from":1,"fields":{"a":{"set":null}},"keys":["a","note"]}]}"#.into(),
    ]
    .map(|other| [transcode_json(&old), transcode_json(&other)].concat())
    .into()
}
