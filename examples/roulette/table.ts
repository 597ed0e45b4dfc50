/** One spin of a roulette table. All of its records have the table's key: bets, then a spin, then a settlement. */

import type { ReadyDraw } from "wildgate";

import type { Gateway } from "./gateway.js";

const WHEEL = { type: "integers", min: 0, max: 36, count: 1 } as const;

export interface Bet {
  player: string;
  numbers: number[];
  stakeCents: number;
}

export interface Settlement {
  number: number;
  betCount: number;
  payoutsCents: Record<string, number>;
  /** The outcome stands, but a bet may have been placed on a known number. */
  needsReview: boolean;
}

export function computePayouts(bets: Bet[], number: number): Record<string, number> {
  const payoutsCents = new Map<string, number>();
  for (const { player, numbers, stakeCents } of bets) {
    const payoutCents = numbers.includes(number) ? Math.floor((36 * stakeCents) / numbers.length) : 0;
    payoutsCents.set(player, (payoutsCents.get(player) ?? 0) + payoutCents);
  }
  return Object.fromEntries(payoutsCents);
}

export class Table {
  readonly #receipts: Promise<unknown>[] = [];
  #isOpen = true;

  constructor(
    private readonly gateway: Gateway,
    private readonly key: string,
  ) {}

  /** Resolves once the bet is saved. */
  async placeBet(bet: Bet): Promise<void> {
    if (!this.#isOpen) throw new Error(`table ${this.key} takes no further bets`);
    if (bet.stakeCents <= 0) throw new RangeError(`stakeCents is ${bet.stakeCents}; expected more than 0`);
    const receipt = this.gateway.saveRecord({ kind: "bet", key: this.key, data: bet });
    this.#receipts.push(receipt);
    await receipt;
  }

  /** The bets that precede the spin in the log. */
  async listBets(): Promise<Bet[]> {
    const records = await this.gateway.readRecords(this.key);
    const spinIndex = records.findIndex((record) => record.kind === "spin");
    return records.slice(0, spinIndex < 0 ? undefined : spinIndex).map((record) => record.data as Bet);
  }

  async spinWheel(): Promise<Settlement> {
    this.#isOpen = false;
    await this.waitForBets();
    const position = await this.gateway.saveDraw({ kind: "spin", key: this.key, data: {} }, "spin", WHEEL);
    const draw = await this.gateway.waitForDraw(position);
    const number = Number(draw.outcome[0]);
    const bets = await this.listBets();
    const payoutsCents = computePayouts(bets, number);
    const settlement = { number, betCount: bets.length, payoutsCents, needsReview: this.needsReview(draw) };
    await this.gateway.saveRecord({ kind: "settlement", key: this.key, data: settlement });
    return settlement;
  }

  /** Appends a line to `lines` for each record, as a live display would. */
  showActivity(lines: string[]): Promise<void> {
    return this.gateway.followRecords(this.key, ({ kind, data }) =>
      lines.push(kind === "bet" ? `bet by ${(data as Bet).player}` : kind),
    );
  }

  protected async waitForBets(): Promise<void> {
    await Promise.allSettled(this.#receipts);
  }

  protected needsReview(draw: ReadyDraw): boolean {
    return draw.late;
  }
}
