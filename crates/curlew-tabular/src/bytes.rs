//! Reads the cell of a `bytes` field.

use anyhow::{Context, bail};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;

use crate::cell::quote_cell;
use crate::options::{BytesEncoding, ReadOptions};
use crate::python_literal::parse_bytes_literal;

const ADVICE: &str = "pass --bytes raw, --bytes hex or --bytes base64";

/// Returns the bytes that `cell` stands for, in base64.
pub fn convert_to_base64(cell: &[u8], options: &ReadOptions) -> anyhow::Result<String> {
    let (text, quoted) = (cell.trim_ascii(), || quote_cell(&String::from_utf8_lossy(cell)));
    let decode_hex = |prefix: &[u8]| hex::decode(text.strip_prefix(prefix)?).ok();
    let decode_base64 = || BASE64_STANDARD.decode(text).ok();
    let bytes = match options.bytes {
        Some(BytesEncoding::Raw) => Some(cell.to_vec()),
        Some(BytesEncoding::Hex) => [&b"\\x"[..], b"0x", b""].into_iter().find_map(decode_hex),
        Some(BytesEncoding::Base64) => decode_base64(),
        None => match (decode_base64(), decode_hex(b"0x")) {
            // SQL's `hex()` writes no prefix, and its text for any even number of bytes is base64 too.
            _ if !text.is_empty() && decode_hex(b"").is_some() => {
                bail!("{} may be hexadecimal or another encoding; {ADVICE}", quoted())
            }
            // MySQL writes the bytes themselves, and they may look like base64.
            (Some(_), hex) if hex.is_some() || (options.has_backslash_escapes() && !cell.is_empty()) => {
                bail!("{} may be base64 or another encoding; {ADVICE}", quoted())
            }
            (base64, hex) => {
                base64.or(hex).or_else(|| decode_hex(b"\\x")).or_else(|| parse_bytes_literal(text))
            }
        },
    };
    Ok(BASE64_STANDARD
        .encode(bytes.with_context(|| format!("cannot decode {} as bytes; {ADVICE}", quoted()))?))
}
