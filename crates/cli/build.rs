//! Links the binary at a fixed address, with segments that can be mapped as huge pages.
//!
//! A network is over 100 processes of this binary. As a position-independent executable, each would hold a private,
//! relocated copy of its constant tables, and would run at other addresses than the branch predictor has learned
//! from the previous process. Libraries, stacks and the heap stay randomized. See `journal/validator-hot-path.md`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let target = std::env::var("TARGET").unwrap_or_default();
    if target.ends_with("linux-gnu") {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
    // Each address then equals its file offset modulo 2 MiB, as `huge_pages` needs.
    if target == "x86_64-unknown-linux-gnu" {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    }
}
