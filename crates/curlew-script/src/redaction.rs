//! Replaces the values of `ctx.env` in `console` output and in errors. Each text passes here before it is truncated.
//!
//! Apart from Curlew's own truncated quotations, only a whole value or a whole line of one matches. If any part did, whoever
//! can supply a text and read its redacted form could guess a secret byte by byte. See `journal/bugs/secrets-in-logs.md`.

use std::cell::Cell;
use std::cmp::Reverse;
use std::rc::Rc;
use std::sync::Arc;

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use base64::prelude::{BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD, Engine};
use curlew_types::limits::{MAX_ERROR_MESSAGE_BYTES, MAX_QUOTED_BYTES};
use curlew_types::msgpack::{self, Reader, Token};
use curlew_types::{CallError, Environment, Payload};

use crate::Host;
use crate::failure::truncate_text;

/// A shorter value, such as `true` or a port, occurs in any text by chance.
const MIN_VALUE_BYTES: usize = 8;
/// The least size of a value's line or truncated start, and of a match in an error's code, on which clients branch.
const MIN_PART_BYTES: usize = 16;
/// What follows a string that a type error has truncated.
const TRUNCATION_MARKER: &str = "\"...";
/// What precedes the start of a name or of a JSON token in an error of QuickJS. An apostrophe ends it.
const ENGINE_QUOTATION_STARTS: [&str; 2] = ["property '", "unexpected token: '"];
/// Escaping makes a quotation at most this long.
const MAX_QUOTATION_BYTES: usize = 8 * MAX_QUOTED_BYTES;

thread_local! {
    static LAST_REDACTOR: Cell<Option<Rc<Redactor>>> = const { Cell::new(None) };
}

struct Pattern {
    placeholder: Rc<str>,
    /// Whether it is only the start of a value, and matches only in a truncated quotation.
    is_prefix: bool,
}

pub(crate) struct Redactor {
    environment: Arc<Environment>,
    /// `None` without patterns.
    searcher: Option<AhoCorasick>,
    patterns: Vec<Pattern>,
}

impl Redactor {
    /// Returns the redactor of the `read_variables` of a transaction, or without those of the current ones of `host`.
    pub(crate) fn from_host(host: &dyn Host, read_variables: Option<Arc<Environment>>) -> Rc<Self> {
        let environment = read_variables.unwrap_or_else(|| host.get_environment());
        let last = LAST_REDACTOR.take().filter(|last| last.environment == environment);
        let redactor = last.unwrap_or_else(|| Rc::new(Self::new(environment)));
        LAST_REDACTOR.set(Some(Rc::clone(&redactor)));
        redactor
    }

    fn new(environment: Arc<Environment>) -> Self {
        let (mut texts, mut patterns) = (Vec::new(), Vec::new());
        for (name, value) in environment.list_variables().filter(|(_, value)| value.len() >= MIN_VALUE_BYTES)
        {
            let placeholder = Rc::<str>::from(format!("[env.{name}]"));
            let mut forms = list_forms(value);
            forms.sort_unstable();
            forms.dedup();
            let long_forms = forms.iter().filter(|form| form.len() > MIN_PART_BYTES);
            let prefixes = long_forms.map(|form| (truncate_text(form, MIN_PART_BYTES), true));
            for (text, is_prefix) in forms.iter().map(|form| (&**form, false)).chain(prefixes) {
                texts.push(text.to_owned());
                patterns.push(Pattern { placeholder: Rc::clone(&placeholder), is_prefix });
            }
        }
        // This kind is the fastest to build, and has a capacity of 2^31 bytes.
        let build_searcher =
            || AhoCorasick::builder().kind(Some(AhoCorasickKind::NoncontiguousNFA)).build(&texts);
        let searcher =
            (!texts.is_empty()).then(|| build_searcher().expect("the variables fit in the automaton"));
        Self { environment, searcher, patterns }
    }

    /// Returns the start of `text`, with `[env.NAME]` in place of each variable's value.
    pub(crate) fn redact_text(&self, text: &str) -> String {
        self.replace_values(text, MIN_VALUE_BYTES, MAX_ERROR_MESSAGE_BYTES)
    }

    /// Redacts the parts of `error` that its caller sees.
    pub(crate) fn redact_public_parts(&self, error: &mut CallError) {
        error.code = self.replace_values(&error.code, MIN_PART_BYTES, MAX_ERROR_MESSAGE_BYTES).into();
        error.message = self.redact_text(&error.message).into();
        let has_match =
            |data: &&mut Payload| self.searcher.as_ref().is_some_and(|searcher| searcher.is_match(&*data.0));
        if let Some(data) = error.data.as_mut().filter(has_match) {
            *data = self.redact_strings(data);
        }
    }

