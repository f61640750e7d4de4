//! A slow program pauses between rows, which changes no verdict.

use restow_sandbox::run_unless_slow;

use crate::{create_module, evaluate_integers};

/// Loops `$x` times, and keeps the multiples of 3.
fn create_looping_module() -> String {
    create_module(
        "",
        "(local $index i32) \
         (loop $again (br_if $again (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (local.get $x)))) \
         (i32.eqz (i32.rem_u (local.get $x) (i32.const 3)))",
    )
}

#[test]
fn verdicts_are_the_same_wherever_the_pauses_fall() {
    for (first_value, row_count) in [(5_000, 2_100), (500_000, 130)] {
        let values = first_value..first_value + row_count;
        let expected: Vec<_> = values.clone().map(|value| value % 3 == 0).collect();
        assert_eq!(evaluate_integers(&create_looping_module(), values), Ok(expected));
    }
}

#[test]
fn only_a_slow_program_is_interrupted() {
    let module = create_looping_module();
    assert!(run_unless_slow(|| evaluate_integers(&module, [100; 4096]).unwrap()).is_some());
    assert!(run_unless_slow(|| evaluate_integers(&module, [100_000; 4096])).is_none());
    assert!(evaluate_integers(&module, [100_000; 64]).is_ok());
}

#[test]
fn restoring_much_memory_counts_as_slow() {
    let module = create_module(
        "(memory 128)",
        "(i32.store (i32.const 0) (local.get $x)) (i32.store (i32.const 8000000) (local.get $x)) (i32.const 1)",
    );
    assert!(run_unless_slow(|| evaluate_integers(&module, [1; 64])).is_none());
}
