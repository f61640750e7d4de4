//! Keeps a row whose first string contains its second as an underscore-separated word, ignoring ASCII case.
//!
//!     rustc --target wasm32-unknown-unknown --crate-type cdylib -O -C lto -C strip=symbols has_word.rs
//!     restow sql "SELECT * FROM telemetry WHERE has_word(status, 'DEPOT')" --program has_word=has_word.wasm

/// # Safety
///
/// Each address must point to as many bytes as its length, which the host guarantees.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn filter(text: *const u8, text_length: usize, word: *const u8, word_length: usize) -> bool {
    // SAFETY: this is the function's precondition.
    let (text, word) =
        unsafe { (std::slice::from_raw_parts(text, text_length), std::slice::from_raw_parts(word, word_length)) };
    let word = std::str::from_utf8(word).expect("the word must be UTF-8").to_ascii_lowercase();
    text.to_ascii_lowercase().split(|byte| *byte == b'_').any(|candidate| candidate == word.as_bytes())
}