    fn redact_strings(&self, data: &Payload) -> Payload {
        let (mut reader, mut output) = (Reader::new(&data.0), Vec::new());
        while let Ok(token) = reader.read_token() {
            match token {
                Token::Str(text) => {
                    msgpack::write_str(&mut output, &self.replace_values(text, MIN_VALUE_BYTES, usize::MAX))
                }
                Token::Bin(bytes) if let Ok(text) = str::from_utf8(bytes) => msgpack::write_bin(
                    &mut output,
                    self.replace_values(text, MIN_VALUE_BYTES, usize::MAX).as_bytes(),
                ),
                token => msgpack::write_token(&mut output, token),
            }
        }
        Payload(output.into())
    }

    /// Replaces the matches of at least `min_match_bytes`, and then truncates the result to `max_bytes`.
    fn replace_values(&self, text: &str, min_match_bytes: usize, max_bytes: usize) -> String {
        let Some(searcher) = &self.searcher else { return truncate_text(text, max_bytes).to_owned() };
        // A value that starts before the end may continue after it.
        let end = text.floor_char_boundary(max_bytes);
        let text = truncate_text(text, end + searcher.max_pattern_len().max(MAX_QUOTATION_BYTES));
        let mut matches = Vec::from_iter(searcher.find_overlapping_iter(text).filter_map(|found| {
            let pattern = &self.patterns[found.pattern()];
            let length = match pattern.is_prefix {
                true => measure_truncated_quotation(text.split_at(found.start()))?,
                false => found.len(),
            };
            (found.start() < end && length >= min_match_bytes).then_some((found.start(), length, pattern))
        }));
        // One value may contain another.
        matches.sort_by_key(|&(start, length, _)| (start, Reverse(length)));
        let (mut output, mut offset) = (String::new(), 0);
        for (start, length, pattern) in matches {
            if start + length > offset {
                output.extend([&text[offset.min(start)..start], &pattern.placeholder]);
                offset = start + length;
            }
        }
        output.push_str(&text[offset.min(end)..end]);
        output.truncate(output.floor_char_boundary(max_bytes));
        output
    }
}

/// Returns the size of the rest of the quotation in which `text` starts after `preceding_text`, if that was truncated.
fn measure_truncated_quotation((preceding_text, text): (&str, &str)) -> Option<usize> {
    let text = truncate_text(text, MAX_QUOTATION_BYTES);
    if ENGINE_QUOTATION_STARTS.iter().any(|start| preceding_text.ends_with(start)) {
        return Some(text.find("' of ").or_else(|| text.find('\'')).unwrap_or(text.len()));
    }
    text.find(TRUNCATION_MARKER)
}

/// Returns `value` in each encoding that is recognized, and its long lines.
fn list_forms(value: &str) -> Vec<String> {
    let unquote = |text: String| text[1..text.len() - 1].to_owned();
    let escape_json = |text: &str| unquote(serde_json::Value::from(text).to_string());
    let encode_url = |kept: &[u8]| {
        let encode_byte = |byte: u8| match byte.is_ascii_alphanumeric() || kept.contains(&byte) {
            true => char::from(byte).to_string(),
            false => format!("%{byte:02X}"),
        };
        String::from_iter(value.bytes().map(encode_byte))
    };
    let mut forms = vec![
        value.to_owned(),
        escape_json(value),
        escape_json(&escape_json(value)),
        unquote(format!("{value:?}")),
        hex::encode(value),
        hex::encode_upper(value),
        // `encodeURIComponent`, `encodeURI` and `URLSearchParams`.
        encode_url(b"-_.!~*'()"),
        encode_url(b"-_.!~*'();/?:@&=+$,#"),
        url::form_urlencoded::byte_serialize(value.as_bytes()).collect(),
    ];
    // A value can start at any of three offsets in a group of base64, as after `user:`. The characters at its ends also
    // depend on its neighbours.
    for engine in [BASE64_STANDARD_NO_PAD, BASE64_URL_SAFE_NO_PAD] {
        for offset in 0..3 {
            let text = engine.encode([&[0; 2][..offset], value.as_bytes()].concat());
            forms.push(text[(offset * 8).div_ceil(6)..(offset + value.len()) * 8 / 6].to_owned());
        }
    }
    forms.extend(value.lines().map(str::trim).filter(|line| line.len() >= MIN_PART_BYTES).map(String::from));
    forms
}

/// Redacts what only admins see of `error`, and if `includes_public_parts` also the rest.
pub(crate) fn redact_error(
    get_redactor: impl Fn() -> Rc<Redactor>,
    error: &mut CallError,
    includes_public_parts: bool,
) {
    if let Some(text) = &mut error.admin_message {
        *text = get_redactor().redact_text(text).into();
    }
    if includes_public_parts {
        get_redactor().redact_public_parts(error);
    }
}
