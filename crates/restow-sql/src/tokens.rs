//! Splits a statement into tokens, and corrects those that the parser would take for an alias or a comment.

use std::collections::HashMap;

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace};

use crate::bounded_dialect::parse_within_limits;
use crate::constant::parse_interval;

/// A word after one of these is a name, and never an operator.
const NAME_PREFIXES: [Keyword; 24] = {
    use Keyword::*;
    [
        AND, AS, BETWEEN, BY, CASE, COLUMN, DESCRIBE, DISTINCT, ELSE, EXISTS, FROM, HAVING, INTO, JOIN, LIKE,
        NOT, ON, OR, SELECT, TABLE, THEN, TO, WHEN, WHERE,
    ]
};

pub(crate) fn tokenize_statement(text: &str) -> Result<Vec<TokenWithSpan>, ParserError> {
    let tokenize = |text: &str| {
        let tokens =
            parse_within_limits(text.len(), |dialect| Tokenizer::new(dialect, text).tokenize_with_location());
        Ok::<_, ParserError>(tokens.map_err(|error| ParserError::TokenizerError(error.message))??)
    };
    let mut tokens = tokenize(text)?;
    let continues_past_return = |token: &TokenWithSpan| {
        matches!(&token.token, Token::Whitespace(Whitespace::SingleLineComment { comment, .. })
            if comment.trim_end().contains('\r'))
    };
    if tokens.iter().any(continues_past_return) {
        tokens = tokenize(&text.replace('\r', "\n"))?;
        if tokens
            .iter()
            .any(|it| !matches!(it.token, Token::Whitespace(_)) && it.token.to_string().contains('\n'))
        {
            return Err(ParserError::TokenizerError(
                "a comment ends with a carriage return, and a string has a line break; end each line with a line feed".into(),
            ));
        }
    }
    correct_keywords(&mut tokens)?;
    correct_tokens(enclose_grouping_keys(tokens))
}

/// Encloses each key of `ROLLUP`, `CUBE` or `GROUPING SETS` that only starts with a parenthesis, as `(n / 10) * 10` does.
/// The parser would take that for a list of keys.
fn enclose_grouping_keys(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let is_list_name = |token: &Token| matches!(token, Token::Word(word) if matches!(word.keyword, Keyword::ROLLUP | Keyword::CUBE | Keyword::SETS));
    if !tokens.iter().any(|it| is_list_name(&it.token)) {
        return tokens;
    }
    let significant = Vec::from_iter(
        (0..tokens.len()).filter(|index| !matches!(tokens[*index].token, Token::Whitespace(_))),
    );
    let get_token =
        |position: usize| significant.get(position).map_or(&Token::EOF, |index| &tokens[*index].token);
    // For each open parenthesis or bracket: its position, and for a list of keys the start of the current one.
    let mut open_lists: Vec<(usize, Option<usize>)> = Vec::new();
    let mut closing_positions = HashMap::new();
    let mut insertions = HashMap::new();
    for (position, index) in significant.iter().enumerate() {
        let token = get_token(position);
        if matches!(token, Token::Comma | Token::RParen)
            && let Some((_, Some(key_start))) = open_lists.last_mut()
        {
            if closing_positions.get(key_start).is_some_and(|end| end + 1 < position) {
                insertions.extend([(significant[*key_start], Token::LParen), (*index, Token::RParen)]);
            }
            *key_start = position + 1;
        }
        match token {
            Token::LParen | Token::LBracket | Token::LBrace => {
                let has_keys = position > 0 && is_list_name(get_token(position - 1));
                open_lists.push((position, has_keys.then_some(position + 1)));
            }
            Token::RParen | Token::RBracket | Token::RBrace => {
                closing_positions.extend(open_lists.pop().map(|(start, _)| (start, position)));
            }
            _ => {}
        }
    }
    let insert_before = |(index, token): (usize, TokenWithSpan)| {
        insertions.remove(&index).map(|it| TokenWithSpan::new(it, token.span)).into_iter().chain([token])
    };
    tokens.into_iter().enumerate().flat_map(insert_before).collect()
}

