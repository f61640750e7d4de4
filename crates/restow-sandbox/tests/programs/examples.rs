use arrow::array::{BinaryArray, Float64Array, StringArray};

use super::*;

fn create_float_column(values: &[f64]) -> Argument {
    create_column(Float64Array::from(values.to_vec()))
}

fn create_float_constant(value: f64) -> Argument {
    create_constant(Float64Array::from(vec![value]))
}

#[test]
fn is_warm_compares_with_its_limit() {
    let arguments = [create_float_column(&[7.9, 8.0, 8.1]), create_float_constant(8.0)];
    let source = include_str!("../../../../examples/programs/is_warm.wat");
    assert_eq!(evaluate(source, &arguments).unwrap(), [false, false, true]);
}

#[test]
fn cold_chain_keeps_excursions_and_condensation() {
    let arguments = [
        create_float_column(&[5.0, 8.5, 1.5, 5.0]),
        create_float_column(&[60.0, 60.0, 60.0, 95.0]),
        create_float_constant(3.0),
    ];
    let source = include_str!("../../../../examples/programs/cold_chain.wat");
    assert_eq!(evaluate(source, &arguments).unwrap(), [false, true, true, true]);
}

#[test]
fn within_km_calls_math_imports() {
    // Amsterdam is 57 km from Rotterdam, and Antwerp is 78 km.
    let mut arguments = vec![create_float_column(&[52.37, 51.22]), create_float_column(&[4.90, 4.40])];
    arguments.extend([51.92, 4.48, 65.0].map(create_float_constant));
    let source = include_str!("../../../../examples/programs/within_km.wat");
    assert_eq!(evaluate(source, &arguments).unwrap(), [true, false]);
}

#[test]
fn clang_output_reads_constant_tables() {
    let arguments = [create_float_column(&[53.0, 53.0, 48.9]), create_float_column(&[4.0, 12.0, 2.3])];
    assert_eq!(evaluate(include_bytes!("fixtures/geofence.wasm"), &arguments).unwrap(), [true, false, false]);
}

#[test]
fn clang_output_uses_its_shadow_stack() {
    let arguments = [
        create_column(StringArray::from(vec!["delivered", "delayed", "delivred", ""])),
        create_constant(StringArray::from(vec!["delivred"])),
        create_constant(Int32Array::from(vec![1])),
    ];
    let optimized: &[u8] = include_bytes!("fixtures/fuzzy_match_O2.wasm");
    for binary in [optimized, include_bytes!("fixtures/fuzzy_match_O0.wasm")] {
        assert_eq!(evaluate(binary, &arguments).unwrap(), [true, false, true, false]);
    }
}

#[test]
fn rustc_output_allocates_and_panics() {
    let binary = include_bytes!("fixtures/has_word.wasm");
    // A heap that was not reset after each row would not last for these.
    let statuses = ["at_depot", "depots", "in_transit"].into_iter().cycle().take(300);
    let statuses = create_column(StringArray::from_iter_values(statuses));
    let word = create_constant(StringArray::from(vec!["DEPOT"]));
    assert_eq!(evaluate(binary, &[statuses.clone(), word]).unwrap(), [true, false, false].repeat(100));
    let invalid_word = create_constant(BinaryArray::from_iter_values([[0xff]]));
    assert_invalid_input(evaluate(binary, &[statuses, invalid_word]), "unreachable");
}

#[test]
fn debug_information_does_not_count_toward_the_size_limit() {
    let section = format!(r#"(@custom ".debug_info" "{}")"#, "a".repeat(2 << 20));
    assert_eq!(evaluate_integers(&create_module(&section, "(local.get $x)"), [0, 1]).unwrap(), [false, true]);
}
