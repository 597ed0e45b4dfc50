//! Records the outcome of each write by its send time, and each change of leader, for the timeline.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use axum::extract::Query;
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;
use wildgate_api::activity::{
    ACTIVITY_PATH, ActivityCursor, ActivityEvent, ActivityPage, SelectionEvent, WriteGroup,
};
use wildgate_http::require_control_token;
use wildgate_types::{ValidatorIndex, View};

/// Writes that are sent within one slot of this length form a group.
const SLOT_MS: u64 = 50;
const MAX_OPEN_GROUP_COUNT: usize = 1_024;
/// Three minutes of continuous writes. The supervisor reads once a second.
const MAX_EVENT_COUNT: usize = 4_096;
/// In addition to those: three seconds of selected requests at their highest rate.
const MAX_SELECTION_COUNT: usize = 12_000;
/// Latencies keep this many significant bits, which bounds the size of a group.
const LATENCY_BIT_COUNT: u32 = 6;

struct StoredEvent {
    byte_count: usize,
    is_selection: bool,
}

#[derive(Default)]
struct Entries {
    /// By the start of their slot. A read turns them into events, so that no event changes after it is read.
    open_groups: BTreeMap<u64, WriteGroup>,
    pending_counts: BTreeMap<u64, u64>,
    events: VecDeque<StoredEvent>,
    /// The JSON of `events`. As many small allocations, they would pin the pages of the requests around them.
    event_text: VecDeque<u8>,
    /// The `RequestSelected` among `events`.
    selection_count: usize,
    dropped_event_count: u64,
}

impl Entries {
    fn push_event(&mut self, event: ActivityEvent) {
        let (is_selection, start) =
            (matches!(event, ActivityEvent::RequestSelected(_)), self.event_text.len());
        serde_json::to_writer(&mut self.event_text, &event).expect("a VecDeque accepts every write");
        self.events.push_back(StoredEvent { byte_count: self.event_text.len() - start, is_selection });
        self.selection_count += usize::from(is_selection);
        while self.events.len() > MAX_EVENT_COUNT + self.selection_count.min(MAX_SELECTION_COUNT)
            && let Some(oldest) = self.events.pop_front()
        {
            self.event_text.drain(..oldest.byte_count);
            self.selection_count -= usize::from(oldest.is_selection);
            self.dropped_event_count += 1;
        }
    }

    fn list_events(&self, skipped_count: usize) -> Vec<ActivityEvent> {
        let byte_count: usize = self.events.iter().skip(skipped_count).map(|event| event.byte_count).sum();
        let text: Vec<_> = self.event_text.range(self.event_text.len() - byte_count..).copied().collect();
        let events = serde_json::Deserializer::from_slice(&text).into_iter();
        events.collect::<Result<_, _>>().expect("the text has whole events")
    }

    fn close_groups(&mut self) {
        for group in std::mem::take(&mut self.open_groups).into_values() {
            self.push_event(ActivityEvent::WritesEnded(group));
        }
    }
}

pub(crate) struct ActivityLog {
    process_id: u64,
    start_time: Instant,
    entries: Mutex<Entries>,
}

impl ActivityLog {
    pub fn new() -> Arc<Self> {
        let process_id = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Arc::new(Self { process_id, start_time: Instant::now(), entries: Mutex::default() })
    }

    fn get_time_ms(&self) -> u64 {
        self.start_time.elapsed().as_millis() as u64
    }

    pub fn record_view(&self, view: View, leader: ValidatorIndex) {
        let event = ActivityEvent::ViewEntered { time_ms: self.get_time_ms(), view, leader };
        self.entries.lock().push_event(event);
    }

    pub fn get_process_id(&self) -> u64 {
        self.process_id
    }

    pub fn record_selection(&self, event: SelectionEvent) {
        self.entries.lock().push_event(ActivityEvent::RequestSelected(Box::new(event)));
    }

    /// Wraps `answer`, the handler of one write. The server drops the future if the client disconnects.
    ///
    /// An `async fn` would hold `answer` twice, in each connection's task.
    pub fn record_write(
        self: Arc<Self>,
        answer: impl Future<Output = Response>,
    ) -> impl Future<Output = Response> {
        let write = PendingWrite { send_ms: self.get_time_ms(), log: self, status: None };
        *write.log.entries.lock().pending_counts.entry(write.get_slot_ms()).or_default() += 1;
        answer.inspect(|response| write.finish_write(response))
    }

