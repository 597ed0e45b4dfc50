/** The JSON objects of the HTTP API. */

/** A `number` up to `Number.MAX_SAFE_INTEGER` in magnitude, and a `bigint` beyond it. */
export type Integer = number | bigint;

export type DrawParameters =
  /** `count` distinct values from 0 to `size - 1`. */
  | { type: "shuffle"; size: number; count: number }
  /** `count` independent values from `min` to `max`, both inclusive. */
  | { type: "integers"; min: Integer; max: Integer; count: number }
  /** `count` independent indexes into `weights`, each with a probability in proportion to its weight. */
  | { type: "weighted"; weights: readonly Integer[]; count: number };

export type DrawRequest = DrawParameters & { id: string; round: number };

export interface LogRecord {
  kind: string;
  key?: string;
  /** Any JSON. Integers are written from and read as `Integer`. */
  data: unknown;
  draw?: DrawRequest;
}

export interface SavedRecord extends LogRecord {
  position: number;
  height: number;
}

export interface Receipt {
  first_position: number;
  record_count: number;
  height: number;
}

export type Draw = {
  position: number;
  round: number;
  late: boolean;
  late_unproven?: boolean;
  forced: boolean;
} & (
  | { status: "pending"; outcome: null; beacon_height: null }
  | { status: "ready"; outcome: Integer[]; beacon_height: number }
);

export type ReadyDraw = Draw & { status: "ready" };

export interface View {
  epoch: number;
  attempt: number;
}

export type BeaconState =
  | { status: "value"; round: number; value: string; committed_height: number; operators: number[] }
  | { status: "missing" };

export interface Height {
  height: number;
  hash: string;
  view: View;
  leader: number;
  leader_source: "beacon" | "rotation";
  signer_count: number;
  first_position: number;
  record_count: number;
  beacon: BeaconState;
}

export interface Status {
  network_id: string;
  ready: boolean;
  committed_height: number;
  record_count: number;
  view: View;
  leader: number | null;
  next_draw_round: number;
  beacon_period_s: number;
  /** Only with `retain`. */
  first_position?: number;
  /** Only with `retain`. */
  retry_window_s?: number;
}

export interface BeaconRound {
  round: number;
  randomness: string;
  signature: string;
}

/** The network's public keys and parameters. */
export type Genesis = Record<string, unknown>;

export interface DrawProof {
  round: number;
  signature: string;
  outcome: Integer[];
  forced: boolean;
}

export interface Proof {
  format_version: number;
  network_id: string;
  position: number;
  height: number;
  record: string;
  path: string[];
  segment: string;
  draw?: DrawProof;
}

/** What a valid proof establishes. */
export interface VerifiedRecord {
  network_id: string;
  position: number;
  height: number;
  record: LogRecord;
  /** Null unless the proof is that of a ready draw. */
  draw: DrawProof | null;
}
