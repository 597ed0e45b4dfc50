/** Checks proofs with `wildgate verify`, so that the verification is written once. */

import { encodeJson, parseJson } from "./json.js";
import type { Genesis, Proof, VerifiedRecord } from "./model.js";
import { runCommand } from "./process.js";

/** Returns what `proof` establishes, or throws `WildgateError`. It needs the binary, but no network. */
export async function verifyProof(proof: Proof, genesis: Genesis): Promise<VerifiedRecord> {
  const output = await runCommand(["verify", "-", "--genesis=-", "--json"], encodeJson([genesis, proof]));
  return parseJson(output) as VerifiedRecord;
}
