//! Parses each shape of a simple query once. A repeat with other literals in its `WHERE` clause costs one pass over
//! its text.
//!
//! Only the syntax tree is cached, with a placeholder for each such literal. Planning still sees the values, the
//! schema and the programs, so nothing here can become stale.

use std::sync::{Arc, LazyLock};

use datafusion::sql::sqlparser::ast::{Query, Statement};
use quick_cache::sync::Cache;

use super::SimpleSelect;
use crate::SqlParameter;
use crate::constant::Constant;
use crate::parameters::parse_placeholder_number;
use crate::parse::{MAX_STATEMENT_BYTES, parse_statement};
use crate::stack::get_max_depth;

const MAX_TEMPLATE_COUNT: usize = 256;
const MAX_TEMPLATE_BYTES: usize = 8192;
const FILTER_END_KEYWORDS: [&str; 7] = ["GROUP", "HAVING", "WINDOW", "QUALIFY", "ORDER", "LIMIT", "OFFSET"];

/// By the text of the template. `None` for one that is not a [`SimpleSelect`].
static TEMPLATES: LazyLock<Cache<String, Option<Arc<Query>>>> =
    LazyLock::new(|| Cache::new(MAX_TEMPLATE_COUNT));

pub(crate) struct TemplateQuery {
    /// The placeholder `$N` stands for `literals[N - 1]`.
    pub query: Arc<Query>,
    pub literals: Vec<Literal>,
}

#[derive(Clone, Debug)]
pub(crate) enum Literal {
    Scalar(Constant),
    /// All items of an `IN` list, so that lists of any length share a template. Not empty.
    List(Vec<Constant>),
}

/// A statement without the literals of its filter.
pub(crate) struct Template {
    text: String,
    literals: Vec<Literal>,
    /// No list of literals and no indentation adds to it.
    pub max_depth: usize,
}

impl TemplateQuery {
    /// Returns `None` for anything unusual or invalid, which the caller then parses in full.
    pub fn parse(statement: &str, parameters: &[SqlParameter]) -> Option<Self> {
        Self::from_template(extract_literals(statement, parameters)?)
    }

    pub fn from_template(Template { text: template, literals, .. }: Template) -> Option<Self> {
        let query = TEMPLATES.get(&template).unwrap_or_else(|| {
            let query = match parse_statement(&template) {
                Ok((Statement::Query(query), _)) if SimpleSelect::recognize_query(&query).is_some() => {
                    Some(Arc::from(query))
                }
                _ => None,
            };
            TEMPLATES.insert(template, query.clone());
            query
        });
        Some(Self { query: query?, literals })
    }
}

/// Returns the statement without comments and with `?` for each number, string, parameter and `IN` list of those in
/// its first `WHERE` clause, and their values.
pub(crate) fn extract_literals(statement: &str, parameters: &[SqlParameter]) -> Option<Template> {
    if statement.len() > MAX_STATEMENT_BYTES {
        return None;
    }
    let mut lexer = Lexer { rest: statement, parameters, unnumbered_count: 0, max_number: 0 };
    let mut template = String::with_capacity(statement.len().min(MAX_TEMPLATE_BYTES));
    let mut literals = Vec::with_capacity(8);
    let mut is_in_filter = false;
    let mut filter_depth = None;
    let mut previous_token = "";
    let mut depth = 0;
    let mut copied_length = 0;
    let mut token_count = 0;
    while lexer.skip_whitespace() {
        let start = statement.len() - lexer.rest.len();
        // Without whitespace before it, the comment's first character could be part of an operator.
        if (start == 0 || statement.as_bytes()[start - 1].is_ascii_whitespace()) && lexer.skip_comment() {
            template.push_str(&statement[copied_length..start]);
            copied_length = statement.len() - lexer.rest.len();
            continue;
        }
        let token = lexer.read_token()?;
        token_count += 1;
        depth += i32::from(token == "(") - i32::from(token == ")");
        let replacement = if !is_in_filter {
            // After a parenthesis, it belongs to an aggregate's `FILTER`.
            is_in_filter =
                filter_depth.is_none() && previous_token != "(" && token.eq_ignore_ascii_case("WHERE");
            filter_depth = filter_depth.or(is_in_filter.then_some(depth));
            previous_token = token;
            None
        } else if token.eq_ignore_ascii_case("IN") {
            lexer.read_list().map(|items| ("IN (?)", Literal::List(items)))
        } else if is_literal_token(token) {
            Some((" ? ", Literal::Scalar(lexer.convert_token(token)?)))
        } else {
            is_in_filter = Some(depth) >= filter_depth
                && !FILTER_END_KEYWORDS.iter().any(|keyword| token.eq_ignore_ascii_case(keyword));
            None
        };
        if let Some((placeholder, literal)) = replacement {
            template.extend([&statement[copied_length..start], placeholder]);
            copied_length = statement.len() - lexer.rest.len();
            literals.push(literal);
        } else if token.starts_with(['?', '$']) {
            return None;
        }
    }
    template.push_str(&statement[copied_length..]);
    let max_depth = get_max_depth(&template, token_count);
    let is_valid = lexer.has_used_all_parameters() && template.len() <= MAX_TEMPLATE_BYTES;
    is_valid.then_some(Template { text: template, literals, max_depth })
}

