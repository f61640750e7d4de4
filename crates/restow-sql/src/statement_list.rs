//! Splits text into statements by the tokens that the parser would see.

use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};

use crate::bounded_dialect::parse_within_limits;

/// Splits at the semicolons outside quotes and comments. Returns `None` if the last statement lacks one.
pub fn split_statements(text: &str) -> Option<Vec<&str>> {
    // A carriage return ends a comment too. The replacement keeps every offset.
    let lines = text.replace('\r', "\n");
    let mut tokens = Vec::new();
    let result = parse_within_limits(text.len(), |dialect| {
        Tokenizer::new(dialect, &lines).tokenize_with_location_into_buf(&mut tokens)
    });
    let mut semicolons = locate_semicolons(&lines);
    let mut statements = Vec::new();
    let mut start = 0;
    let mut is_empty = true;
    for token in tokens {
        match token.token {
            Token::Whitespace(_) => {}
            Token::SemiColon => {
                let location = (token.span.start.line, token.span.start.column);
                let (_, end) = semicolons.find(|(other, _)| *other == location)?;
                statements.extend((!is_empty).then(|| &text[start..end]));
                start = end + 1;
                is_empty = true;
            }
            _ => is_empty = false,
        }
    }
    match result {
        Ok(Ok(())) => is_empty.then_some(statements),
        // The tokenizer's errors have no kind.
        Ok(Err(error)) if ["Unterminated", "EOF"].iter().any(|word| error.message.contains(word)) => None,
        // The rest is one statement, and running it reports the error.
        _ => {
            statements.push(text[start..].trim_end().strip_suffix(';')?);
            Some(statements)
        }
    }
}

/// Returns true only for a statement that changes nothing.
pub fn is_query(statement: &str) -> bool {
    let (word, _) = find_first_word(statement);
    let keywords = ["SELECT", "WITH", "VALUES", "FROM", "EXPLAIN", "SHOW", "DESCRIBE", "DESC"];
    keywords.iter().any(|keyword| word.eq_ignore_ascii_case(keyword))
}

/// Returns the letters after any parentheses and comments, and the rest of `statement`.
pub(crate) fn find_first_word(statement: &str) -> (&str, &str) {
    let mut rest = statement;
    let mut comment_depth = 0_usize;
    loop {
        let length = match (rest.as_bytes(), rest.chars().next()) {
            ([b'/', b'*', ..], _) => {
                comment_depth += 1;
                2
            }
            ([b'*', b'/', ..], _) if comment_depth > 0 => {
                comment_depth -= 1;
                2
            }
            ([b'-', b'-', ..], _) if comment_depth == 0 => rest.find(['\n', '\r']).unwrap_or(rest.len()),
            (_, Some(next)) if comment_depth > 0 || next.is_whitespace() || next == '(' || next == ';' => {
                next.len_utf8()
            }
            _ => return rest.split_at(rest.find(|it: char| !it.is_ascii_alphabetic()).unwrap_or(rest.len())),
        };
        rest = &rest[length..];
    }
}

/// Yields the line and column of each semicolon, as the tokenizer counts them, with its byte offset.
fn locate_semicolons(text: &str) -> impl Iterator<Item = ((u64, u64), usize)> {
    let mut next_location = (1, 1);
    text.char_indices().filter_map(move |(offset, character)| {
        let location @ (line, column) = next_location;
        next_location = if character == '\n' { (line + 1, 1) } else { (line, column + 1) };
        (character == ';').then_some((location, offset))
    })
}
