use restow_consensus::simulation::{ChecksumWorkload, InjectedBug, RunStatistics, run_simulation};

#[test]
fn fixed_seeds_are_clean_and_reach_every_recovery_path() {
    let mut total = RunStatistics::default();
    for seed in 0..1000 {
        total += run_simulation(seed, ChecksumWorkload::default(), None).unwrap();
    }
    let counts = [
        total.commit_count,
        total.read_count,
        total.bad_disk_count,
        total.snapshot_count,
        total.log_copy_count,
        total.membership_change_count,
        total.fence_count,
        total.replacement_count,
    ];
    assert!(!counts.contains(&0), "{total:?}");
}

#[test]
fn seed_reproduces_its_run() {
    for seed in 0..20 {
        let run = || run_simulation(seed, ChecksumWorkload::default(), None);
        assert_eq!(run(), run());
    }
}

#[test]
fn injected_bugs_are_caught() {
    let cases = [
        (InjectedBug::AcknowledgeBeforeSync, "is now request"),
        (InjectedBug::VoteWithOldDisk, "is now request"),
        (InjectedBug::ReadWithoutBarrier, "stale read"),
        (InjectedBug::IgnoreMissingPayload, "without its payload"),
        (InjectedBug::PublishDespiteFence, "is now request"),
    ];
    for (bug, symptom) in cases {
        let seed = (0..20_000).find(|&seed| {
            run_simulation(seed, ChecksumWorkload::default(), Some(bug))
                .is_err_and(|error| error.contains(symptom))
        });
        println!("{bug:?} is first caught by seed {seed:?}");
        assert!(seed.is_some(), "{bug:?} was not caught");
    }
}
