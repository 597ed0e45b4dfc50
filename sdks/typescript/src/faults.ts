/** The fault vocabulary that scenario files, the command line and the control API share. */

export type Behavior =
  | "silent"
  | "stall_leader"
  | "slow_leader"
  | "censor"
  | "equivocate"
  | "discard_parent"
  | "withhold_data"
  | "withhold_certificate"
  | "invalid_signatures"
  | "timeout_flood"
  | "omit_beacon"
  | "forge_beacon"
  | "forge_records"
  | "lie_to_clients"
  | "grind_schedule"
  | "flood_certificates"
  | "hide_block"
  | "split_views"
  | "raise_deadlines"
  | "forge_checkpoints"
  | "faulty_relay";

/** `{ count }` is a seeded choice of honest validators. */
export type ValidatorSelector = number[] | { count: number } | "leader" | "all";

export type Disk = "keep" | "wipe" | "rollback";

/** Which requests a fault acts on: by a record of a write, or by the filter of a read. */
interface RequestSelector {
  /** A trailing `*` matches a prefix, as in `key`. */
  kind?: string;
  key?: string;
  /** The `name` of the client that sends the request. */
  client?: string;
  /** The matching requests that are left out first. */
  skip?: number;
  /** `count` and `once_per_kind` apply to each record key, and to each filter of a read. */
  per_key?: boolean;
  once_per_kind?: boolean;
  /** Without `per_key`, the fault ends after this many requests. */
  count?: number;
  probability?: number;
  /** A run is conclusive even if the fault selects no request. */
  optional?: boolean;
  gateways?: number[];
}

interface WriteSelector extends RequestSelector {
  has_draw?: boolean;
}

/** Durations are strings such as `"250ms"`. */
export type Fault = { duration?: string } & (
  | { type: "hostile"; validators: ValidatorSelector; behaviors: Behavior[]; censored_key?: string }
  | { type: "crash"; validators: ValidatorSelector; disk?: Disk }
  | { type: "pause"; validators: ValidatorSelector }
  | { type: "partition"; validators: ValidatorSelector; one_way?: boolean }
  | { type: "delay"; validators: ValidatorSelector; delay: string; jitter?: string }
  | { type: "gateway_crash"; gateways: number[]; disk?: Disk }
  | { type: "beacon_stall"; operators: number[]; release_backlog?: boolean }
  | { type: "beacon_delay"; operators: number[]; delay: string; jitter?: string }
  | { type: "beacon_drift"; operators: number[]; offset?: string; drift_ms_per_s?: number }
  | { type: "beacon_equivocation"; operators: number[]; colluding?: boolean }
  | ({
      type: "lose_response";
      mode?: "reset" | "504" | "hang";
      retry_window?: string;
      status?: 429 | 503;
    } & WriteSelector)
  | ({
      type: "refuse_write";
      status?: 429 | 503;
      retry_after?: string;
      retry_window?: string;
    } & WriteSelector)
  | ({ type: "hold_write" | "save_late" | "delay_receipt"; delay?: string } & WriteSelector)
  | ({ type: "drop_request" } & WriteSelector)
  | ({
      type: "truncate_response";
      mode?: "any" | "receipt" | "page" | "stream";
      after_events?: number;
    } & WriteSelector)
  | ({ type: "stall_stream"; delay?: string; after_events?: number } & RequestSelector)
  | ({ type: "withhold_round" | "lag_reads"; delay?: string } & RequestSelector)
  | ({ type: "expire_round"; mode?: "refuse" | "late" } & RequestSelector)
  | ({ type: "leak_round" | "split_event" } & RequestSelector)
  | ({ type: "refuse_read"; retry_after?: string } & RequestSelector)
  | ({ type: "shorten_page"; limit?: number } & RequestSelector)
  | ({ type: "break_stream"; after_events?: number; wait_for_event?: boolean } & RequestSelector)
);

/** `key` and `kind` are those of a write's first selected record, or of a read's filter. */
export interface SelectedRequest {
  time_unix_ms: number;
  key: string | null;
  kind: string | null;
  idempotency_key: string | null;
  position?: number;
  test?: string;
}

/** A fault that has started. */
export interface FaultRecord {
  id: number;
  fault: Fault;
  /** The indexes that the fault's selector chose. */
  targets: number[];
  start_unix_ms: number;
  end_unix_ms: number | null;
  /** This wipe or rollback has crashed its targets, and has not changed their disks. */
  is_disk_change_deferred: boolean;
  request_count: number | null;
  selected_requests: SelectedRequest[];
}
