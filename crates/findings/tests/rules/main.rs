//! Each rule reports its defect, and stays silent for the correct apps that resemble it.

mod clock_skew;
mod crashes;
mod draws;
mod gateways;
mod log;
mod network;
mod reads;
mod storms;
mod writes;
