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
  | "hide_block";

/** `{ count }` is a seeded choice of honest validators. */
export type ValidatorSelector = number[] | { count: number } | "leader" | "all";

export type Disk = "keep" | "wipe" | "rollback";

/** Which requests a fault acts on. */
interface RequestSelector {
  /** The fault ends after this many requests. */
  count?: number;
  probability?: number;
  /** A run is conclusive even if the fault selects no request. */
  optional?: boolean;
  gateways?: number[];
}

/** A write matches if one of its records does. A trailing `*` matches a prefix. */
interface WriteSelector extends RequestSelector {
  kind?: string;
  key?: string;
  once_per_kind?: boolean;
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
  | ({ type: "lose_response"; mode?: "reset" | "504" | "hang"; retry_window?: string } & WriteSelector)
  | ({ type: "refuse_write"; status?: 429 | 503 } & WriteSelector)
  | ({ type: "hold_write" | "withhold_round"; delay?: string } & WriteSelector)
  | ({ type: "leak_round" } & WriteSelector)
  | ({ type: "break_stream"; after_events?: number } & RequestSelector)
);

/** A fault that has started. */
export interface FaultRecord {
  id: number;
  fault: Fault;
  /** The indexes that the fault's selector chose. */
  targets: number[];
  start_unix_ms: number;
  end_unix_ms: number | null;
  request_count: number | null;
}
