//! The faults of `app-suite` that its seed chooses. Its other faults select only the first requests on a key.

use crate::seeded::derive_number;

/// Few tests send more requests of one kind on one key.
const MAX_SKIP: u64 = 4;

/// The field that gets the seeded index, and the choices. None of them asks the app to wait, or gives it a kind of
/// response that the preset's other faults do not.
const FAMILIES: [(&str, &[&str]); 3] = [
    (
        "skip",
        &[
            "type = \"lose_response\"\nonce_per_kind = true",
            "type = \"lose_response\"\nstatus = 503\nonce_per_kind = true",
            "type = \"drop_request\"\nonce_per_kind = true",
            "type = \"refuse_write\"\nretry_after = \"0s\"\nonce_per_kind = true",
        ],
    ),
    ("skip", &["type = \"refuse_read\"\nretry_after = \"0s\""]),
    ("after_events", &["type = \"break_stream\"\nwait_for_event = true", "type = \"break_stream\""]),
];

/// TOML tables: one fault on a later write, one on a later read, and one on a later event of each key.
pub(crate) fn format_later_faults(seed: u64) -> String {
    let format_fault = |(index, (index_field, choices)): (u64, (&str, &[&str]))| {
        let fields = choices[derive_number(seed, "later fault", index) as usize % choices.len()];
        let skip = 1 + derive_number(seed, "later request", index) % MAX_SKIP;
        format!(
            "\n[[faults]]\n{fields}\n{index_field} = {skip}\nper_key = true\ncount = 1\noptional = true\n"
        )
    };
    format!("\n# A later write, read and event, as seed {seed} chooses them.\n")
        + &String::from_iter((0..).zip(FAMILIES).map(format_fault))
}
