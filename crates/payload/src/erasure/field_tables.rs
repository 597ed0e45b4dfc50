//! The tables of `reed-solomon-simd`, which `build.rs` has computed.

use reed_solomon_simd::engine::tables::{Exp, Log, Skew};

pub static EXP: Exp = include!(concat!(env!("OUT_DIR"), "/exp.rs"));
pub static LOG: Log = include!(concat!(env!("OUT_DIR"), "/log.rs"));
pub static SKEW: Skew = include!(concat!(env!("OUT_DIR"), "/skew.rs"));
