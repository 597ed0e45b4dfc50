//! One replica with real keys and scripted peers. Each test fails without one of the timing rules.

mod beacon;
mod budgets;
mod deferral;
mod epoch_end;
mod fetching;
mod fixture;
mod leading;
mod startup;
mod timeouts;