fn is_literal_token(token: &str) -> bool {
    matches!(token.as_bytes()[0], b'\'' | b'0'..=b'9' | b'?' | b'$')
}

/// It declines backslashes, prefixed strings and whatever else the parser's own tokenizer might read differently.
#[derive(Clone, Copy)]
struct Lexer<'a> {
    rest: &'a str,
    parameters: &'a [SqlParameter],
    /// The number of `?` read.
    unnumbered_count: usize,
    /// The greatest `$N` read.
    max_number: usize,
}

impl<'a> Lexer<'a> {
    /// Returns whether a token follows.
    fn skip_whitespace(&mut self) -> bool {
        let length = self.rest.bytes().take_while(|byte| b" \t\n\r".contains(byte)).count();
        self.rest = &self.rest[length..];
        !self.rest.is_empty()
    }

    /// Returns whether it skipped a comment. It leaves a nested one, and one that starts with `/*!`, to the parser.
    fn skip_comment(&mut self) -> bool {
        let rest = match self.rest.as_bytes() {
            [b'-', b'-', ..] => Some(self.rest.split_once('\n').unwrap_or((self.rest, "")))
                .filter(|(text, _)| !text.trim_end().contains('\r'))
                .map(|(_, rest)| rest),
            [b'/', b'*', ..] => (self.rest[2..].split_once("*/"))
                .filter(|(text, _)| !text.starts_with('!') && !text.contains("/*") && !text.ends_with('/'))
                .map(|(_, rest)| rest),
            _ => None,
        };
        self.rest = rest.unwrap_or(self.rest);
        rest.is_some()
    }

