//! The latest statements that have ended, which SQL reads as `system.query_log`.

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use parking_lot::Mutex;
use restow_client::Result;

use crate::caller::Identity;

/// The memory of an entry beside its texts.
const ENTRY_BYTES: usize = 256;

pub(crate) struct LogEntry {
    pub id: u64,
    pub owner: Arc<Identity>,
    pub statement: String,
    pub start_time: SystemTime,
    pub duration: Duration,
    pub rows_scanned: u64,
    pub row_count: u64,
    pub byte_count: u64,
    pub outcome: String,
    pub error: Option<String>,
}

impl LogEntry {
    fn count_bytes(&self) -> usize {
        ENTRY_BYTES + self.statement.len() + self.error.as_ref().map_or(0, String::len)
    }
}

pub(crate) struct QueryLog {
    max_bytes: usize,
    state: Mutex<LogState>,
}

#[derive(Default)]
struct LogState {
    /// In the order in which they ended.
    entries: VecDeque<Arc<LogEntry>>,
    byte_count: usize,
}

/// The entries that one token may see.
pub(crate) struct LogReader {
    pub log: Arc<QueryLog>,
    pub reader: Arc<Identity>,
}

impl QueryLog {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, state: Mutex::default() }
    }

    pub fn add_entry(&self, entry: LogEntry) {
        let mut state = self.state.lock();
        state.byte_count += entry.count_bytes();
        state.entries.push_back(Arc::new(entry));
        while state.byte_count > self.max_bytes
            && let Some(oldest) = state.entries.pop_front()
        {
            state.byte_count -= oldest.count_bytes();
        }
    }
}

impl restow_sql::QueryLog for LogReader {
    fn read_entries(&self) -> Result<RecordBatch> {
        let mut entries = self.log.state.lock().entries.clone();
        entries.retain(|entry| self.reader.can_control_queries(&entry.owner));
        let create_integers = |get_value: fn(&LogEntry) -> u64| -> ArrayRef {
            Arc::new(Int64Array::from_iter_values(entries.iter().map(|entry| get_value(entry) as i64)))
        };
        let create_texts = |get_value: fn(&LogEntry) -> Option<&str>| -> ArrayRef {
            Arc::new(entries.iter().map(|entry| get_value(entry)).collect::<StringArray>())
        };
        let start_times = entries.iter().map(|entry| {
            entry.start_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i64
        });
        let durations = entries.iter().map(|entry| entry.duration.as_secs_f64());
        Ok(RecordBatch::try_from_iter([
            ("id", create_integers(|entry| entry.id)),
            ("user_name", create_texts(|entry| Some(&entry.owner.user))),
            ("statement", create_texts(|entry| Some(&entry.statement))),
            (
                "start_time",
                Arc::new(TimestampMicrosecondArray::from_iter_values(start_times).with_timezone("UTC")),
            ),
            ("seconds", Arc::new(Float64Array::from_iter_values(durations))),
            ("rows_scanned", create_integers(|entry| entry.rows_scanned)),
            ("row_count", create_integers(|entry| entry.row_count)),
            ("byte_count", create_integers(|entry| entry.byte_count)),
            ("outcome", create_texts(|entry| Some(&entry.outcome))),
            ("error", create_texts(|entry| entry.error.as_deref())),
        ])?)
    }
}

impl fmt::Debug for LogReader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LogReader({:?})", self.reader.user)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_entries_leave_a_full_log() {
        let log = QueryLog::new(3 * ENTRY_BYTES);
        let owner = Arc::new(Identity { user: "ada".into(), permissions: Default::default() });
        for id in 0..5 {
            log.add_entry(LogEntry {
                id,
                owner: owner.clone(),
                statement: String::new(),
                start_time: SystemTime::now(),
                duration: Duration::ZERO,
                rows_scanned: 0,
                row_count: 0,
                byte_count: 0,
                outcome: String::new(),
                error: None,
            });
        }
        assert_eq!(Vec::from_iter(log.state.lock().entries.iter().map(|entry| entry.id)), [2, 3, 4]);
    }
}
