/** One instance of a tournament service. The owner runs the tournament, and a standby takes over when it stalls. */
import { setTimeout as sleep } from "node:timers/promises";

import {
  ApiError,
  Client,
  type ReadyDraw,
  type SavedRecord,
  TimeoutError,
  UnknownOutcomeError,
} from "wildgate";

import { hasDefect } from "./defects.js";

export const PLAYER_COUNT = 4;
const LEASE_MS = 3000;
const HEARTBEAT_INTERVAL_MS = 1000;

export interface RecordData {
  player?: string;
  instance?: string;
  phase?: string;
  term?: number;
}

export function getData(record: SavedRecord): RecordData {
  return record.data as RecordData;
}

export async function listRecords(client: Client, key: string, kind: string): Promise<SavedRecord[]> {
  const records = [];
  for await (const record of client.readRecords(0, { key, kind })) records.push(record);
  return records;
}

export class TournamentService {
  readonly client: Client;
  #hasDrawReceipt = false;

  constructor(
    readonly name: string,
    readonly key: string,
    readonly gatewayUrl: string,
    readonly validatorUrl: string,
  ) {
    this.client = new Client(gatewayUrl, { name });
  }

  /** Returns whether `player` is registered. */
  async registerPlayer(player: string): Promise<boolean> {
    const isClosed = hasDefect("closed_after_receipt")
      ? this.#hasDrawReceipt
      : (await listRecords(this.client, this.key, "close")).length > 0;
    if (isClosed) return false;
    if (hasDefect("retry_without_key")) {
      const client = new Client(this.gatewayUrl, { name: this.name, timeoutMs: 4000 });
      for (;;) {
        try {
          await client.submitRecords([{ kind: "entry", key: this.key, data: { player } }]);
          return true;
        } catch (error) {
          if (!(error instanceof TimeoutError)) throw error;
        }
      }
    }
    const write = this.#saveStep("entry", `entry/${player}`, { player });
    return hasDefect("race_rejects_entry")
      ? Promise.race([write, sleep(5000, false, { ref: false })])
      : write;
  }

  /** Competes for the tournament, and returns once it has ended. */
  async runTournament(): Promise<void> {
    for (let term = 1; ; term += 1) {
      if (await this.#saveStep("claim", `claim/${term}`, { term, instance: this.name }))
        return this.#runTerm(term);
      if (await this.#watchOwner()) return;
    }
  }

  async getPhase(): Promise<string | undefined> {
    const phases = (await listRecords(this.client, this.key, "phase")).map(getData);
    if (hasDefect("unfenced_phase")) return phases.at(-1)?.phase;
    const highestTerm = Math.max(...phases.map(({ term }) => term!));
    return phases.findLast(({ term }) => term === highestTerm)?.phase;
  }

  /** The winner of each match so far, in order. */
  async listWinners(): Promise<string[]> {
    if (!hasDefect("idle_stream_is_complete")) {
      return (await listRecords(this.client, this.key, "match")).map((record) => getData(record).player!);
    }
    const winners: string[] = [];
    await this.#followUntilIdle(1000, "match", (record) => {
      winners.push(getData(record).player!);
      return false;
    });
    return winners;
  }

  /** Returns false if another instance has saved other data for `step`. */
  async #saveStep(kind: string, step: string, data: RecordData): Promise<boolean> {
    for (;;) {
      try {
        await this.client.submitRecords([{ kind, key: this.key, data }], {
          idempotencyKey: `${this.key}/${step}`,
        });
        return true;
      } catch (error) {
        if (error instanceof ApiError && error.code === "idempotency_key_reused") return false;
        if (!(error instanceof UnknownOutcomeError)) throw error;
      }
    }
  }

  /** Returns true once `isLast` accepts a record, and false after `idleMs` without a record. */
  async #followUntilIdle(idleMs: number, kind: string | undefined, isLast: (record: SavedRecord) => boolean) {
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(), idleMs);
    try {
      for await (const record of this.client.followRecords(0, {
        key: this.key,
        kind,
        signal: controller.signal,
      })) {
        if (isLast(record)) return true;
        timer.refresh();
      }
    } catch (error) {
      if (!controller.signal.aborted) throw error;
    } finally {
      clearTimeout(timer);
    }
    return false;
  }

  /** Returns true once the tournament has ended, and false once the owner's lease has expired. */
  #watchOwner(): Promise<boolean> {
    return this.#followUntilIdle(LEASE_MS, undefined, (record) =>
      ["finished", "cancelled"].includes(getData(record).phase ?? ""),
    );
  }

  /** Each step has a key that every instance derives, so a former owner that continues saves nothing twice. */
  async #runTerm(term: number): Promise<void> {
    const savePhase = (phase: string) => this.#saveStep("phase", `phase/${term}/${phase}`, { phase, term });
    let entries = hasDefect("roster_from_other_gateway")
      ? await listRecords(this.client, this.key, "entry")
      : [];
    await this.#saveStep("close", "close", {});
    // The gateway shows every record before its own receipt.
    if (!hasDefect("roster_from_other_gateway")) entries = await listRecords(this.client, this.key, "entry");
    await savePhase("drawing");

    let draw = await this.#drawBracket("bracket", entries.length, term);
    if (draw?.late && hasDefect("late_draw_replaced"))
      draw = await this.#drawBracket("bracket-2", entries.length, term);
    if (!draw) {
      await savePhase("cancelled");
      return;
    }

    // The player with the lower index in the bracket wins a match.
    const bracket = draw.outcome.map((index) => getData(entries[Number(index)]!).player);
    for (const [index, player] of [bracket[0], bracket[2], bracket[0]].entries()) {
      await this.#saveStep("match", `match/${index}`, { player });
    }
    const prizeStep = hasDefect("instance_in_prize_key") ? `prize/${this.name}` : "prize";
    await this.#saveStep("prize", prizeStep, { player: bracket[0] });
    await savePhase("finished");
  }

  async #drawBracket(id: string, size: number, term: number): Promise<ReadyDraw | undefined> {
    const position = await this.client.submitDraw(
      { kind: "bracket", key: this.key, data: {} },
      id,
      { type: "shuffle", size, count: size },
      { idempotencyKey: `${this.key}/${id}` },
    );
    this.#hasDrawReceipt = true;
    for (
      let heartbeatCount = 0;
      heartbeatCount < 10 || !hasDefect("cancel_on_draw_timeout");
      heartbeatCount += 1
    ) {
      try {
        const draw = await this.client.waitForDraw(position, { timeoutMs: HEARTBEAT_INTERVAL_MS });
        return hasDefect("validator_outcome") ? await this.#readValidatorDraw(position) : draw;
      } catch (error) {
        if (!(error instanceof TimeoutError)) throw error;
      }
      await this.#saveStep("heartbeat", `heartbeat/${term}/${id}/${heartbeatCount}`, { term });
    }
    return undefined;
  }

  #readValidatorDraw(position: number): Promise<ReadyDraw> {
    return new Client(this.validatorUrl).waitForDraw(position);
  }
}