    /// Returns a word, a literal, a placeholder or one punctuation character.
    fn read_token(&mut self) -> Option<&'a str> {
        let rest = self.rest.as_bytes();
        let count_word_bytes =
            |start: usize| rest[start..].iter().take_while(|byte| is_word_byte(**byte)).count();
        let length = match *rest {
            [
                b'(' | b')' | b',' | b';' | b'*' | b'=' | b'<' | b'>' | b'!' | b'+' | b':' | b'%' | b'|',
                ..,
            ] => {
                return Some(self.take_bytes(1));
            }
            [b'-', b'-', ..] | [b'/', b'*' | b'/', ..] | [b'.', b'.' | b'0'..=b'9', ..] => return None,
            [b'-' | b'/' | b'.', _, ..] => return Some(self.take_bytes(1)),
            [b'\'' | b'"', ..] => measure_quoted_text(rest)?,
            [b'0'..=b'9', ..] => measure_number(rest),
            [b'?'] | [b'?', b' ' | b'\t' | b'\n' | b'\r' | b')' | b',' | b';' | b':', ..] => 1,
            [b'$', b'0'..=b'9', ..] => 1 + count_word_bytes(1),
            [first, ..] if is_word_byte(first) => count_word_bytes(0),
            _ => return None,
        };
        let token = self.take_bytes(length);
        let is_joined = |&next: &u8| {
            is_word_byte(next) || b"'\"$?".contains(&next) || (is_literal_token(token) && next == b'.')
        };
        (!rest.get(length).is_some_and(is_joined)).then_some(token)
    }

    fn take_bytes(&mut self, length: usize) -> &'a str {
        let (token, rest) = self.rest.split_at(length);
        self.rest = rest;
        token
    }

    fn read_next_token(&mut self) -> Option<&'a str> {
        self.skip_whitespace();
        self.read_token()
    }

    fn convert_token(&mut self, token: &str) -> Option<Constant> {
        match token.as_bytes()[0] {
            b'\'' => {
                let text = &token[1..token.len() - 1];
                Some(Constant::Text(if text.contains('\'') {
                    text.replace("''", "'")
                } else {
                    text.to_owned()
                }))
            }
            b'0'..=b'9' => Some(Constant::Number(token.to_owned())),
            _ => self.take_parameter(token)?.to_constant(),
        }
    }

    fn take_parameter(&mut self, token: &str) -> Option<&'a SqlParameter> {
        if token == "?" {
            self.unnumbered_count += 1;
            return self.parameters.get(self.unnumbered_count - 1);
        }
        let number = token.starts_with('$').then(|| parse_placeholder_number(token).ok())??;
        self.max_number = self.max_number.max(number);
        self.parameters.get(number - 1)
    }

    fn has_used_all_parameters(&self) -> bool {
        let counts = [self.unnumbered_count, self.max_number];
        counts == [self.parameters.len(), 0] || counts == [0, self.parameters.len()]
    }

    /// Reads a parenthesized list of literals or one list parameter, or else nothing.
    fn read_list(&mut self) -> Option<Vec<Constant>> {
        let mut lexer = *self;
        lexer.read_next_token().filter(|token| *token == "(")?;
        let mut items = Vec::new();
        loop {
            let token = lexer.read_next_token()?;
            let mut list_lexer = lexer;
            if let Some(SqlParameter::List(values)) = list_lexer.take_parameter(token) {
                list_lexer.read_next_token().filter(|token| *token == ")" && items.is_empty())?;
                items = values.iter().map(SqlParameter::to_constant).collect::<Option<_>>()?;
                lexer = list_lexer;
                break;
            }
            items.push(match token {
                "-" => {
                    let digits =
                        lexer.read_next_token().filter(|token| token.as_bytes()[0].is_ascii_digit())?;
                    Constant::Number(format!("-{digits}"))
                }
                _ => lexer.convert_token(token)?,
            });
            match lexer.read_next_token()? {
                "," => {}
                ")" => break,
                _ => return None,
            }
        }
        (!items.is_empty()).then(|| {
            *self = lexer;
            items
        })
    }
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}

/// Returns the length of the string or quoted identifier with which `text` starts. A doubled quote does not end it.
fn measure_quoted_text(text: &[u8]) -> Option<usize> {
    let quote = text[0];
    let mut length = 0;
    while text.get(length) == Some(&quote) {
        length += 2 + text[length + 1..]
            .iter()
            .take_while(|byte| **byte != b'\\')
            .position(|byte| *byte == quote)?;
    }
    Some(length)
}

