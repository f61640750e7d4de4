//! Gives each file its append id, such that runs with other lists of files duplicate no rows, even at the same time.
//!
//! The ids are `ID/0`, `ID/1` and so on. An append under a used id adds no rows, and succeeds only if its rows are
//! those of the first. A new file always takes the lowest unused number, and only after the file of every used number
//! has been found. So two runs that add a file compete for one number, and the loser compares its files with the winner.
//!
//! Ids expire, which can leave any gap before the used numbers. A run that uses a number past [`MAX_ID_GAP`] therefore
//! first commits a marker: an append without rows, whose id `ID/#N` makes later runs search all numbers.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use restow_client::{
    AppendOptions, Client, StatedTable, StatementCommit, TableSnapshot, create_dropped_retry_error,
    parse_table_id,
};
use restow_protocol::messages::directory::ListTables;
use restow_types::{Error, ErrorKind, Result, TableId};

use super::early_uploads::MAX_EARLY_UPLOAD_COUNT;

/// Without a marker, the search for used ids ends after this many unused ones.
const MAX_ID_GAP: usize = 1024;
const MAX_FILE_COUNT: usize = 1 << 17;
const MAX_MARKER_COUNT: usize = 1024;
/// Ids last an hour longer than the promised 24, so a marker covers the files of at least this period.
const MARKER_INTERVAL: Duration = Duration::from_secs(600);
/// Each comparison uploads a file, so this bounds the cost of a retry whose list is shuffled.
const MAX_MISMATCHES_PER_FILE: usize = 8;

/// The id of a file, and its outcome.
pub(crate) type FileOutcome<T> = (String, Result<T>);

pub(crate) trait AppendTarget {
    type Receipt;

    /// Appends the file at `index` of the list.
    async fn append_file(&mut self, index: usize, id: String) -> Result<Self::Receipt>;

    /// Names the new files that are expected to follow the next one, each with its index and id. They must not commit yet.
    fn expect_files(&mut self, _files: impl Iterator<Item = (usize, String)>) {}

    async fn append_marker(&mut self, id: String) -> Result<()>;

    async fn find_used_ids(&mut self, ids: Vec<String>) -> Result<Vec<bool>>;
}

pub(crate) struct TableTarget<'a, F> {
    pub client: &'a Client,
    pub name: &'a str,
    pub table: &'a TableSnapshot,
    pub routing_key: Option<String>,
    /// Takes the index of a file, its options, and those of the files that are expected to follow it.
    pub append_file: F,
    pub expected_files: Vec<(usize, AppendOptions)>,
}

impl<F> TableTarget<'_, F> {
    fn create_options(&self, id: String) -> AppendOptions {
        AppendOptions { id, routing_key: self.routing_key.clone() }
    }
}

impl<T, F: AsyncFnMut(usize, AppendOptions, Vec<(usize, AppendOptions)>) -> Result<T>> AppendTarget
    for TableTarget<'_, F>
{
    type Receipt = T;

    async fn append_file(&mut self, index: usize, id: String) -> Result<T> {
        let options = self.create_options(id);
        (self.append_file)(index, options, std::mem::take(&mut self.expected_files)).await
    }

    fn expect_files(&mut self, files: impl Iterator<Item = (usize, String)>) {
        self.expected_files =
            files.take(MAX_EARLY_UPLOAD_COUNT).map(|(index, id)| (index, self.create_options(id))).collect();
    }

    async fn append_marker(&mut self, id: String) -> Result<()> {
        let commit = StatementCommit::for_append(self.create_options(id), true);
        self.client.append_with_commit(self.name, futures::stream::empty(), &commit).await.map(drop)
    }

    async fn find_used_ids(&mut self, ids: Vec<String>) -> Result<Vec<bool>> {
        let appends = Vec::from_iter(ids.into_iter().map(|id| self.create_options(id)));
        self.client.find_used_append_ids(self.table, &appends).await
    }
}

