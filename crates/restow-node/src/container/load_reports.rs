//! Tells the table log how busy a container's appends are, so that it can split or merge its write stream.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use restow_protocol::messages::streams::{REPORT_INTERVAL, ReportStreamLoad, StreamLoad};

use super::leadership::{Leadership, get_call_deadline};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// A lighter load counts as none, and is not reported.
const MIN_REPORTED_BYTES: u64 = 16 << 10;
const MIN_REPORTED_APPEND_COUNT: u64 = 8;

impl Leadership {
    /// Returns if the table has several fixed streams.
    pub async fn report_load(&self) {
        let key = self.replica.key;
        let mut is_active = false;
        loop {
            if !is_active {
                self.admission.has_append.notified().await;
            }
            let load = self.measure_load().await;
            is_active = !load.upload_time.is_zero();
            if load.byte_count < MIN_REPORTED_BYTES
                && load.append_count < MIN_REPORTED_APPEND_COUNT
                && load.queue_time.is_zero()
            {
                continue;
            }
            let Ok(table) = self.replica.shared.node.get_table(key.table) else { return };
            if table.call_leader(&ReportStreamLoad { key, load }, get_call_deadline()).await == Ok(false) {
                return;
            }
        }
    }

    /// Leaves out the time that uploads wait for the table log, and a queue that is mostly due to that. More streams
    /// would only give a slow log more calls.
    async fn measure_load(&self) -> StreamLoad {
        let mut log_time = Duration::ZERO;
        let start = Instant::now();
        let mut sample_time = start;
        while sample_time < start + REPORT_INTERVAL {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let elapsed = std::mem::replace(&mut sample_time, Instant::now()).elapsed();
            let upload_count =
                self.uploads.lock().iter_appends(sample_time).filter(|it| !it.is_stalled).count();
            let log_wait_count = self.admission.log_wait_count.load(Ordering::Relaxed);
            log_time += elapsed * log_wait_count;
            let mut load = self.admission.load.lock();
            load.upload_time += elapsed * (upload_count as u32).saturating_sub(log_wait_count);
            load.queue_time += elapsed * self.admission.queued_count.load(Ordering::Relaxed);
        }
        let load = std::mem::take(&mut *self.admission.load.lock());
        if log_time > load.upload_time { StreamLoad { queue_time: Duration::ZERO, ..load } } else { load }
    }
}
