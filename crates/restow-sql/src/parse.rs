//! Parses one SQL statement within fixed limits.

use datafusion::sql::sqlparser::ast::{Ident, ObjectName, Statement};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use restow_types::{Error, Result};

use crate::bounded_dialect::parse_within_limits;
use crate::tokens::tokenize_statement;

pub(crate) const MAX_STATEMENT_BYTES: usize = 1 << 20;
/// The parser builds a chain of operators in a loop, so its recursion limit does not bound the depth of the
/// tree, and dropping the tree recurses. Every level of a chain has an operator or a keyword.
const MAX_OPERATOR_COUNT: usize = 8192;
const MAX_NESTING_DEPTH: usize = 50;
/// The parser does not count every level at which it recurses, and a parenthesis is not an operator.
const MAX_PARENTHESIS_DEPTH: usize = 2 * MAX_NESTING_DEPTH;
pub(crate) const MAX_SELECT_ITEMS: usize = 4096;

pub(crate) fn check_statement_size(text: &str) -> Result<()> {
    if text.len() > MAX_STATEMENT_BYTES {
        return Err(Error::invalid_input(format!(
            "the statement has {} bytes; the limit is {MAX_STATEMENT_BYTES}",
            text.len()
        )));
    }
    Ok(())
}

/// Returns the statement and the number of parameters that it takes.
pub(crate) fn parse_statement(text: &str) -> Result<(Statement, usize)> {
    check_statement_size(text)?;
    let mut tokens = tokenize_statement(text).map_err(convert_parser_error)?;
    let operator_count = tokens.iter().filter(|token| is_operator(&token.token)).count();
    if operator_count > MAX_OPERATOR_COUNT {
        return Err(Error::invalid_input(format!(
            "the statement has {operator_count} operators and keywords; the limit is {MAX_OPERATOR_COUNT}; \
             use IN in place of a long chain of OR"
        )));
    }
    reject_digit_separators(&tokens)?;
    if count_adjacent_brackets(&tokens) > MAX_NESTING_DEPTH || measure_depth(&tokens) > MAX_PARENTHESIS_DEPTH
    {
        return Err(convert_parser_error(ParserError::RecursionLimitExceeded));
    }
    let parameter_count = super::parameters::number_placeholders(&mut tokens)?;
    let statements = parse_within_limits(tokens.len(), |dialect| {
        let parser = Parser::new(dialect).with_recursion_limit(MAX_NESTING_DEPTH);
        parser.with_tokens_with_locations(tokens).parse_statements()
    });
    let mut statements = statements?.map_err(convert_parser_error)?;
    match statements.len() {
        1 => Ok((statements.swap_remove(0), parameter_count)),
        count => Err(Error::invalid_input(format!("expected one SQL statement, found {count}"))),
    }
}

/// The parser would read `1_000` as the number 1 with the alias `_000`.
fn reject_digit_separators(tokens: &[TokenWithSpan]) -> Result<()> {
    for pair in tokens.windows(2) {
        if let (Token::Number(number, _), Token::Word(word)) = (&pair[0].token, &pair[1].token)
            && word.quote_style.is_none()
            && word.value.starts_with('_')
        {
            return Err(Error::invalid_input(format!(
                "SQL syntax error: write the number {number}{word} without underscores"
            )));
        }
    }
    Ok(())
}

/// Counts `][`, by which an array type nests without recursion in the parser.
fn count_adjacent_brackets(tokens: &[TokenWithSpan]) -> usize {
    let tokens =
        tokens.iter().map(|token| &token.token).filter(|token| !matches!(token, Token::Whitespace(_)));
    tokens
        .clone()
        .zip(tokens.skip(1))
        .filter(|pair| matches!(pair, (Token::RBracket, Token::LBracket)))
        .count()
}

/// Returns the greatest number of open parentheses.
fn measure_depth(tokens: &[TokenWithSpan]) -> usize {
    let update_depth = |depth: &mut usize, token: &TokenWithSpan| {
        *depth += usize::from(token.token == Token::LParen);
        *depth = depth.saturating_sub((token.token == Token::RParen).into());
        Some(*depth)
    };
    tokens.iter().scan(0, update_depth).max().unwrap_or(0)
}

fn is_operator(token: &Token) -> bool {
    match token {
        Token::Word(word) => word.keyword != Keyword::NoKeyword,
        Token::Whitespace(_)
        | Token::Number(..)
        | Token::SingleQuotedString(_)
        | Token::Comma
        | Token::LParen
        | Token::RParen => false,
        _ => true,
    }
}

pub(crate) fn convert_parser_error(error: ParserError) -> Error {
    match error {
        ParserError::RecursionLimitExceeded => {
            Error::invalid_input(format!("the statement is nested more than {MAX_NESTING_DEPTH} levels deep"))
        }
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            Error::invalid_input(format!("SQL syntax error: {message}"))
        }
    }
}

/// Returns the only part of an unqualified name.
pub(crate) fn get_single_identifier(name: &ObjectName) -> Option<&Ident> {
    match name.0.as_slice() {
        [part] => part.as_ident(),
        _ => None,
    }
}

pub(crate) fn get_table_name(name: &ObjectName) -> Result<&str> {
    let identifier = get_single_identifier(name).ok_or_else(|| {
        Error::invalid_input(format!(
            "table name {name} has several parts; there are no schemas, so put a name with a dot in double quotes"
        ))
    })?;
    Ok(&identifier.value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_over_the_size_limit_is_rejected() {
        let create_statement =
            |byte_count: usize| format!("SELECT '{}'", "x".repeat(byte_count - "SELECT ''".len()));
        assert!(parse_statement(&create_statement(MAX_STATEMENT_BYTES)).is_ok());
        let error = parse_statement(&create_statement(MAX_STATEMENT_BYTES + 1)).unwrap_err();
        assert!(error.message.contains("the limit is 1048576"), "{error}");
    }
}
