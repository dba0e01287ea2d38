//! The native functions behind `URL`, `URLSearchParams`, `TextEncoder` and `TextDecoder`.
//!
//! They keep no state. All of an object's state is in the engine's memory, where the snapshot resets it.

use curlew_types::SystemCode;
use curlew_types::limits::MAX_URL_BYTES;
use encoding_rs::{Encoding, ISO_2022_JP};
use url::{Url, form_urlencoded, quirks};

use crate::convert::{create_object, read_text};
use crate::engine::{Arguments, Kind, Scope, Value};
use crate::failure::Failure;

/// The most input of one [`decode_text`]. It bounds the memory that is used outside the engine.
const MAX_CHUNK_BYTES: usize = 1 << 20;
/// The longest incomplete character in any encoding.
const MAX_INCOMPLETE_BYTES: usize = 3;

/// Returns argument `index`, which is a URL or a part of one.
fn read_url_text(scope: Scope<'_>, arguments: Arguments<'_>, index: usize) -> Result<String, Failure> {
    read_text(&arguments.get(index), "a URL", |text| {
        if text.len() > MAX_URL_BYTES {
            let message =
                format!("a URL or a query string has {} bytes, but the limit is {MAX_URL_BYTES}", text.len());
            return Err(Failure::from_limit(SystemCode::LimitExceeded, message));
        }
        scope.charge_work(text.len())?;
        Ok(text.to_owned())
    })
}

/// Returns the attributes of `url` as an object, or `null` for `None`.
fn create_attributes<'s>(scope: Scope<'s>, url: Option<Url>) -> Result<Value<'s>, Failure> {
    let Some(url) = &url else { return Ok(scope.create_null()) };
    let attributes = [
        ("href", quirks::href(url)),
        ("origin", &quirks::origin(url)),
        ("protocol", quirks::protocol(url)),
        ("username", quirks::username(url)),
        ("password", quirks::password(url)),
        ("host", quirks::host(url)),
        ("hostname", quirks::hostname(url)),
        ("port", quirks::port(url)),
        ("pathname", quirks::pathname(url)),
        ("search", quirks::search(url)),
        ("hash", quirks::hash(url)),
    ];
    let object = create_object(scope, [])?;
    for (name, text) in attributes {
        object.define_property(name, scope.create_string(text)?)?;
    }
    Ok(object)
}

/// `parseUrl(input, base?)` returns the URL's attributes, or `null` if it is invalid.
pub(crate) fn parse_url<'s>(scope: Scope<'s>, arguments: Arguments<'s>) -> Result<Value<'s>, Failure> {
    let input = read_url_text(scope, arguments, 0)?;
    let url = match arguments.get(1).get_kind() {
        Kind::Undefined => Url::parse(&input),
        _ => Url::parse(&read_url_text(scope, arguments, 1)?).and_then(|base| base.join(&input)),
    };
    create_attributes(scope, url.ok())
}

/// `updateUrl(href, name, value)` sets one attribute, and returns them all. It returns `null` for an invalid value.
pub(crate) fn update_url<'s>(scope: Scope<'s>, arguments: Arguments<'s>) -> Result<Value<'s>, Failure> {
    let [href, name, value] = [0, 1, 2].map(|index| read_url_text(scope, arguments, index));
    let (href, name, value) = (href?, name?, value?);
    let set_attribute = |mut url: Url| {
        match name.as_str() {
            "protocol" => quirks::set_protocol(&mut url, &value).ok()?,
            "username" => quirks::set_username(&mut url, &value).ok()?,
            "password" => quirks::set_password(&mut url, &value).ok()?,
            "host" => quirks::set_host(&mut url, &value).ok()?,
            "hostname" => quirks::set_hostname(&mut url, &value).ok()?,
            "port" => quirks::set_port(&mut url, &value).ok()?,
            "pathname" => quirks::set_pathname(&mut url, &value),
            "search" => quirks::set_search(&mut url, &value),
            "hash" => quirks::set_hash(&mut url, &value),
            _ => return None,
        }
        Some(url)
    };
    create_attributes(scope, Url::parse(&href).ok().and_then(set_attribute))
}

