//! The rules on traces. Each list is also computed from another split of its trace, and from its JSON lines.

mod assumptions;
mod bets;
mod draws;
mod files;
mod log;
mod model;
mod outages;
mod reads;
mod storms;
mod streams;
mod trace;
mod writes;
