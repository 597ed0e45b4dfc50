//! The totals that `/metrics` and the supervisor's report show.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use wildgate_transport::Transport;

/// Keyed by name and label, so that counting allocates nothing. An empty label means none.
#[derive(Default)]
pub(crate) struct Counters(Mutex<BTreeMap<(&'static str, &'static str), u64>>);

impl Counters {
    pub fn add_count(&self, name: &'static str, label: &'static str, count: u64) {
        *self.0.lock().entry((name, label)).or_default() += count;
    }

    pub fn set_count(&self, name: &'static str, label: &'static str, count: u64) {
        self.0.lock().insert((name, label), count);
    }

    /// All totals, as `name` or `name.label`, with those of `transport`.
    pub fn list_totals(&self, transport: &Transport) -> BTreeMap<String, u64> {
        let sent_counts = transport.get_sent_counts();
        let mut totals = self.0.lock().clone();
        totals.insert(("bytes_sent", ""), sent_counts.values().map(|count| count.byte_count).sum());
        totals.insert(("messages_dropped", ""), transport.get_dropped_count());
        totals.insert(("reads_throttled", ""), transport.get_throttle_count());
        for (kind, count) in sent_counts {
            totals.insert(("messages_sent", kind), count.message_count);
            totals.insert(("message_bytes_sent", kind), count.byte_count);
        }
        let join_name = |(name, label): (&str, &str)| match label {
            "" => name.to_owned(),
            _ => format!("{name}.{label}"),
        };
        totals.into_iter().map(|(key, count)| (join_name(key), count)).collect()
    }
}
