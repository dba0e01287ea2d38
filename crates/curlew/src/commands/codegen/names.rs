//! Turns an application's names, which may be any text, into distinct identifiers.

use std::collections::BTreeSet;

/// The identifiers of one scope.
pub struct NameScope {
    used_names: BTreeSet<String>,
}

impl NameScope {
    /// `reserved_names` is separated by whitespace.
    pub fn new(reserved_names: &str) -> Self {
        Self { used_names: reserved_names.split_whitespace().map(str::to_owned).collect() }
    }

    /// Returns `name` as an ASCII identifier, with `_` appended until no other has it.
    pub fn allocate_name(&mut self, name: &str) -> String {
        let mut identifier = name.replace(|character: char| !character.is_ascii_alphanumeric(), "_");
        if !identifier.starts_with(|character: char| character.is_ascii_alphabetic()) {
            identifier.insert(0, 'x');
        }
        while !self.used_names.insert(identifier.clone()) {
            identifier.push('_');
        }
        identifier
    }
}

pub fn convert_to_pascal_case(name: &str) -> String {
    let words = name.split(|character: char| !character.is_ascii_alphanumeric());
    words
        .filter_map(|word| word.split_at_checked(1))
        .map(|(first, rest)| first.to_uppercase() + rest)
        .collect()
}

/// An acronym stays one word: `getHTTPStatus` becomes `get_http_status`.
pub fn convert_to_snake_case(name: &str) -> String {
    let characters: Vec<char> = name.chars().collect();
    let mut output = String::new();
    for (index, character) in characters.iter().enumerate() {
        if let Some(previous) = characters[..index].last().filter(|_| character.is_ascii_uppercase()) {
            let precedes_lowercase = characters.get(index + 1).is_some_and(char::is_ascii_lowercase);
            if previous.is_ascii_alphanumeric() && (!previous.is_ascii_uppercase() || precedes_lowercase) {
                output.push('_');
            }
        }
        output.push(character.to_ascii_lowercase());
    }
    output
}
