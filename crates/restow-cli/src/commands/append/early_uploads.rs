//! Uploads the next files while an earlier one is appended, so that one command can use several write streams.
//!
//! The commits stay in order, which the files' ids rely on. An upload that is not needed as it was started is dropped.

use std::collections::BTreeMap;
use std::path::Path;

use restow_client::AppendOptions;
use restow_types::Result;
use tokio::task::JoinHandle;

pub(super) const MAX_EARLY_UPLOAD_COUNT: usize = 8;
/// For a smaller file, the commit takes about as long as the upload.
const MIN_FILE_BYTES: u64 = 1 << 20;

struct EarlyUpload<T> {
    id: String,
    task: JoinHandle<Result<T>>,
}

impl<T> Drop for EarlyUpload<T> {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub(super) struct EarlyUploads<T> {
    /// By file index.
    uploads: BTreeMap<usize, EarlyUpload<T>>,
    max_count: usize,
}

/// A pipe could not be read again.
fn is_large_file(path: &Path) -> bool {
    path != Path::new("-")
        && path.metadata().is_ok_and(|it| it.is_dir() || (it.is_file() && it.len() >= MIN_FILE_BYTES))
}

impl<T: Send + 'static> EarlyUploads<T> {
    pub fn new() -> Self {
        Self { uploads: BTreeMap::new(), max_count: 1 }
    }

    /// Returns the early upload of the file `index`, if it has succeeded, and meanwhile starts those of `expected_files`.
    pub async fn take_upload<F: Future<Output = Result<T>> + Send + 'static>(
        &mut self,
        paths: &[impl AsRef<Path>],
        (index, options): (usize, &AppendOptions),
        expected_files: Vec<(usize, AppendOptions)>,
        upload_file: impl Fn(usize, AppendOptions) -> F,
    ) -> Option<T> {
        let own_upload = self.uploads.remove(&index).filter(|upload| upload.id == options.id);
        self.uploads.retain(|index, upload| {
            expected_files.iter().any(|(other, options)| (other, &options.id) == (index, &upload.id))
        });
        let is_large = |index: usize| is_large_file(paths[index].as_ref());
        for (index, options) in
            expected_files.into_iter().take(self.max_count).take_while(|it| is_large(index) && is_large(it.0))
        {
            let start_upload =
                || EarlyUpload { id: options.id.clone(), task: tokio::spawn(upload_file(index, options)) };
            self.uploads.entry(index).or_insert_with(start_upload);
        }
        (&mut own_upload?.task).await.ok()?.ok()
    }

    /// An upload is sent again if its container is sealed before its commit, so fewer start early while that happens.
    pub fn record_commit(&mut self, was_sent_again: bool) {
        self.max_count = match was_sent_again {
            true => self.max_count / 2,
            false => (self.max_count + 1).min(MAX_EARLY_UPLOAD_COUNT),
        };
    }
}
