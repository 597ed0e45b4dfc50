//! The short faults, without the fields that select a request. Each list starts with its most useful one.

use serde_json::{Value, json};

pub fn list_write_actions() -> [Value; 10] {
    [
        json!({"type": "lose_response"}),
        json!({"type": "save_late", "delay": "400ms"}),
        json!({"type": "hold_write", "delay": "300ms"}),
        json!({"type": "delay_receipt", "delay": "300ms"}),
        json!({"type": "drop_request"}),
        json!({"type": "lose_response", "status": 503}),
        json!({"type": "refuse_write", "status": 503, "retry_after": "0s"}),
        json!({"type": "lose_response", "mode": "504"}),
        json!({"type": "truncate_response", "mode": "receipt"}),
        json!({"type": "refuse_write", "retry_after": "0s"}),
    ]
}

pub fn list_draw_actions() -> [Value; 3] {
    [
        json!({"type": "expire_round"}),
        json!({"type": "expire_round", "mode": "late"}),
        json!({"type": "withhold_round", "delay": "400ms"}),
    ]
}

pub fn list_read_actions() -> [Value; 2] {
    [
        json!({"type": "refuse_read", "retry_after": "0s"}),
        json!({"type": "truncate_response", "mode": "page"}),
    ]
}

/// Each acts after the stream's `after_events`.
pub fn list_stream_actions() -> [Value; 3] {
    [
        json!({"type": "break_stream", "wait_for_event": true}),
        json!({"type": "truncate_response", "mode": "stream"}),
        json!({"type": "break_stream"}),
    ]
}

/// The faults that let other writes overtake one.
pub fn list_reordering_actions() -> [Value; 2] {
    [json!({"type": "hold_write", "delay": "300ms"}), json!({"type": "delay_receipt", "delay": "300ms"})]
}
