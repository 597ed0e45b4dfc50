/** Runs the `wildgate` binary. */

import { spawn, type ChildProcessWithoutNullStreams } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import type { Socket } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { text as readText } from "node:stream/consumers";

import type { NetworkDescriptor } from "./descriptor.js";
import { TimeoutError, WildgateError } from "./errors.js";
import { parseJson } from "./json.js";

const STOP_TIMEOUT_MS = 30_000;
const MAX_ERROR_OUTPUT_LENGTH = 16_384;
/** `setTimeout` fires at once above this. */
const MAX_TIMER_MS = 2 ** 31 - 1;

/** The package's own binary is on `PATH` only under `npm run` and `npx`. */
function getBinary(): string {
  const packagedBinary = join(__dirname, "../bin/wildgate");
  return process.env.WILDGATE_BINARY || (existsSync(packagedBinary) ? packagedBinary : "wildgate");
}

function createSpawnError(cause: Error): WildgateError {
  return new WildgateError(`cannot run ${getBinary()}: ${cause.message}; check PATH or WILDGATE_BINARY`, {
    cause,
  });
}

function createExitError(
  command: string | undefined,
  child: ChildProcessWithoutNullStreams,
  output: string,
): WildgateError {
  const status = child.signalCode ?? `code ${child.exitCode}`;
  return new WildgateError(`wildgate ${command} exited with ${status}: ${output.trim()}`);
}

/** Returns the command's standard output. */
export async function runCommand(commandArguments: string[], input = ""): Promise<string> {
  const child = spawn(getBinary(), commandArguments);
  // The exit code reports a command that ends before it has read its input.
  child.stdin.on("error", () => null).end(input);
  const exit = once(child, "close").catch((error: Error) => Promise.reject(createSpawnError(error)));
  const [output, errorOutput] = await Promise.all([readText(child.stdout), readText(child.stderr), exit]);
  if (child.exitCode !== 0) throw createExitError(commandArguments[0], child, output + errorOutput);
  return output;
}

/** A `wildgate up` that stops when its standard input closes, as it does when this process dies. */
export class Supervisor {
  readonly #child: ChildProcessWithoutNullStreams;
  readonly #exit: Promise<unknown>;
  #errorOutput = "";

  constructor(upArguments: string[]) {
    const child = spawn(getBinary(), ["up", "--json", "--exit-on-stdin-close", ...upArguments]);
    this.#child = child;
    this.#exit = new Promise((resolve) => child.on("exit", resolve).on("error", resolve));
    child.stderr.setEncoding("utf8").on("data", (text: string) => {
      this.#errorOutput = (this.#errorOutput + text).slice(-MAX_ERROR_OUTPUT_LENGTH);
    });
    createInterface(child.stderr).on("line", (line) => {
      if (line.startsWith("warning: "))
        process.emitWarning(line.slice("warning: ".length), "WildgateWarning");
    });
    // A test that does not close its network must still exit.
    child.unref();
    for (const pipe of [child.stdin, child.stdout, child.stderr]) (pipe as Socket).unref();
  }

  /** Returns the descriptor, which `up --json` prints as one line when the network is ready. */
  async waitUntilReady(timeoutMs: number): Promise<NetworkDescriptor & { data_dir: string }> {
    let timer: NodeJS.Timeout;
    const line = await new Promise<string>((resolve, reject) => {
      const message = `the network was not ready within ${timeoutMs} ms`;
      timer = setTimeout(() => reject(new TimeoutError(message)), Math.min(timeoutMs, MAX_TIMER_MS));
      createInterface(this.#child.stdout).on("line", resolve);
      this.#child.on("error", (error) => reject(createSpawnError(error)));
      this.#child.on("close", () => reject(createExitError("up", this.#child, this.#errorOutput)));
    }).finally(() => clearTimeout(timer));
    return parseJson(line) as NetworkDescriptor & { data_dir: string };
  }

  async stop(): Promise<void> {
    const timer = setTimeout(() => this.#child.kill("SIGKILL"), STOP_TIMEOUT_MS);
    this.#child.ref();
    this.#child.stdin.destroy();
    await this.#exit;
    clearTimeout(timer);
  }
}
