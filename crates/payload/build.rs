//! Stores the erasure code's tables in the binary. All processes then share them, and a new leader has none to compute.

use std::path::PathBuf;

use reed_solomon_simd::engine::tables;

fn main() -> std::io::Result<()> {
    let (field, directory) =
        (tables::get_exp_log(), PathBuf::from(std::env::var_os("OUT_DIR").unwrap_or_default()));
    for (name, table) in [("exp", &field.exp[..]), ("log", &field.log[..]), ("skew", &tables::get_skew()[..])]
    {
        std::fs::write(directory.join(format!("{name}.rs")), format!("{table:?}"))?;
    }
    println!("cargo::rerun-if-changed=build.rs");
    Ok(())
}
