//! The field `argTypes` of a JSON frame, which names the strings of its arguments that stand for a `bigint` or bytes.
//!
//! Without it, the declared type decides, so a `bigint` that is passed for a `t.string()` would be stored as text.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use curlew_types::Payload;
use curlew_types::msgpack::{self, Reader, Token};
use serde::Deserialize;

use crate::frame::{ClientFrame, JoinQuery};
use crate::{CodecError, Encoding};

const FIELD_NAME: &str = "\"argTypes\"";

/// What [`ClientFrame`] leaves out of a frame that has arguments.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
enum TypedFrame {
    Query { arg_types: Option<String> },
    Mutate { arg_types: Option<String> },
    Join { arg_types: Option<String> },
    Watch { arg_types: Option<String> },
}

/// Decodes one frame of a client. In JSON, the strings that `argTypes` names get their MessagePack types.
pub fn decode_client_frame(encoding: Encoding, bytes: &[u8]) -> Result<ClientFrame, CodecError> {
    let mut frame = encoding.decode(bytes)?;
    // Few frames have the field, and only those are parsed a second time.
    if encoding == Encoding::Json
        && let ClientFrame::Query { args, .. }
        | ClientFrame::Mutate { args, .. }
        | ClientFrame::Watch { args, .. }
        | ClientFrame::Join { query: Some(JoinQuery { args, .. }), .. } = &mut frame
        && str::from_utf8(bytes).is_ok_and(|text| text.contains(FIELD_NAME))
        && let TypedFrame::Query { arg_types: Some(types) }
        | TypedFrame::Mutate { arg_types: Some(types) }
        | TypedFrame::Watch { arg_types: Some(types) }
        | TypedFrame::Join { arg_types: Some(types) } = encoding.decode(bytes)?
    {
        let mut converter =
            Converter { types: types.as_bytes().iter(), output: Vec::with_capacity(args.0.len()) };
        if converter.convert_value(&mut Reader::new(&args.0)).is_none() || converter.types.len() > 0 {
            return Err(CodecError::Malformed("argTypes does not match the strings of args".into()));
        }
        *args = Payload(converter.output.into());
    }
    Ok(frame)
}

struct Converter<'a> {
    /// A letter for each of the remaining string values. Those past its end are strings.
    types: std::slice::Iter<'a, u8>,
    output: Vec<u8>,
}

impl Converter<'_> {
    /// Returns `None` if a string is not of its type. Decoding has bounded the value's depth.
    fn convert_value(&mut self, reader: &mut Reader<'_>) -> Option<()> {
        let token = reader.read_token().ok()?;
        if let Token::Str(text) = token {
            match self.types.next() {
                None | Some(b's') => msgpack::write_str(&mut self.output, text),
                Some(b'n') => msgpack::write_bigint(&mut self.output, text.parse().ok()?),
                Some(b'b') => msgpack::write_bin(&mut self.output, &BASE64_STANDARD.decode(text).ok()?),
                Some(_) => return None,
            }
            return Some(());
        }
        msgpack::write_token(&mut self.output, token);
        match token {
            Token::Array(length) => (0..length).try_for_each(|_| self.convert_value(reader)),
            Token::Map(length) => (0..length).try_for_each(|_| {
                msgpack::write_str(&mut self.output, reader.read_key().ok()?);
                self.convert_value(reader)
            }),
            _ => Some(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_arguments(args: &str, types: &str) -> Result<Vec<u8>, CodecError> {
        let text = format!(r#"{{"query":{{"id":1,"name":"f","args":{args},"argTypes":{types}}}}}"#);
        match decode_client_frame(Encoding::Json, text.as_bytes())? {
            ClientFrame::Query { args, .. } => Ok(args.0.to_vec()),
            frame => panic!("{frame:?} is not a query"),
        }
    }

    #[test]
    fn string_values_get_their_types_in_order() {
        let mut expected = Vec::new();
        for token in [
            Token::Map(1),
            Token::Str("1"),
            Token::Array(5),
            Token::Str("2"),
            Token::Int(3),
            Token::BigInt(-4),
            Token::Bin(&[1, 2]),
            Token::Str("5"),
        ] {
            msgpack::write_token(&mut expected, token);
        }
        assert_eq!(decode_arguments(r#"{"1":["2",3,"-4","AQI=","5"]}"#, r#""snb""#), Ok(expected));
    }

    #[test]
    fn types_that_do_not_match_are_malformed() {
        assert!(decode_arguments(r#"{"a":"x"}"#, "null").is_ok());
        for types in [r#""n""#, r#""b""#, r#""ss""#, r#""?""#, "1"] {
            assert!(
                matches!(decode_arguments(r#"{"a":"x"}"#, types), Err(CodecError::Malformed(_))),
                "{types}"
            );
        }
    }
}
