//! Reads the `repr` of a Python list, dictionary or byte string, which is what pandas writes for such a cell.

use std::str::Chars;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::Value;

/// Rewrites the strings and constants of `text` as JSON. The caller's JSON parser checks the rest.
pub fn convert_to_json(mut text: &str) -> Option<String> {
    let mut json = String::new();
    while let Some(first) = text.chars().next() {
        let constants = [("None", "null"), ("True", "true"), ("False", "false")];
        let (token, rest) =
            if let Some((name, token)) = constants.iter().find(|(name, _)| text.starts_with(name)) {
                (token.to_string(), &text[name.len()..])
            } else if text.starts_with("b'") || text.starts_with("b\"") {
                take_bytes(text)
                    .map(|(bytes, rest)| (Value::from(BASE64_STANDARD.encode(bytes)).to_string(), rest))?
            } else if matches!(first, '\'' | '"') {
                take_string(text).map(|(string, rest)| (Value::from(string).to_string(), rest))?
            } else {
                (first.to_string(), &text[first.len_utf8()..])
            };
        json += &token;
        text = rest;
    }
    Some(json)
}

/// Reads a whole literal such as `b'\x00a'`.
pub fn parse_bytes_literal(text: &[u8]) -> Option<Vec<u8>> {
    take_bytes(str::from_utf8(text).ok()?).and_then(|(bytes, rest)| rest.is_empty().then_some(bytes))
}

fn take_bytes(text: &str) -> Option<(Vec<u8>, &str)> {
    let (string, rest) = take_string(text.strip_prefix('b')?)?;
    let bytes = string.chars().map(|character| u8::try_from(character).ok()).collect::<Option<_>>()?;
    text[..text.len() - rest.len()].is_ascii().then_some((bytes, rest))
}

/// Returns the quoted string that starts `text`, and the text after it.
fn take_string(text: &str) -> Option<(String, &str)> {
    let (mut string, mut characters) = (String::new(), text.chars());
    let quote = characters.next().filter(|quote| matches!(quote, '\'' | '"'))?;
    loop {
        match characters.next()? {
            '\\' => string.push(take_escape(&mut characters)?),
            character if character == quote => return Some((string, characters.as_str())),
            character => string.push(character),
        }
    }
}

fn take_escape(characters: &mut Chars<'_>) -> Option<char> {
    let digit_count = match characters.next()? {
        'n' => return Some('\n'),
        'r' => return Some('\r'),
        't' => return Some('\t'),
        character @ ('\\' | '\'' | '"') => return Some(character),
        'x' => 2,
        'u' => 4,
        'U' => 8,
        _ => return None,
    };
    char::from_u32(
        (0..digit_count).try_fold(0, |code, _| Some(code << 4 | characters.next()?.to_digit(16)?))?,
    )
}
