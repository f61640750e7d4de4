//! The build script of `restow-cli` and `restow-python`. It links a release build with the package's `hot_functions.ld`.
//!
//! A small query runs about 2,000 functions once each, and the linker would scatter them over 150 MB. Together they take
//! a fifth less CPU time. `bench/order_functions.py` writes the script. See journal/code-layout.md.

use std::env::var;
use std::path::Path;

/// Names a directory that receives the link map, which `bench/order_functions.py` needs.
const MAP_VARIABLE: &str = "RESTOW_LINK_MAP_DIRECTORY";

fn main() {
    let read_variable = |name| var(name).unwrap_or_default();
    let script = Path::new(&read_variable("CARGO_MANIFEST_DIR")).join("hot_functions.ld");
    println!("cargo::rerun-if-changed=hot_functions.ld");
    println!("cargo::rerun-if-env-changed={MAP_VARIABLE}");
    // mold and gold reject the script's `INSERT`.
    let flags = read_variable("CARGO_ENCODED_RUSTFLAGS");
    let has_default_linker = var("RUSTC_LINKER").is_err()
        && !["linker", "fuse-ld", "ld-path", "mold"].iter().any(|word| flags.contains(word))
        && var("MOLD_PATH").is_err();
    if read_variable("PROFILE") != "release"
        || read_variable("TARGET") != "x86_64-unknown-linux-gnu"
        || !has_default_linker
    {
        return;
    }
    // A huge page needs the same alignment in the file and in memory.
    let mut arguments =
        vec![format!("-T{}", script.display()), "-Wl,-z,max-page-size=0x200000,-z,separate-code".into()];
    if let Ok(directory) = var(MAP_VARIABLE) {
        arguments.push(format!("-Wl,-Map={directory}/{}.map", read_variable("CARGO_PKG_NAME")));
    }
    arguments.iter().for_each(|argument| println!("cargo::rustc-link-arg={argument}"));
}
