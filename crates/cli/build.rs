//! Links the binary at a fixed address.
//!
//! A network is over 100 processes of this binary. As a position-independent executable, each would hold a private,
//! relocated copy of its constant tables, and would run at other addresses than the branch predictor has learned
//! from the previous process. Libraries, stacks and the heap stay randomized. See `journal/validator-hot-path.md`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("TARGET").is_ok_and(|target| target.ends_with("linux-gnu")) {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
}