/// Returns the length of the digits, the fraction and the exponent with which `text` starts.
fn measure_number(text: &[u8]) -> usize {
    let skip_digits =
        |start: usize| start + text[start..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    let mut length = skip_digits(0);
    if text.get(length) == Some(&b'.') {
        length = skip_digits(length + 1);
    }
    match text[length..] {
        [b'e' | b'E', b'0'..=b'9', ..] => skip_digits(length + 1),
        [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => skip_digits(length + 2),
        _ => length,
    }
}

#[cfg(test)]
mod tests {
    use datafusion::sql::sqlparser::dialect::GenericDialect;
    use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn list_tokens(text: &str) -> Option<Vec<Token>> {
        let tokens = Tokenizer::new(&GenericDialect, text).tokenize().ok()?;
        Some(tokens.into_iter().filter(|token| !matches!(token, Token::Whitespace(_))).collect())
    }

    #[test]
    fn queries_that_differ_in_their_filters_literals_share_a_syntax_tree() {
        let parse = |number: &str, text: &str| {
            let statement = format!(
                "SELECT date_trunc('day', ts), count(*) FROM \"t 1\" WHERE a1 >= -{number} AND ts < TIMESTAMP '{text}' \
                 GROUP BY 1 LIMIT 5"
            );
            TemplateQuery::parse(&statement, &[]).unwrap()
        };
        let (first, second) = (parse("1", "2026-01-01"), parse("2.5e-3", "ü -- ?"));
        assert!(Arc::ptr_eq(&first.query, &second.query));
        assert_eq!(format!("{:?}", second.literals), r#"[Scalar(Number("2.5e-3")), Scalar(Text("ü -- ?"))]"#);
    }

    #[test]
    fn queries_with_comments_or_doubled_quotes_share_a_syntax_tree() {
        let parse = |request_id: u32, name: &str| {
            let statement = format!(
                "/* id {request_id} */ SELECT a FROM t -- isn't ?\nWHERE b = '{name}' -- {request_id}"
            );
            TemplateQuery::parse(&statement, &[]).unwrap()
        };
        let query = parse(1, "O''Hara --");
        assert!(Arc::ptr_eq(&query.query, &parse(2, "x").query));
        assert!(
            matches!(&query.literals[..], [Literal::Scalar(Constant::Text(text))] if text == "O'Hara --")
        );
        for comment in ["/* /* nested */ */", "/*! AND c = 2 */", "/* unterminated", "/* /*/"] {
            assert!(TemplateQuery::parse(&format!("SELECT a FROM t WHERE b = 1 {comment}"), &[]).is_none());
        }
    }

    #[test]
    fn lists_of_any_length_and_parameters_share_a_syntax_tree() {
        let parse = |list: &str, parameters: &[SqlParameter]| {
            TemplateQuery::parse(&format!("SELECT a FROM t WHERE a IN ({list})"), parameters)
        };
        let values = [SqlParameter::Integer(-1), SqlParameter::String("x".into())];
        let long_list = parse(&["7"; 10_000].join(", "), &[]).unwrap();
        let list_parameter = [SqlParameter::List(values.to_vec())];
        for query in [
            parse("-1,'x'", &[]),
            parse("?, ?", &values),
            parse("$1, $2", &values),
            parse("?", &list_parameter),
        ] {
            let query = query.unwrap();
            assert!(Arc::ptr_eq(&query.query, &long_list.query));
            assert_eq!(format!("{:?}", query.literals), r#"[List([Number("-1"), Text("x")])]"#);
        }
        for list in ["?", "?, ?, ?", "?, $2", "$3"] {
            assert!(parse(list, &values).is_none(), "{list}");
        }
    }

    #[test]
    fn a_template_with_its_literals_has_the_tokens_of_its_statement() {
        let fragments: Vec<_> = "1|07|.|e|E5|x|L|_|N|U&|a|'|'b'|''|\"|\\|-|+|<|>|=|!|:|%|*|/|(|)|,|;|?|$|é| | | |\n| LIMIT | WHERE | IN (| IN (2,|3)| --| /*|*/| /**/"
            .split('|')
            .collect();
        let mut random = rand::rngs::StdRng::seed_from_u64(1);
        let mut literal_count = 0;
        for _ in 0..200_000 {
            let mut statement = "WHERE ".to_owned();
            (0..random.random_range(1..8)).for_each(|_| statement += fragments.choose(&mut random).unwrap());
            let Some(Template { text: template, literals, .. }) = extract_literals(&statement, &[]) else {
                continue;
            };
            literal_count += literals.len();
            let mut literals = literals.into_iter();
            let restore_constant = |constant| match constant {
                Constant::Text(text) => vec![Token::SingleQuotedString(text)],
                Constant::Number(text) => list_tokens(&text).unwrap(),
                other => panic!("{other:?} is no literal"),
            };
            let restore_literal = |token| match token {
                Token::Placeholder(_) => match literals.next().unwrap() {
                    Literal::Scalar(constant) => restore_constant(constant),
                    Literal::List(items) => {
                        Vec::from_iter(items.into_iter().map(restore_constant)).join(&Token::Comma)
                    }
                },
                token => vec![token],
            };
            let tokens =
                list_tokens(&template).map(|tokens| tokens.into_iter().flat_map(restore_literal).collect());
            assert_eq!(tokens, list_tokens(&statement), "{statement:?} became {template:?}");
        }
        assert!(literal_count > 5000, "{literal_count}");
    }
}