/// Fails if `id` is the stated id of a run whose table has lost `name` since. The name's next table lacks the ids of
/// that run's files, and would store them again. `target` is the table that `name` has led to, if it has been resolved.
pub(crate) async fn check_retry_table(
    client: &Client,
    name: &str,
    id: Option<&str>,
    target: Option<TableId>,
) -> Result<()> {
    let Some((_, table)) = id.and_then(parse_table_id).filter(|it| Some(it.1) != target) else {
        return Ok(());
    };
    match client.find_stated_table(name, table).await? {
        StatedTable::Unchanged => return Ok(()),
        StatedTable::Dropped => return Err(create_dropped_retry_error(name)),
        StatedTable::Renamed(_) => {}
    }
    let locations = client.get_pool().call_directory(&ListTables, client.get_call_deadline()).await?;
    let location =
        locations.iter().find(|it| it.id == table).ok_or_else(|| create_dropped_retry_error(name))?;
    Err(Error::outcome_unknown(format!(
        "table {name:?} has been renamed since the first run, whose rows it may hold; pass the table {:?}",
        location.name
    )))
}

/// Returns the outcomes in the order of `files`. `may_be_retry` is false for a random `id_prefix`.
pub(crate) async fn append_new_files<T: AppendTarget>(
    target: T,
    files: &[PathBuf],
    id_prefix: &str,
    may_be_retry: bool,
) -> Vec<FileOutcome<T::Receipt>> {
    let mut run = Run {
        target,
        files,
        id_prefix,
        outcomes: files.iter().map(|_| None).collect(),
        used_numbers: BTreeSet::new(),
        index_offset: 0,
        remaining_mismatch_count: MAX_MISMATCHES_PER_FILE * files.len(),
        marker_time: None,
    };
    let result = run.append_files(may_be_retry).await;
    let complete_outcome = |(index, outcome): (usize, Option<_>)| {
        outcome.or_else(|| Some((format_file_id(id_prefix, index), Err(result.clone().err()?))))
    };
    run.outcomes.into_iter().enumerate().filter_map(complete_outcome).collect()
}

pub(crate) fn format_file_id(prefix: &str, number: usize) -> String {
    format!("{prefix}/{number}")
}

struct Run<'a, T: AppendTarget> {
    target: T,
    files: &'a [PathBuf],
    id_prefix: &'a str,
    outcomes: Vec<Option<FileOutcome<T::Receipt>>>,
    used_numbers: BTreeSet<usize>,
    /// The distance from the number to the file index of the latest match. The next match usually has the same.
    index_offset: usize,
    remaining_mismatch_count: usize,
    marker_time: Option<Instant>,
}

