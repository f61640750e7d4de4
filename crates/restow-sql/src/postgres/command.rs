//! Recognizes the statements about a connection: its transaction, settings, cursors and copies.
//!
//! The parser's own forms of these lose the text of a nested query, and read the input of `COPY` as part of it.

use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan};
use restow_types::{Error, Result};

use crate::expansion::templates::quote_identifier;
use crate::statement_list::find_first_word;
use crate::tokens::tokenize_statement;
use crate::{is_query, parse};

#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    Empty,
    /// A statement that returns rows, and changes nothing.
    Query {
        text: String,
        tag: &'static str,
    },
    /// Any statement that is no other command. `tag` is what PostgreSQL would call it.
    Change {
        text: String,
        tag: String,
    },
    Begin(TransactionModes),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    SetTransaction(TransactionModes),
    SetDefaultTransaction(TransactionModes),
    /// `None` is the initial value. The name is in lowercase.
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
    },
    ResetAll,
    DiscardAll,
    /// Without a name, these apply to all.
    Deallocate(Option<String>),
    Close(Option<String>),
    Declare {
        name: String,
        query: String,
        is_binary: bool,
        has_hold: bool,
    },
    Fetch {
        name: String,
        row_count: u64,
        is_move: bool,
    },
    CopyTo {
        query: String,
        format: CopyFormat,
    },
    CopyFrom {
        table: String,
        columns: Vec<String>,
        format: CopyFormat,
    },
    /// It has nothing to do here, and completes with this tag.
    Ignored(&'static str),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct TransactionModes {
    pub isolation_level: Option<IsolationLevel>,
    pub is_read_only: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum IsolationLevel {
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CopyEncoding {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CopyFormat {
    pub encoding: CopyEncoding,
    pub has_header: bool,
    pub delimiter: u8,
    pub quote: u8,
    pub escape: u8,
    pub null: String,
}

const COMMAND_WORDS: [&str; 19] = [
    "ABORT",
    "BEGIN",
    "CLOSE",
    "COMMIT",
    "COPY",
    "DEALLOCATE",
    "DECLARE",
    "DISCARD",
    "END",
    "FETCH",
    "MOVE",
    "RELEASE",
    "RESET",
    "ROLLBACK",
    "SAVEPOINT",
    "SET",
    "SHOW",
    "START",
    "UNLISTEN",
];

impl Command {
    /// `text` is one statement, without its semicolon.
    pub fn parse(text: &str) -> Result<Self> {
        let (word, rest) = find_first_word(text);
        let word = word.to_ascii_uppercase();
        if !COMMAND_WORDS.contains(&word.as_str()) {
            let text = text.to_owned();
            return Ok(match word.as_str() {
                "" if rest.is_empty() && !text.contains('(') => Self::Empty,
                "EXPLAIN" => Self::Query { text, tag: "EXPLAIN" },
                _ if is_query(&text) => Self::Query { text, tag: "SELECT" },
                "CREATE" | "ALTER" | "DROP" => {
                    let mut words = rest.split_ascii_whitespace().map(str::to_ascii_uppercase);
                    let object = words.find(|word| word != "OR" && word != "REPLACE").unwrap_or_default();
                    Self::Change { text, tag: format!("{word} {object:.20}") }
                }
                _ => Self::Change { text, tag: word },
            });
        }
        parse::check_statement_size(text)?;
        let mut tokens = tokenize_statement(text).map_err(parse::convert_parser_error)?;
        tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
        let mut parser = CommandParser { text, tokens, index: 1 };
        let command = parser.parse_command(&word)?;
        if parser.index < parser.tokens.len() {
            return Err(parser.create_error("the end of the statement"));
        }
        Ok(command)
    }
}

impl IsolationLevel {
    const NAMES: [(&str, Self); 4] = [
        ("read committed", Self::ReadCommitted),
        ("read uncommitted", Self::ReadCommitted),
        ("repeatable read", Self::RepeatableRead),
        ("serializable", Self::Serializable),
    ];

    pub fn from_name(name: &str) -> Option<Self> {
        Self::NAMES.into_iter().find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| it.1)
    }

    pub fn get_name(self) -> &'static str {
        Self::NAMES.into_iter().find(|it| it.1 == self).map_or("", |it| it.0)
    }
}

struct CommandParser<'a> {
    text: &'a str,
    tokens: Vec<TokenWithSpan>,
    /// Of the next token.
    index: usize,
}

