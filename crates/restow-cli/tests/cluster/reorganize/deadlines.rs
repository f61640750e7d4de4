//! A rewrite with a deadline gets enough CPU time to meet it, and a cancelled one stops.

use std::sync::mpsc;
use std::time::Duration;

use restow_client::{ContainerSnapshot, ErrorKind, ReorganizationRequest};
use restow_rewrite::{BlockSink, ContainerView};
use restow_types::Error;
use tokio::sync::oneshot;

use super::fixture::Fixture;

fn create_request(base: &ContainerSnapshot) -> ReorganizationRequest {
    ReorganizationRequest {
        id: "rewrite".to_owned(),
        request_digest: 0,
        base_version: base.manifest.version,
        reserved_blocks: Vec::new(),
        description: String::new(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancelled_rewrite_fails_at_its_next_read() {
    let fixture = Fixture::start(1, 1000).await;
    let base = fixture.open_first_container("t").await;
    let (start_sender, start_receiver) = oneshot::channel();
    let (resume_sender, resume_receiver) = mpsc::channel::<()>();
    let (result_sender, result_receiver) = oneshot::channel();
    let read_twice = move |view: &ContainerView, _: &mut dyn BlockSink| {
        let source = view.store.open_block(&view.manifest.blocks[0])?;
        let read_byte = || source.read_ranges(std::slice::from_ref(&(0..1))).map(drop);
        _ = start_sender.send(read_byte());
        _ = resume_receiver.recv();
        _ = result_sender.send(read_byte());
        Ok(())
    };
    tokio::select! {
        outcome = fixture.client.rewrite_container(&base, create_request(&base), Vec::new(), read_twice) => {
            panic!("the rewrite ended before its cancellation: {outcome:?}")
        }
        first_result = start_receiver => first_result.unwrap().unwrap(),
    }
    drop(resume_sender);
    assert_eq!(result_receiver.await.unwrap().unwrap_err().kind, ErrorKind::Unavailable);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_with_a_deadline_has_a_higher_priority_than_one_without() {
    let fixture = Fixture::start(1, 1000).await;
    let base = fixture.open_first_container("t").await;
    let mut nice_values = Vec::new();
    for client in [fixture.client.with_timeout(Duration::from_secs(600)), fixture.client.clone()] {
        let (sender, receiver) = oneshot::channel();
        let report_nice_value = move |_: &ContainerView, _: &mut dyn BlockSink| {
            _ = sender.send(rustix::process::getpriority_process(None).unwrap());
            Err(Error::internal("expected by the test"))
        };
        client.rewrite_container(&base, create_request(&base), Vec::new(), report_nice_value).await;
        nice_values.push(receiver.await.unwrap());
    }
    assert!(nice_values[0] < nice_values[1] || nice_values == [19, 19], "{nice_values:?}");
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_with_a_near_deadline_runs_at_normal_priority() {
    let fixture = Fixture::start(1, 1000).await;
    let base = fixture.open_first_container("t").await;
    let (sender, receiver) = oneshot::channel();
    let report_nice_value = move |_: &ContainerView, _: &mut dyn BlockSink| {
        _ = sender.send(rustix::process::getpriority_process(None).unwrap());
        Err(Error::internal("expected by the test"))
    };
    let client = fixture.client.with_timeout(Duration::from_secs(60));
    client.rewrite_container(&base, create_request(&base), Vec::new(), report_nice_value).await;
    assert_eq!(receiver.await.unwrap(), rustix::process::getpriority_process(None).unwrap());
}
