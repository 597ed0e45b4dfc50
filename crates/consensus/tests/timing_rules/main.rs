//! One replica with real keys and scripted peers. Each test fails without one of the timing rules.

mod beacon;
mod budgets;
mod epoch_end;
mod fixture;
mod leading;
mod startup;
mod timeouts;