impl CommandParser<'_> {
    fn parse_command(&mut self, word: &str) -> Result<Command> {
        Ok(match word {
            "BEGIN" | "START" => {
                _ = self.accept("TRANSACTION") || self.accept("WORK");
                Command::Begin(self.parse_modes())
            }
            "COMMIT" | "END" | "ROLLBACK" | "ABORT" => {
                _ = self.accept("TRANSACTION") || self.accept("WORK");
                self.accept("AND NO CHAIN");
                match word {
                    "COMMIT" | "END" => Command::Commit,
                    _ if self.accept("TO SAVEPOINT") || self.accept("TO") => {
                        Command::RollbackTo(self.parse_name()?)
                    }
                    _ => Command::Rollback,
                }
            }
            "SAVEPOINT" => Command::Savepoint(self.parse_name()?),
            "RELEASE" => {
                self.accept("SAVEPOINT");
                Command::Release(self.parse_name()?)
            }
            "SET" => self.parse_set()?,
            "RESET" if self.accept("ALL") => Command::ResetAll,
            "RESET" if self.accept("ROLE") || self.accept("SESSION AUTHORIZATION") => {
                Command::Ignored("RESET")
            }
            "RESET" => Command::Set { name: self.parse_setting_name()?, value: None, is_local: false },
            "SHOW" => Command::Query { text: self.parse_show()?, tag: "SHOW" },
            "DISCARD" if self.accept("ALL") => Command::DiscardAll,
            "DISCARD" => self.parse_name().map(|_| Command::Ignored("DISCARD"))?,
            "UNLISTEN" => self.take_rest().map(|_| Command::Ignored("UNLISTEN"))?,
            "DEALLOCATE" => {
                self.accept("PREPARE");
                Command::Deallocate(if self.accept("ALL") { None } else { Some(self.parse_name()?) })
            }
            "CLOSE" => Command::Close(if self.accept("ALL") { None } else { Some(self.parse_name()?) }),
            "DECLARE" => self.parse_declare()?,
            "FETCH" | "MOVE" => self.parse_fetch(word == "MOVE")?,
            _ => self.parse_copy()?,
        })
    }

    /// Consumes `words` if they follow. Each is a keyword or a symbol.
    fn accept(&mut self, words: &str) -> bool {
        let mut index = self.index;
        for word in words.split(' ') {
            let is_match =
                self.tokens.get(index).is_some_and(|it| it.token.to_string().eq_ignore_ascii_case(word));
            if !is_match {
                return false;
            }
            index += 1;
        }
        self.index = index;
        true
    }

    fn expect(&mut self, words: &str) -> Result<()> {
        if self.accept(words) { Ok(()) } else { Err(self.create_error(words)) }
    }

    fn peek_token(&self) -> &Token {
        self.tokens.get(self.index).map_or(&Token::EOF, |it| &it.token)
    }

    fn create_error(&self, expected: &str) -> Error {
        Error::invalid_input(format!(
            "SQL syntax error: expected {expected}, found {:.60}",
            self.peek_token().to_string()
        ))
    }

    fn find_offset(&self, Location { line, column }: Location) -> usize {
        let line_offset: usize = self.text.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
        let offset = self.text[line_offset..].char_indices().nth(column as usize - 1);
        offset.map_or(self.text.len(), |(offset, _)| line_offset + offset)
    }

    /// Consumes the tokens before `end_index`, and returns their text.
    fn take_text(&mut self, end_index: usize) -> Result<String> {
        let Some(first) = self.tokens[..end_index].get(self.index) else {
            return Err(self.create_error("more"));
        };
        let end = self.tokens.get(end_index).map_or(self.text.len(), |it| self.find_offset(it.span.start));
        self.index = end_index;
        Ok(self.text[self.find_offset(first.span.start)..end].to_owned())
    }

    fn take_rest(&mut self) -> Result<String> {
        self.take_text(self.tokens.len())
    }

    fn take_query(&mut self, end_index: usize) -> Result<String> {
        let error = self.create_error("a query");
        Some(self.take_text(end_index)?).filter(|text| is_query(text)).ok_or(error)
    }

    fn parse_name(&mut self) -> Result<String> {
        let Token::Word(word) = self.peek_token() else { return Err(self.create_error("a name")) };
        let name =
            if word.quote_style.is_some() { word.value.clone() } else { word.value.to_ascii_lowercase() };
        self.index += 1;
        Ok(name)
    }

    fn parse_value(&mut self) -> Result<String> {
        let sign = if self.accept("-") { "-" } else { "" };
        self.accept("+");
        let value = match self.peek_token() {
            Token::Word(word) => word.value.clone(),
            Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) | Token::Number(text, _) => {
                format!("{sign}{text}")
            }
            _ => return Err(self.create_error("a value")),
        };
        self.index += 1;
        Ok(value)
    }

    fn parse_list(
        &mut self,
        parse_item: fn(&mut Self) -> Result<String>,
        separator: &str,
    ) -> Result<Vec<String>> {
        let mut items = vec![parse_item(self)?];
        while self.accept(separator) {
            items.push(parse_item(self)?);
        }
        Ok(items)
    }

    fn parse_modes(&mut self) -> TransactionModes {
        let mut modes = TransactionModes::default();
        loop {
            let mut levels = IsolationLevel::NAMES.into_iter();
            if let Some((_, level)) = levels.find(|(name, _)| self.accept(&format!("ISOLATION LEVEL {name}")))
            {
                modes.isolation_level = Some(level);
            } else if self.accept("READ ONLY") {
                modes.is_read_only = Some(true);
            } else if self.accept("READ WRITE") {
                modes.is_read_only = Some(false);
            } else if !(self.accept(",") || self.accept("DEFERRABLE") || self.accept("NOT DEFERRABLE")) {
                return modes;
            }
        }
    }

    fn parse_setting_name(&mut self) -> Result<String> {
        let synonyms = [
            ("TIME ZONE", "timezone"),
            ("TRANSACTION ISOLATION LEVEL", "transaction_isolation"),
            ("NAMES", "client_encoding"),
            ("SCHEMA", "search_path"),
        ];
        match synonyms.into_iter().find(|(words, _)| self.accept(words)) {
            Some((_, name)) => Ok(name.to_owned()),
            None => Ok(self.parse_list(Self::parse_name, ".")?.join(".").to_ascii_lowercase()),
        }
    }

    fn parse_set(&mut self) -> Result<Command> {
        if self.accept("SESSION CHARACTERISTICS AS TRANSACTION") {
            return Ok(Command::SetDefaultTransaction(self.parse_modes()));
        }
        let is_local = !self.accept("SESSION") && self.accept("LOCAL");
        if self.accept("TRANSACTION") {
            return Ok(Command::SetTransaction(self.parse_modes()));
        }
        let name = self.parse_setting_name()?;
        _ = self.accept("TO") || self.accept("=");
        let value = if self.accept("DEFAULT") || name == "timezone" && self.accept("LOCAL") {
            None
        } else if name == "timezone" && self.accept("INTERVAL") {
            // Like a number of hours, and unlike the same text alone, it counts east of Greenwich.
            let offset = self.parse_value()?;
            self.accept("HOUR TO MINUTE");
            Some(
                offset
                    .strip_prefix('-')
                    .map_or_else(|| format!("-{}", offset.trim_start_matches('+')), |it| format!("+{it}")),
            )
        } else {
            Some(self.parse_list(Self::parse_value, ",")?.join(", "))
        };
        Ok(Command::Set { name, value, is_local })
    }

    /// Returns an equivalent query.
    fn parse_show(&mut self) -> Result<String> {
        if self.accept("TABLES") || self.accept("CREATE") {
            self.index = 0;
            return self.take_rest();
        }
        if self.accept("ALL") {
            return Ok("SELECT name, setting FROM pg_catalog.pg_settings ORDER BY name".to_owned());
        }
        let name = self.parse_setting_name()?;
        Ok(format!("SELECT current_setting('{}') AS {}", name.replace('\'', "''"), quote_identifier(&name)))
    }

    fn parse_declare(&mut self) -> Result<Command> {
        let name = self.parse_name()?;
        let is_binary = self.accept("BINARY");
        _ = self.accept("ASENSITIVE") || self.accept("INSENSITIVE");
        if self.accept("SCROLL") {
            return Err(Error::invalid_input(
                "SCROLL is not supported, since a cursor only moves forward; remove it",
            ));
        }
        self.accept("NO SCROLL");
        self.expect("CURSOR")?;
        let has_hold = !self.accept("WITHOUT HOLD") && self.accept("WITH HOLD");
        self.expect("FOR")?;
        Ok(Command::Declare { name, query: self.take_query(self.tokens.len())?, is_binary, has_hold })
    }

    fn parse_fetch(&mut self, is_move: bool) -> Result<Command> {
        if ["PRIOR", "FIRST", "LAST", "ABSOLUTE", "RELATIVE", "BACKWARD", "-"]
            .iter()
            .any(|word| self.accept(word))
        {
            return Err(Error::invalid_input(
                "this direction is not supported; use NEXT, ALL or a positive count",
            ));
        }
        _ = self.accept("FORWARD") || self.accept("NEXT");
        let mut row_count = if self.accept("ALL") { u64::MAX } else { 1 };
        if let Token::Number(text, _) = self.peek_token() {
            row_count = text.parse().map_err(|_| self.create_error("a row count"))?;
            self.index += 1;
        }
        _ = self.accept("FROM") || self.accept("IN");
        Ok(Command::Fetch { name: self.parse_name()?, row_count, is_move })
    }

    fn parse_copy(&mut self) -> Result<Command> {
        if self.accept("(") {
            let mut depth = 1;
            let length = self.tokens[self.index..].iter().position(|it| {
                depth += i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen);
                depth == 0
            });
            let query =
                self.take_query(self.index + length.ok_or_else(|| self.create_error("a query and )"))?)?;
            self.expect(")")?;
            self.expect_stream("TO STDOUT")?;
            return Ok(Command::CopyTo { query, format: self.parse_copy_format()? });
        }
        let mut parts = self.parse_list(Self::parse_name, ".")?;
        let mut columns = Vec::new();
        if self.accept("(") {
            columns = self.parse_list(Self::parse_name, ",")?;
            self.expect(")")?;
        }
        if self.accept("TO STDOUT") {
            let quote_names = |names: &[String], separator| {
                Vec::from_iter(names.iter().map(|it| quote_identifier(it))).join(separator)
            };
            let columns = if columns.is_empty() { "*".to_owned() } else { quote_names(&columns, ", ") };
            let query = format!("SELECT {columns} FROM {}", quote_names(&parts, "."));
            return Ok(Command::CopyTo { query, format: self.parse_copy_format()? });
        }
        self.expect_stream("FROM STDIN")?;
        if parts.len() == 2 && parts[0] == super::SCHEMA_NAME {
            parts.remove(0);
        }
        Ok(Command::CopyFrom { table: parts.join("."), columns, format: self.parse_copy_format()? })
    }

    fn expect_stream(&mut self, words: &str) -> Result<()> {
        self.expect(words).map_err(|_| {
            Error::invalid_input("this form of COPY is not supported; use FROM STDIN or TO STDOUT, or psql's \\copy for a file")
        })
    }

    /// Reads the options in parentheses, and the earlier syntax without them.
    fn parse_copy_format(&mut self) -> Result<CopyFormat> {
        self.accept("WITH");
        let has_parentheses = self.accept("(");
        let mut encoding = CopyEncoding::Text;
        let mut has_header = false;
        let mut null = None;
        let mut characters = [None; 3];
        while !matches!(self.peek_token(), Token::EOF | Token::RParen) {
            let mut option = self.parse_name()?;
            self.accept("AS");
            if option == "format" {
                option = self.parse_value()?.to_ascii_lowercase();
            }
            match option.as_str() {
                "text" => encoding = CopyEncoding::Text,
                "csv" => encoding = CopyEncoding::Csv,
                "binary" => encoding = CopyEncoding::Binary,
                "header" => has_header = self.parse_flag(),
                "null" => null = Some(self.parse_value()?),
                "encoding" if self.parse_value()?.replace('-', "").eq_ignore_ascii_case("utf8") => {}
                _ if let Some(index) =
                    ["delimiter", "quote", "escape"].iter().position(|it| *it == option) =>
                {
                    characters[index] = Some(self.parse_character(&option)?)
                }
                _ => {
                    return Err(Error::invalid_input(format!(
                        "the COPY option {option:?} is not supported; the options are FORMAT, HEADER, DELIMITER, NULL, \
                         QUOTE, ESCAPE and ENCODING 'UTF8'"
                    )));
                }
            }
            self.accept(",");
        }
        if has_parentheses {
            self.expect(")")?;
        }
        let is_csv = encoding == CopyEncoding::Csv;
        let [delimiter, quote, escape] = characters;
        let delimiter = delimiter.unwrap_or(if is_csv { b',' } else { b'\t' });
        let quote = quote.unwrap_or(b'"');
        if if is_csv { delimiter == quote } else { delimiter == b'\\' || delimiter.is_ascii_alphanumeric() } {
            return Err(Error::invalid_input(format!(
                "the COPY delimiter cannot be {:?}",
                char::from(delimiter)
            )));
        }
        let null = null.unwrap_or_else(|| if is_csv { "" } else { "\\N" }.to_owned());
        Ok(CopyFormat { encoding, has_header, delimiter, quote, escape: escape.unwrap_or(quote), null })
    }

    fn parse_flag(&mut self) -> bool {
        ["TRUE", "ON", "1"].iter().any(|word| self.accept(word))
            || !["FALSE", "OFF", "0"].iter().any(|word| self.accept(word))
    }

    fn parse_character(&mut self, option: &str) -> Result<u8> {
        match *self.parse_value()?.as_bytes() {
            [character] if !matches!(character, b'\n' | b'\r') => Ok(character),
            _ => Err(Error::invalid_input(format!(
                "the COPY {option} must be one ASCII character, and no line break"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nested_query_keeps_its_text() {
        let query = "SELECT 'é''s ) ' AS \"a\",\n (1) ";
        let command = Command::parse(&format!("/* é */\n COPY ({query}) TO STDOUT WITH CSV HEADER")).unwrap();
        assert!(
            matches!(command, Command::CopyTo { query: text, format } if text == query && format.has_header)
        );
        let command =
            Command::parse(&format!("DECLARE \"C\" NO SCROLL CURSOR WITH HOLD FOR {query}")).unwrap();
        let expected =
            Command::Declare { name: "C".into(), query: query.into(), is_binary: false, has_hold: true };
        assert_eq!(command, expected);
    }

    #[test]
    fn no_prefix_of_a_command_panics() {
        for text in [
            "COPY public.t (a, b) FROM STDIN WITH (FORMAT csv, DELIMITER E'\\t', HEADER false)",
            "COPY ((SELECT 1)) TO STDOUT BINARY",
            "SET LOCAL TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE",
            "DECLARE c BINARY CURSOR FOR SELECT 1",
            "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY",
        ] {
            (0..text.len()).for_each(|length| drop(Command::parse(&text[..length])));
            assert!(Command::parse(text).is_ok(), "{text}");
        }
    }
}
