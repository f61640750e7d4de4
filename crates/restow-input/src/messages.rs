//! Reads messages that each hold one JSON object, and sets aside those that a table cannot store.

use std::io::Write;
use std::ops::Range;

use arrow::array::RecordBatch;
use restow_types::{Error, Result, TableSchema};
use serde::de::IgnoredAny;
use tempfile::NamedTempFile;

use crate::{InputFile, TextOptions};

#[derive(Default)]
pub struct ParsedMessages {
    /// One row for each message that is not rejected, in order.
    pub batches: Vec<RecordBatch>,
    /// The index of each rejected message, with the cause, in order.
    pub rejections: Vec<(usize, String)>,
}

/// Converts values as for a JSON Lines file. Fails only if a temporary file cannot be written.
pub fn parse_json_messages(
    messages: &[impl AsRef<[u8]>],
    table: &TableSchema,
    options: &TextOptions,
) -> Result<ParsedMessages> {
    let mut parsed = ParsedMessages::default();
    let mut lines = Lines { text: Vec::new(), starts: vec![0], message_indexes: Vec::new() };
    for (index, message) in messages.iter().enumerate() {
        match lines.add_message(index, message.as_ref().trim_ascii()) {
            Ok(()) => {}
            Err(cause) => parsed.rejections.push((index, cause)),
        }
    }
    // The reader stops at its first error, so a range that fails is halved until that is one line.
    let mut ranges = Vec::from_iter(Some(0..lines.message_indexes.len()).filter(|range| !range.is_empty()));
    while let Some(range) = ranges.pop() {
        match lines.parse_range(range.clone(), table, options)? {
            Ok(batches) => parsed.batches.extend(batches),
            Err(error) if range.len() == 1 => {
                parsed.rejections.push((lines.message_indexes[range.start], error.message))
            }
            Err(_) => {
                let middle = range.start.midpoint(range.end);
                ranges.extend([middle..range.end, range.start..middle]);
            }
        }
    }
    parsed.rejections.sort_unstable();
    Ok(parsed)
}

/// The messages that are JSON objects, one on each line.
struct Lines {
    text: Vec<u8>,
    /// The start of each line, and the end of the last.
    starts: Vec<usize>,
    message_indexes: Vec<usize>,
}

impl Lines {
    fn add_message(&mut self, index: usize, message: &[u8]) -> Result<(), String> {
        serde_json::from_slice::<IgnoredAny>(message)
            .map_err(|error| format!("the message is not JSON: {error}"))?;
        if !message.starts_with(b"{") {
            return Err("the message is not a JSON object".to_owned());
        }
        // In valid JSON, a line break can only be whitespace.
        self.text.extend(message.iter().map(|&byte| if matches!(byte, b'\n' | b'\r') { b' ' } else { byte }));
        self.text.push(b'\n');
        self.starts.push(self.text.len());
        self.message_indexes.push(index);
        Ok(())
    }

    /// The inner error is about the lines.
    fn parse_range(
        &self,
        range: Range<usize>,
        table: &TableSchema,
        options: &TextOptions,
    ) -> Result<Result<Vec<RecordBatch>>> {
        let describe_error =
            |error| Error::internal(format!("cannot write the messages to a temporary file: {error}"));
        let mut file = NamedTempFile::with_suffix(".jsonl").map_err(describe_error)?;
        file.write_all(&self.text[self.starts[range.start]..self.starts[range.end]])
            .map_err(describe_error)?;
        let batches: Result<Vec<_>> =
            InputFile::open(file.path(), Some(table), options).and_then(Iterator::collect);
        if let Ok(batches) = &batches {
            let row_count: usize = batches.iter().map(RecordBatch::num_rows).sum();
            if row_count != range.len() {
                return Ok(Err(Error::invalid_input(format!("the message has {row_count} rows, not 1"))));
            }
        }
        Ok(batches)
    }
}
