use std::collections::VecDeque;

use futures::FutureExt;
use restow_scheduler::LoadConfig;
use restow_types::ErrorKind;
use tokio::sync::oneshot::error::TryRecvError;

use super::*;

const SLOT_COUNT: usize = 16;
const STEP: Duration = Duration::from_millis(10);
const ANSWERS_PER_STEP: usize = 10;

#[derive(Debug, Default)]
struct Totals {
    answer_count: usize,
    rejection_count: usize,
    /// The last step in which a scan waited.
    last_waiting_step: u32,
}

fn create_throttle(slot_count: usize) -> Arc<Throttle> {
    let config =
        ThrottleConfig { slots_per_core: 0, min_slot_count: slot_count, ..LoadConfig::default().throttle };
    Throttle::new(config, Congestion::for_current_runtime())
}

/// Simulates nodes that answer `ANSWERS_PER_STEP` scans in each of `step_count` steps.
fn simulate_arrivals(step_count: u32, count_arrivals: impl Fn(u32) -> usize) -> Totals {
    let throttle = create_throttle(SLOT_COUNT);
    let start = Instant::now();
    let mut totals = Totals::default();
    let mut slots = VecDeque::new();
    for step in 0..step_count {
        let now = start + STEP * step;
        for _ in 0..count_arrivals(step) {
            match throttle.admit_query(now) {
                Ok(_) => slots.push_back(throttle.request_slot(now, None, now)),
                Err(_) => totals.rejection_count += 1,
            }
        }
        let answer_limit = totals.answer_count + ANSWERS_PER_STEP;
        while totals.answer_count < answer_limit
            && let Some(mut slot) = slots.pop_front()
        {
            let period = match &mut slot.state {
                SlotState::Held(grant) => Ok(grant.period),
                SlotState::Waiting(_, receiver) => receiver.try_recv().map(|grant| grant.period),
            };
            assert_ne!(period, Err(TryRecvError::Empty), "the oldest scan has no slot");
            // Dropping a held slot would use the real clock.
            slot.state = SlotState::Waiting((now, 0), oneshot::channel().1);
            let Ok(period) = period else {
                totals.rejection_count += 1;
                continue;
            };
            throttle.0.lock().release_slot(period, Some(SlotOutcome::Answered), now);
            totals.answer_count += 1;
        }
        if !throttle.0.lock().waiters.is_empty() {
            totals.last_waiting_step = step;
        }
    }
    totals
}

#[tokio::test]
async fn a_backlog_that_shrinks_is_never_rejected_however_long_and_often_it_waits() {
    // Every 20 s, five seconds of work arrive at once beside a load of 70%.
    let totals = simulate_arrivals(6000, |step| if step % 2000 == 0 { 500 * ANSWERS_PER_STEP } else { 7 });
    assert_eq!((totals.rejection_count, totals.answer_count), (0, 3 * (5000 + 1999 * 7)));
}

#[tokio::test]
async fn a_growing_backlog_is_rejected_without_idle_nodes_and_ends_with_its_load() {
    let totals = simulate_arrivals(600, |step| if step < 500 { 5 * ANSWERS_PER_STEP } else { 5 });
    assert!(totals.answer_count >= 500 * ANSWERS_PER_STEP + 100 * 5, "{totals:?}");
    assert_eq!(totals.answer_count + totals.rejection_count, 500 * 5 * ANSWERS_PER_STEP + 100 * 5);
    assert!(totals.last_waiting_step < 510, "{totals:?}");
}

#[tokio::test]
async fn scans_that_return_to_the_front_do_not_hide_a_growing_backlog() {
    let throttle = create_throttle(SLOT_COUNT);
    let start = Instant::now();
    let mut slots = Vec::new();
    let is_rejected = (1..300).any(|step| {
        let now = start + STEP * step;
        slots.extend(request_slots(&throttle, 10, now));
        slots.push(throttle.request_slot(start, None, now));
        throttle.0.lock().pop_waiter();
        throttle.admit_query(now).is_err()
    });
    assert!(is_rejected, "the backlog grew for 3 s");
}

fn is_held(slot: &mut ScanSlot) -> bool {
    slot.wait_until_held().now_or_never().transpose().unwrap().is_some()
}

fn request_slots(throttle: &Arc<Throttle>, count: usize, now: Instant) -> Vec<ScanSlot> {
    (0..count).map(|_| throttle.request_slot(now, None, now)).collect()
}

#[tokio::test]
async fn the_oldest_query_gets_the_next_slot_and_a_cancelled_one_passes_it_on() {
    let throttle = create_throttle(1);
    let now = Instant::now();
    let [holder, mut newest, oldest, mut middle] =
        [0, 3, 1, 2].map(|index| throttle.request_slot(now + STEP * index, None, now));
    drop(holder);
    assert!(!is_held(&mut middle) && !is_held(&mut newest));
    drop(oldest);
    assert!(is_held(&mut middle) && !is_held(&mut newest));
}

#[tokio::test]
async fn a_rejection_lowers_the_limit_until_answers_or_time_raise_it() {
    let throttle = create_throttle(SLOT_COUNT);
    let now = Instant::now();
    let mut state = throttle.0.lock();
    let periods: Vec<_> = (0..10).map(|_| state.take_slot().period).collect();
    state.release_slot(periods[0], Some(SlotOutcome::Rejected), now);
    assert_eq!(state.get_limit(now), 9);
    for _ in 0..21 {
        let period = state.take_slot().period;
        state.release_slot(period, Some(SlotOutcome::Answered), now);
    }
    assert_eq!(
        (state.get_limit(now), state.get_limit(now + LoadConfig::default().throttle.rejection_period)),
        (10, SLOT_COUNT)
    );
}

#[tokio::test]
async fn slots_of_streams_that_are_not_polled_expire() {
    let throttle = create_throttle(SLOT_COUNT);
    let now = Instant::now();
    let mut slots = request_slots(&throttle, SLOT_COUNT + 1, now);
    for (period_count, has_expired) in [(1, false), (2, true)] {
        throttle.0.lock().serve_waiters(now + LoadConfig::default().throttle.slot_period * period_count);
        assert_eq!(is_held(&mut slots[SLOT_COUNT]), has_expired);
    }
    drop(slots);
    assert_eq!(throttle.0.lock().held_counts, [0, 0]);
}

#[tokio::test]
async fn a_full_queue_rejects_a_scan() {
    let throttle = create_throttle(1);
    let now = Instant::now();
    let mut slots = request_slots(&throttle, LoadConfig::default().throttle.max_queue_length + 2, now);
    assert_eq!(slots.pop().unwrap().wait_until_held().await.unwrap_err().kind, ErrorKind::Overloaded);
}