/// Reads `interval` in `interval - 1` as a name, and rejects `POSITIONAL JOIN`, whose first word would be an alias.
fn correct_keywords(tokens: &mut [TokenWithSpan]) -> Result<(), ParserError> {
    let tokens = tokens.iter_mut().map(|token| &mut token.token);
    let mut tokens = Vec::from_iter(tokens.filter(|token| !matches!(token, Token::Whitespace(_))));
    for index in 0..tokens.len() {
        let is_type = index > 0 && *tokens[index - 1] == Token::DoubleColon;
        let is_name = index > 0
            && (*tokens[index - 1] == Token::Period
                || matches!(&*tokens[index - 1], Token::Word(word) if word.keyword == Keyword::AS));
        match &mut tokens[index..] {
            [
                Token::Word(word),
                Token::Minus | Token::Plus,
                Token::Number(..) | Token::Placeholder(_),
                rest @ ..,
            ] if word.keyword == Keyword::INTERVAL
                && !is_type
                && !rest.first().is_some_and(|next| is_unit(next)) =>
            {
                word.keyword = Keyword::NoKeyword
            }
            [Token::Word(word), Token::Word(next), ..]
                if next.keyword == Keyword::JOIN
                    && !is_name
                    && word.quote_style.is_none()
                    && word.value.eq_ignore_ascii_case("POSITIONAL") =>
            {
                return Err(ParserError::TokenizerError(
                    "POSITIONAL JOIN is not supported; join on row_number(), or quote an alias of that name"
                        .into(),
                ));
            }
            _ => {}
        }
    }
    Ok(())
}

fn is_unit(token: &Token) -> bool {
    matches!(token, Token::Word(word) if word.keyword != Keyword::NoKeyword && parse_interval(&format!("1 {}", word.value)).is_some())
}

/// Expands `ISNULL` and `NOTNULL`, and joins strings that a line break separates.
fn correct_tokens(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>, ParserError> {
    let mut corrected: Vec<TokenWithSpan> = Vec::with_capacity(tokens.len());
    // The index of the last token that is not whitespace.
    let mut previous_index = None;
    for token in tokens {
        match (previous_index.map(|index| &mut corrected[index]), &token.token) {
            (_, Token::Whitespace(_)) => {
                corrected.push(token);
                continue;
            }
            (
                Some(TokenWithSpan { token: Token::EscapedStringLiteral(_), span }),
                Token::SingleQuotedString(rest),
            ) if span.end.line < token.span.start.line && rest.contains('\\') => {
                return Err(ParserError::TokenizerError(
                    "the continuation of an E'...' string has a backslash; join the strings with || instead"
                        .into(),
                ));
            }
            (
                Some(TokenWithSpan {
                    token:
                        Token::SingleQuotedString(text)
                        | Token::EscapedStringLiteral(text)
                        | Token::HexStringLiteral(text)
                        | Token::NationalStringLiteral(text),
                    span,
                }),
                Token::SingleQuotedString(rest),
            ) if span.end.line < token.span.start.line => {
                text.push_str(rest);
                span.end = token.span.end;
                continue;
            }
            (Some(previous), Token::Word(word))
                if word.quote_style.is_none()
                    && ends_operand(&previous.token)
                    && let Some(keywords) = expand_null_test(&word.value) =>
            {
                corrected.extend(
                    keywords
                        .iter()
                        .map(|keyword| TokenWithSpan::new(Token::make_keyword(keyword), token.span)),
                );
            }
            _ => corrected.push(token),
        }
        previous_index = Some(corrected.len() - 1);
    }
    Ok(corrected)
}

fn expand_null_test(word: &str) -> Option<&'static [&'static str]> {
    let tests: [(_, &[_]); 2] = [("ISNULL", &["IS", "NULL"]), ("NOTNULL", &["IS", "NOT", "NULL"])];
    tests.into_iter().find(|(name, _)| word.eq_ignore_ascii_case(name)).map(|(_, keywords)| keywords)
}

fn ends_operand(token: &Token) -> bool {
    match token {
        Token::Word(word) => !NAME_PREFIXES.contains(&word.keyword),
        Token::Number(..)
        | Token::SingleQuotedString(_)
        | Token::EscapedStringLiteral(_)
        | Token::HexStringLiteral(_)
        | Token::NationalStringLiteral(_)
        | Token::UnicodeStringLiteral(_)
        | Token::DollarQuotedString(_)
        | Token::Placeholder(_)
        | Token::RParen
        | Token::RBracket => true,
        _ => false,
    }
}
