//! A cold-chain rule: keeps a reading whose time above the cargo's temperature limit uses up its allowance.
//! Spoilage runs 2.5 times as fast for every 10 °C. Without the standard library, the module is under 1 KiB.
//!
//!     rustc --target wasm32-unknown-unknown --crate-type cdylib -O -C lto -C strip=symbols spoilage.rs
//!     restow program check spoilage.wasm 25 4 vaccine
//!     restow sql "SELECT * FROM telemetry WHERE temperature_c > 4 AND spoilage(temperature_c, 4, 'vaccine')" \
//!       --program spoilage=spoilage.wasm
#![no_std]

#[link(wasm_import_module = "env")]
unsafe extern "C" {
    safe fn pow(base: f64, exponent: f64) -> f64;
}

#[panic_handler]
fn trap_on_panic(_: &core::panic::PanicInfo) -> ! {
    core::arch::wasm32::unreachable()
}

/// # Safety
///
/// `cargo` must point to `cargo_length` bytes, which the host guarantees.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn filter(temperature_c: f64, hours: f64, cargo: *const u8, cargo_length: usize) -> bool {
    // SAFETY: this is the function's precondition.
    let (limit_c, allowed_hours) = match unsafe { core::slice::from_raw_parts(cargo, cargo_length) } {
        b"vaccine" => (8.0, 12.0),
        b"fish" => (4.0, 2.0),
        _ => (12.0, 48.0),
    };
    temperature_c > limit_c && hours * pow(2.5, (temperature_c - limit_c) / 10.0) > allowed_hours
}
