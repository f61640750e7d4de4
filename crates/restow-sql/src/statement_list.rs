//! Splits text into statements by the tokens that the parser would see.

use datafusion::sql::sqlparser::tokenizer::Token;

use crate::tokens::tokenize_statement;

enum Prefix {
    /// It has only spaces and comments, apart from a last semicolon.
    Empty {
        is_terminated: bool,
    },
    Statement,
    Incomplete,
}

fn classify_prefix(text: &str) -> Prefix {
    match tokenize_statement(text) {
        Ok(tokens) => {
            let mut tokens =
                tokens.iter().map(|it| &it.token).filter(|it| !matches!(it, Token::Whitespace(_)));
            match (tokens.next_back(), tokens.next()) {
                (None, _) => Prefix::Empty { is_terminated: false },
                (Some(Token::SemiColon), None) => Prefix::Empty { is_terminated: true },
                (Some(Token::SemiColon), Some(_)) => Prefix::Statement,
                _ => Prefix::Incomplete,
            }
        }
        // The tokenizer's errors have no kind.
        Err(error) if ["Unterminated", "EOF"].iter().any(|word| error.to_string().contains(word)) => {
            Prefix::Incomplete
        }
        // Running it reports the error.
        Err(_) if text.ends_with(';') => Prefix::Statement,
        Err(_) => Prefix::Incomplete,
    }
}

/// Splits at the semicolons outside quotes and comments. Returns `None` if the last statement lacks one.
pub fn split_statements(text: &str) -> Option<Vec<&str>> {
    let mut statements = Vec::new();
    let mut start = 0;
    for (end, _) in text.match_indices(';') {
        match classify_prefix(&text[start..=end]) {
            Prefix::Statement => statements.push(&text[start..end]),
            Prefix::Empty { is_terminated: true } => {}
            _ => continue,
        }
        start = end + 1;
    }
    matches!(classify_prefix(&text[start..]), Prefix::Empty { .. }).then_some(statements)
}
