//! Three operators on an in-memory network with a simulated clock, and on real sockets.

mod cluster;
mod early_rounds;
mod faults;
mod on_demand;
mod sockets;
