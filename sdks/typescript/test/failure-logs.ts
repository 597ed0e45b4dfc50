/** Puts the nodes' logs into the output of a failed test, because its directories are deleted afterwards. */

import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { afterEach } from "node:test";

const MAX_LINE_COUNT = 200;

/** Prints the end of every log in `dataDir`, unless the test of `context` has passed. */
export function printLogsIfFailed(context: { name: string }, dataDir: string): void {
  if ("passed" in context && context.passed) return;
  const directory = join(dataDir, "logs");
  for (const name of readdirSync(directory).filter((name) => name.endsWith(".log"))) {
    const lines = readFileSync(join(directory, name), "utf8").split("\n").slice(-MAX_LINE_COUNT);
    console.error(`${name} after "${context.name}":\n${lines.join("\n")}`);
  }
}

/** Calls `printLogsIfFailed` after each test of this file. */
export function printLogsOnFailure(getDataDir: () => string): void {
  afterEach((context) => {
    printLogsIfFailed(context, getDataDir());
  });
}
