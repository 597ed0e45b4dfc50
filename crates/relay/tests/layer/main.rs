//! The layers of a committee and a producer on a scripted network, without state machines.

mod hostile_input;
mod network;
mod routing;
