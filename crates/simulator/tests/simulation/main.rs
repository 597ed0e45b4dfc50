//! Random and scripted runs of the simulated cluster. Every run is also checked for all invariants.

mod behaviors;
mod checkpoints;
mod draws;
mod forged_views;
mod grinding;
mod learners;
mod pacemaker;
mod peer_input;
mod random_forgeries;
mod recovery;
mod retention;
mod safety;
mod seeds;
mod signature_checks;
mod slow_path;
mod support;
mod view_changes;