impl<T: AppendTarget> Run<'_, T> {
    /// An error applies to every file that has no outcome.
    async fn append_files(&mut self, may_be_retry: bool) -> Result<()> {
        if may_be_retry {
            self.list_used_numbers().await?;
            self.match_numbers(self.used_numbers.clone()).await?;
        }
        let mut number = 0;
        for index in 0..self.files.len() {
            while self.outcomes[index].is_none() {
                while self.used_numbers.contains(&number) {
                    number += 1;
                }
                self.append_new_file(index, number).await?;
            }
        }
        Ok(())
    }

    /// Leaves the file without an outcome if another append has taken `number`, and the file is still new.
    async fn append_new_file(&mut self, index: usize, number: usize) -> Result<()> {
        if number >= MAX_FILE_COUNT {
            return Err(Error::invalid_input(format!(
                "the id {:?} has {MAX_FILE_COUNT} files, which is the limit; pass a new --id for the others",
                self.id_prefix
            )));
        }
        if number >= MAX_ID_GAP && self.marker_time.is_none_or(|time| time.elapsed() > MARKER_INTERVAL) {
            self.append_marker().await?;
        }
        let id = format_file_id(self.id_prefix, number);
        let later_indexes = (index + 1..self.files.len()).filter(|index| self.outcomes[*index].is_none());
        let later_numbers = (number + 1..).filter(|number| !self.used_numbers.contains(number));
        self.target.expect_files(
            later_indexes.zip(later_numbers.map(|number| format_file_id(self.id_prefix, number))),
        );
        let result = self.target.append_file(index, id.clone()).await;
        let is_taken = result.as_ref().is_err_and(|error| error.kind == ErrorKind::InvalidInput)
            && self.target.find_used_ids(vec![id.clone()]).await? == [true];
        if is_taken || result.is_ok() {
            self.used_numbers.insert(number);
        }
        if !is_taken || !is_rereadable(&self.files[index]) {
            self.outcomes[index] = Some((id, result));
        }
        if is_taken {
            self.match_numbers([number].into()).await?;
        }
        Ok(())
    }

    /// Sets the outcome of the file of each number. Fails unless the other files are certainly new.
    async fn match_numbers(&mut self, numbers: BTreeSet<usize>) -> Result<()> {
        let mut result = Ok(());
        for number in numbers {
            match self.match_number(number).await {
                Err(error) if error.kind != ErrorKind::InvalidInput => return Err(error),
                outcome => result = result.and(outcome),
            }
        }
        result
    }

    async fn match_number(&mut self, number: usize) -> Result<()> {
        let files = self.files;
        let id = format_file_id(self.id_prefix, number);
        let expected_index = (number + self.index_offset) % files.len();
        let mut cause = None;
        // A pipe can be read only once, so it is compared last.
        'search: for is_pipe in [false, true] {
            for index in (expected_index..files.len()).chain(0..expected_index) {
                let is_settled = |(_, result): &FileOutcome<_>| is_pipe || result.is_ok();
                if self.outcomes[index].as_ref().is_some_and(is_settled)
                    || is_rereadable(&files[index]) == is_pipe
                {
                    continue;
                }
                match self.target.append_file(index, id.clone()).await {
                    Ok(receipt) => {
                        self.outcomes[index] = Some((id, Ok(receipt)));
                        self.index_offset = index + files.len() - number % files.len();
                        return Ok(());
                    }
                    Err(error) if error.kind != ErrorKind::InvalidInput => return Err(error),
                    Err(error) if is_pipe => self.outcomes[index] = Some((id.clone(), Err(error))),
                    Err(error) => cause = cause.or(Some(error.with_context(files[index].display()))),
                }
                self.remaining_mismatch_count = self.remaining_mismatch_count.saturating_sub(1);
                if self.remaining_mismatch_count == 0 {
                    break 'search;
                }
            }
        }
        Err(Error::invalid_input(format!(
            "not appended, because it may repeat the rows of id {id:?}, which no listed file matches{}; list the \
             earlier run's files unchanged and in their order, or pass a new --id for files that are new",
            cause.map_or(String::new(), |cause| format!(" ({cause})")),
        )))
    }

    async fn list_used_numbers(&mut self) -> Result<()> {
        let min_end = if self.find_markers().await?.contains(&true) { MAX_FILE_COUNT } else { 0 };
        let mut start = 0;
        loop {
            let last_number = self.used_numbers.last().map_or(0, |last| *last);
            let end = min_end.max(last_number.max(self.files.len()) + MAX_ID_GAP);
            if start >= end {
                return Ok(());
            }
            self.add_used_numbers(start..end).await?;
            start = end;
        }
    }

    async fn add_used_numbers(&mut self, numbers: Range<usize>) -> Result<()> {
        let ids = numbers.clone().map(|number| format_file_id(self.id_prefix, number)).collect();
        let flags = self.target.find_used_ids(ids).await?;
        self.used_numbers
            .extend(numbers.zip(flags).filter(|(_, is_used)| *is_used).map(|(number, _)| number));
        Ok(())
    }

    async fn find_markers(&mut self) -> Result<Vec<bool>> {
        let ids = (0..MAX_MARKER_COUNT).map(|number| self.format_marker_id(number)).collect();
        self.target.find_used_ids(ids).await
    }

    /// It takes an unused id, because repeating a used one would not postpone its expiry.
    async fn append_marker(&mut self) -> Result<()> {
        self.marker_time = Some(Instant::now());
        let number = self.find_markers().await?.iter().position(|is_used| !is_used).ok_or_else(|| {
            Error::invalid_input(format!(
                "{MAX_MARKER_COUNT} runs have added files to the id {:?}, which is the limit for an id of over \
                 {MAX_ID_GAP} files; pass a new --id for the others",
                self.id_prefix
            ))
        })?;
        self.target.append_marker(self.format_marker_id(number)).await
    }

    fn format_marker_id(&self, number: usize) -> String {
        format!("{}/#{number}", self.id_prefix)
    }
}

fn is_rereadable(path: &Path) -> bool {
    path != Path::new("-") && path.metadata().is_ok_and(|metadata| metadata.is_file() || metadata.is_dir())
}
