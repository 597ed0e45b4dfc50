/** A bet on one roll of a die. The bet is itself the draw record, so it is saved before the roll exists. */

import type { Client } from "wildgate";

export interface Bet {
  id: string;
  wallet: bigint;
  face: number;
  stakeCents: number;
}

const FACE_COUNT = 6;

/** Returns the position of the bet in the log. */
export function submitBet(client: Client, bet: Bet): Promise<number> {
  const die = { type: "integers", min: 1, max: FACE_COUNT, count: 1 } as const;
  return client.submitDraw({ kind: "bet", data: bet }, bet.id, die);
}

/** Safe to call again after a timeout or a crash: the roll cannot change, and the payout is saved once. */
export async function settleBet(client: Client, bet: Bet, position: number): Promise<number> {
  const { outcome, late } = await client.waitForDraw(position);
  const [face] = outcome;
  // The house has written the draw and has a stake, so it forfeits if it may have known the roll.
  const payoutCents = late || face === bet.face ? bet.stakeCents * FACE_COUNT : 0;
  const payout = { kind: "payout", data: { wallet: bet.wallet, face, payoutCents } };
  await client.submitRecords([payout], { idempotencyKey: `payout-${position}` });
  return payoutCents;
}