    fn read_page(&self, cursor: ActivityCursor) -> ActivityPage {
        let mut entries = self.entries.lock();
        entries.close_groups();
        entries.pending_counts.retain(|_, count| *count > 0);
        let first_index = if cursor.process_id == self.process_id { cursor.event_index } else { 0 };
        let skipped_count = first_index.saturating_sub(entries.dropped_event_count) as usize;
        let event_index = entries.dropped_event_count + entries.events.len() as u64;
        ActivityPage {
            next: ActivityCursor { process_id: self.process_id, event_index },
            now_ms: self.get_time_ms(),
            unix_ms: wildgate_node::get_unix_time_ms(),
            events: entries.list_events(skipped_count),
            pending_counts: entries.pending_counts.clone(),
        }
    }

    /// Only the supervisor may read a page: it can take megabytes, and names the keys of unsaved writes.
    pub fn build_router(self: Arc<Self>, control_token: &str) -> Router {
        let read_page = async move |Query(cursor)| Json(self.read_page(cursor));
        require_control_token(Router::new().route(ACTIVITY_PATH, get(read_page)), control_token)
    }
}

struct PendingWrite {
    log: Arc<ActivityLog>,
    send_ms: u64,
    status: Option<StatusCode>,
}

impl PendingWrite {
    fn finish_write(mut self, response: &Response) {
        self.status = (!wildgate_http::is_connection_reset(response)).then(|| response.status());
    }

    fn get_slot_ms(&self) -> u64 {
        self.send_ms - self.send_ms % SLOT_MS
    }
}

fn round_latency(latency_ms: u64) -> u64 {
    let dropped_bit_count = (u64::BITS - latency_ms.leading_zeros()).saturating_sub(LATENCY_BIT_COUNT);
    latency_ms >> dropped_bit_count << dropped_bit_count
}

impl Drop for PendingWrite {
    fn drop(&mut self) {
        let (slot_ms, latency_ms) = (self.get_slot_ms(), self.log.get_time_ms() - self.send_ms);
        let mut entries = self.log.entries.lock();
        entries.pending_counts.entry(slot_ms).and_modify(|count| *count -= 1);
        let group = entries.open_groups.entry(slot_ms).or_default();
        (group.max_latency_ms, group.send_ms) =
            (group.max_latency_ms, group.send_ms).max((latency_ms, self.send_ms));
        match self.status {
            Some(StatusCode::OK) => *group.latency_counts.entry(round_latency(latency_ms)).or_default() += 1,
            status => {
                let outcome = status.as_ref().map_or("disconnected", StatusCode::as_str);
                *group.failure_counts.entry(outcome.to_owned()).or_default() += 1;
            }
        }
        if entries.open_groups.len() > MAX_OPEN_GROUP_COUNT {
            entries.close_groups();
            entries.pending_counts.retain(|_, count| *count > 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::response::IntoResponse;
    use tokio::time::sleep;

    use super::*;

    fn spawn_write(log: &Arc<ActivityLog>, latency_ms: u64, status: StatusCode) -> tokio::task::AbortHandle {
        let answer = async move {
            sleep(Duration::from_millis(latency_ms)).await;
            status.into_response()
        };
        tokio::spawn(log.clone().record_write(answer)).abort_handle()
    }

    #[tokio::test(start_paused = true)]
    async fn each_outcome_is_read_once_with_its_send_time() {
        let log = ActivityLog::new();
        sleep(Duration::from_millis(110)).await;
        spawn_write(&log, 1_001, StatusCode::OK);
        spawn_write(&log, 3_000, StatusCode::GATEWAY_TIMEOUT);
        let abandoned = spawn_write(&log, 60_000, StatusCode::OK);
        sleep(Duration::from_millis(500)).await;
        let first = log.read_page(ActivityCursor::default());
        assert_eq!((first.events.len(), first.pending_counts), (0, [(100, 3)].into()));

        abandoned.abort();
        sleep(Duration::from_secs(5)).await;
        let second = log.read_page(first.next);
        let expected = ActivityEvent::WritesEnded(WriteGroup {
            send_ms: 110,
            max_latency_ms: 3_000,
            latency_counts: [(992, 1)].into(),
            failure_counts: [("504".to_owned(), 1), ("disconnected".to_owned(), 1)].into(),
        });
        assert_eq!((&second.events, second.pending_counts.len()), (&vec![expected], 0));
        assert_eq!(log.read_page(second.next).events, []);
        assert_eq!(log.read_page(ActivityCursor { process_id: 1, ..second.next }).events, second.events);
    }

    #[tokio::test(start_paused = true)]
    async fn memory_is_bounded_without_a_reader() {
        let log = ActivityLog::new();
        for _ in 0..3 * MAX_EVENT_COUNT {
            spawn_write(&log, 1, StatusCode::OK);
            sleep(Duration::from_millis(SLOT_MS)).await;
        }
        let entries = log.entries.lock();
        assert_eq!(entries.events.len(), MAX_EVENT_COUNT);
        assert!(entries.open_groups.len().max(entries.pending_counts.len()) <= MAX_OPEN_GROUP_COUNT);
    }
}
