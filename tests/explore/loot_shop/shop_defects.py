"""The shop's model-written defects. The variable `APP_DEFECT` enables one."""

import os

DEFECTS = {
    "timestamp_in_retry": "Each attempt has a new timestamp, so a retry under the same key has other records.",
    "timeout_is_failure": "A purchase that gets 504 is reported to the player as not charged.",
    "lookup_then_resend": "After an unknown outcome, an empty lookup is followed by a write with a new key.",
    "refusal_resets_key": "A 429 or 503 counts as proof that no attempt is saved, and the key is replaced.",
    "five_attempts": "A write gets five attempts, and then fails.",
    "incomplete_read": "Only `OSError` is retried, which `http.client.IncompleteRead` is not.",
    "background_deposit": "A deposit that takes over 3 s continues in the background, and a purchase overtakes it.",
    "round_in_draw_key": "A draw's retry takes a new round, and its key contains the round.",
    "round_due_is_fatal": "The error `round_due` is not handled.",
    "single_draw_poll": "The draw is read once with `wait=15s`, and a null outcome gives the common item.",
    "missing_beacon": "The featured item assumes that the latest height has a beacon value.",
    "operator_randomness": "The featured item uses the first operator's round without verifying it.",
    "short_page_is_last": "Paging ends at the first page that is shorter than `limit`.",
    "resume_at_head": "The consumer reconnects at the status's `record_count`.",
    "id_before_data": "The consumer advances its position at an event's `id` line.",
    "decode_per_chunk": "The consumer decodes each chunk as UTF-8 by itself, with replacement characters.",
    "order_buffer_reset": "A reconnection discards the debit that waits for its box, and resumes after it.",
}
ENABLED_DEFECT = os.environ.get("APP_DEFECT", "")
if ENABLED_DEFECT and ENABLED_DEFECT not in DEFECTS:
    raise ValueError(f"APP_DEFECT is {ENABLED_DEFECT!r}; expected one of {sorted(DEFECTS)}")


def has_defect(name: str) -> bool:
    return name == ENABLED_DEFECT
