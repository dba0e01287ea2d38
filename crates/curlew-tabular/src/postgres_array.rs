//! Splits a PostgreSQL array, such as `{a,"b c",NULL}`, into its elements.

/// Returns each element's text, or `None` for a null. An element that is an array keeps its own syntax.
pub fn split_array(text: &str) -> Option<Vec<Option<String>>> {
    let body = text.strip_prefix('{')?.strip_suffix('}')?;
    let (mut elements, mut start, mut depth, mut is_quoted) = (Vec::new(), 0, 0usize, false);
    let mut characters = body.char_indices();
    while let Some((index, character)) = characters.next() {
        match character {
            '\\' => drop(characters.next()?),
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => {}
            '{' => depth += 1,
            '}' => depth = depth.checked_sub(1)?,
            ',' if depth == 0 => {
                elements.push(parse_element(&body[start..index])?);
                start = index + 1;
            }
            _ => {}
        }
    }
    if !body.is_empty() {
        elements.push(parse_element(&body[start..])?);
    }
    (depth == 0 && !is_quoted).then_some(elements)
}

fn parse_element(text: &str) -> Option<Option<String>> {
    let Some(quoted) = text.strip_prefix('"') else {
        let is_valid = text.starts_with('{') || !(text.is_empty() || text.contains(['"', '\\', '{', ' ']));
        return is_valid.then(|| (text != "NULL").then(|| text.to_owned()));
    };
    let (mut element, mut characters) = (String::new(), quoted.strip_suffix('"')?.chars());
    while let Some(character) = characters.next() {
        element.push(match character {
            '\\' => characters.next()?,
            '"' => return None,
            _ => character,
        });
    }
    Some(Some(element))
}
