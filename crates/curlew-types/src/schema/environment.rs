//! The variables that an application reads as `ctx.env`. They are secrets of one node, and are never replicated.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::Deserialize;

const BLANKS: [char; 2] = [' ', '\t'];

/// A set of variables. Its `Debug` form shows only their names.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(transparent)]
pub struct Environment(BTreeMap<String, String>);

impl Environment {
    /// Returns the value of the variable `name`.
    pub fn get_variable(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    /// Returns each name with its value, by name.
    pub fn list_variables(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().map(|(name, value)| (&**name, &**value))
    }
}

impl FromIterator<(String, String)> for Environment {
    fn from_iter<I: IntoIterator<Item = (String, String)>>(variables: I) -> Self {
        Self(variables.into_iter().collect())
    }
}

/// Parses the dotenv format. It substitutes no variables, and its error quotes no part of the text.
impl FromStr for Environment {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
        let (mut variables, mut rest) = (BTreeMap::new(), text.trim_start());
        while !rest.is_empty() {
            let create_error = |problem| {
                format!("line {}: {problem}", text[..text.len() - rest.len()].matches('\n').count() + 1)
            };
            rest = if rest.starts_with('#') {
                split_line(rest).1.trim_start()
            } else {
                let (name, value, rest) = parse_assignment(rest).map_err(create_error)?;
                variables.insert(name.to_owned(), value);
                rest.trim_start()
            };
        }
        Ok(Self(variables))
    }
}

fn split_line(text: &str) -> (&str, &str) {
    text.split_once('\n').unwrap_or((text, ""))
}

/// Returns the name and the value at the start of `text`, and the lines after them.
fn parse_assignment(text: &str) -> Result<(&str, String, &str), &'static str> {
    let is_name = |name: &str| {
        !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_.-".contains(&byte))
    };
    let parts = text.strip_prefix("export ").unwrap_or(text).split_once('=');
    let (name, text) =
        parts.filter(|(name, _)| is_name(name.trim_matches(BLANKS))).ok_or("expected NAME=VALUE")?;
    let mut characters = text.trim_start_matches(BLANKS).chars();
    let Some(quote @ ('"' | '\'' | '`')) = characters.next() else {
        let (line, rest) = split_line(text);
        let comment = line.match_indices('#').find(|(index, _)| line[..*index].ends_with(BLANKS));
        return Ok((name.trim(), comment.map_or(line, |(index, _)| &line[..index]).trim().to_owned(), rest));
    };
    let mut value = String::new();
    loop {
        match characters.next().ok_or("the value has no closing quote")? {
            character if character == quote => break,
            '\\' if quote == '"' => match characters.next() {
                Some('n') => value.push('\n'),
                Some('r') => value.push('\r'),
                Some(character @ ('"' | '\\')) => value.push(character),
                other => value.extend(['\\'].into_iter().chain(other)),
            },
            character => value.push(character),
        }
    }
    let (line, rest) = split_line(characters.as_str());
    match line.trim_start().chars().next() {
        None | Some('#') => Ok((name.trim(), value, rest)),
        Some(_) => Err("text follows the closing quote"),
    }
}

impl fmt::Debug for Environment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_set().entries(self.0.keys()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_read_literally_or_between_quotes() {
        let text = "\u{feff}# comment\r\n\r\nexport A = two words # comment\r\nB=pa$$w#rd=${A}\nC='x\\n # y'\nD=\"1\\n\\\"2\\d\n3\" # z\nE=\nB2=1\nB2=2";
        let expected = [
            ("A", "two words"),
            ("B", "pa$$w#rd=${A}"),
            ("B2", "2"),
            ("C", "x\\n # y"),
            ("D", "1\n\"2\\d\n3"),
            ("E", ""),
        ];
        assert_eq!(Vec::from_iter(text.parse::<Environment>().unwrap().list_variables()), expected);
    }

    #[test]
    fn an_error_names_its_line_and_quotes_nothing() {
        for (text, expected) in [
            ("A=1\n\nsecret\nB=2", "line 3: expected NAME=VALUE"),
            ("A=\"secret\nB=2", "line 1: the value has no closing quote"),
            ("A='1\n2'\nB='x'secret", "line 3: text follows the closing quote"),
        ] {
            assert_eq!(text.parse::<Environment>().unwrap_err(), expected);
        }
    }

    #[test]
    fn the_debug_form_has_only_the_names() {
        let environment: Environment = "KEY=abcdefgh\nURL=https://abcdefgh.test\nPORT=80".parse().unwrap();
        assert_eq!(format!("{environment:?}"), r#"{"KEY", "PORT", "URL"}"#);
    }
}