/// `parseQuery(text)` returns an array of `[name, value]`.
pub(crate) fn parse_query<'s>(scope: Scope<'s>, arguments: Arguments<'s>) -> Result<Value<'s>, Failure> {
    let text = read_url_text(scope, arguments, 0)?;
    let pairs = form_urlencoded::parse(text.as_bytes()).map(|(name, value)| {
        scope.create_array(vec![scope.create_string(&name)?, scope.create_string(&value)?])
    });
    Ok(scope.create_array(pairs.collect::<Result<_, _>>()?)?)
}

/// `encodeQueryText(text)` escapes one name or value of a query string.
pub(crate) fn encode_query_text<'s>(
    scope: Scope<'s>,
    arguments: Arguments<'s>,
) -> Result<Value<'s>, Failure> {
    let text = read_url_text(scope, arguments, 0)?;
    Ok(scope.create_string(&form_urlencoded::byte_serialize(text.as_bytes()).collect::<String>())?)
}

/// `encodeText(text)` returns its UTF-8 as a `Uint8Array`.
pub(crate) fn encode_text<'s>(scope: Scope<'s>, arguments: Arguments<'s>) -> Result<Value<'s>, Failure> {
    read_text(&arguments.get(0), "the text", |text| Ok(scope.create_bytes(text.as_bytes())?))
}

/// ISO-2022-JP is left out, because its decoder has more state than an incomplete character.
fn read_encoding(label: &Value<'_>) -> Result<Option<&'static Encoding>, Failure> {
    let encoding =
        read_text(label, "the label", |label| Ok(Encoding::for_label_no_replacement(label.as_bytes())))?;
    Ok(encoding.filter(|&encoding| encoding != ISO_2022_JP))
}

/// `findEncoding(label)` returns the encoding's name, or `null`.
pub(crate) fn find_encoding<'s>(scope: Scope<'s>, arguments: Arguments<'s>) -> Result<Value<'s>, Failure> {
    let name = read_encoding(&arguments.get(0))?.map(|encoding| encoding.name().to_ascii_lowercase());
    Ok(name.map_or(Ok(scope.create_null()), |name| scope.create_string(&name))?)
}

/// `decodeText(encoding, bytes, isLast)` returns `{ text, hasErrors, readBytes }`. Unless `isLast` is set, it does not
/// read an incomplete last character, which the caller passes again with the next bytes.
pub(crate) fn decode_text<'s>(scope: Scope<'s>, arguments: Arguments<'s>) -> Result<Value<'s>, Failure> {
    let (input, mut bytes) = (arguments.get(1), Vec::new());
    let encoding = read_encoding(&arguments.get(0))?;
    let copy_chunk =
        |output: &mut Vec<u8>, bytes: &[u8]| output.extend(&bytes[..bytes.len().min(MAX_CHUNK_BYTES)]);
    let (Some(encoding), true) = (encoding, input.copy_bytes(&mut bytes, copy_chunk)?) else {
        return Err(Failure::from_invalid_value("TextDecoder needs an encoding and a Uint8Array"));
    };
    scope.charge_work(bytes.len())?;
    let is_last = arguments.get(2).get_kind() == Kind::Bool(true) && bytes.len() < MAX_CHUNK_BYTES;
    let (text, has_errors, read_bytes) = decode_chunk(encoding, &bytes, is_last);
    let fields = [
        ("text", scope.create_string(&text)?),
        ("hasErrors", scope.create_bool(has_errors)),
        ("readBytes", scope.create_number(read_bytes as f64)),
    ];
    Ok(create_object(scope, fields)?)
}

/// Returns the text, whether it has replaced invalid bytes, and the number of bytes that it stands for.
fn decode_chunk(encoding: &'static Encoding, bytes: &[u8], is_last: bool) -> (String, bool, usize) {
    let mut decoder = encoding.new_decoder_without_bom_handling();
    let mut text = String::with_capacity(decoder.max_utf8_buffer_length(bytes.len()).unwrap_or_default());
    let (_, _, has_errors) = decoder.decode_to_string(bytes, &mut text, is_last);
    // The decoder does not tell how many bytes it has kept. Without them, a complete decoding gives the same text.
    let is_complete =
        |&length: &usize| is_last || encoding.decode_without_bom_handling(&bytes[..length]).0 == text;
    let read_bytes = (bytes.len().saturating_sub(MAX_INCOMPLETE_BYTES)..=bytes.len()).rev().find(is_complete);
    (text, has_errors, read_bytes.unwrap_or(bytes.len()))
}
