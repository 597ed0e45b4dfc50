/** Defects of an app that the network has seen in its requests. */

export type FindingName =
  | "duplicate_write"
  | "abandoned_write"
  | "repeated_draw_id"
  | "redraw"
  | "bet_after_draw"
  | "unverified_read"
  | "retry_storm"
  | "abandoned_draw"
  | "unsafe_draw_retry"
  | "needless_allow_late"
  | "skipped_events";

export interface Finding {
  name: FindingName;
  positions: number[];
  /** What happened, and one sentence on the fix. */
  detail: string;
  /** The description of the fault that provoked it. */
  fault: string | null;
  key: string | null;
  kind: string | null;
  idempotency_key: string | null;
  time_unix_ms: number | null;
  /** The text of its first three records, each cut to 1,000 bytes. */
  records: string[];
  test: string | null;
  /** What the trace does not show about a suspected finding; null for a proven one. */
  open_fact: string | null;
  /** The trace entries of its requests. */
  requests: Record<string, unknown>[];
}
