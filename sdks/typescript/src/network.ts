/** Starts, attaches or connects to a network, and controls its faults. */

import { existsSync } from "node:fs";
import { resolve } from "node:path";

import { Client } from "./client.js";
import { ControlClient } from "./control.js";
import { type NetworkDescriptor, readDescriptor, readRunningDescriptor } from "./descriptor.js";
import { ApiError, UnconfirmedFaultError, WildgateError } from "./errors.js";
import type { Fault, FaultRecord } from "./faults.js";
import type { Finding } from "./findings.js";
import { checkGatewayAddress } from "./gateway-address.js";
import { Endpoint } from "./http.js";
import type { Integer } from "./model.js";
import { runCommand, Supervisor } from "./process.js";
import { Deadline, DEFAULT_TIMEOUT_MS } from "./retry.js";

export interface NetworkOptions {
  /** A scenario file or preset. */
  scenario?: string;
  validators?: number;
  hostile?: number;
  seed?: Integer;
  beaconMode?: "periodic" | "on_demand";
  allowForcedDraws?: boolean;
  /** The limit of the data directory, such as "10GB". The oldest history is removed beyond it. */
  retain?: string;
  /** A file from `saveSnapshot`, with whose records the network starts. */
  fromSnapshot?: string;
  /** The directory of a stopped network, of which a copy is started. */
  fromDir?: string;
  /** Without it, the data is in a temporary directory that is removed when the network ends. */
  dataDir?: string;
  timeoutMs?: number;
}

const OPTION_FLAGS = {
  scenario: "--scenario",
  validators: "--validators",
  hostile: "--hostile",
  seed: "--seed",
  beaconMode: "--beacon-mode",
  allowForcedDraws: "--allow-forced-draws",
  retain: "--retain",
  fromSnapshot: "--from",
  fromDir: "--from",
  dataDir: "--data-dir",
} as const;

function formatArguments(options: NetworkOptions): string[] {
  const upArguments = Object.entries(OPTION_FLAGS).flatMap(([name, flag]) => {
    const value = options[name as keyof typeof OPTION_FLAGS];
    if (value === undefined || value === false) return [];
    return [value === true ? flag : `${flag}=${value}`];
  });
  return options.dataDir === undefined ? ["--temporary", ...upArguments] : upArguments;
}

/** A machine that is cut off does not know that another has adopted the gateway. */
function copyUrls(descriptor: NetworkDescriptor, majorityDescriptor = descriptor): void {
  descriptor.gateway_url = majorityDescriptor.gateway_url;
  descriptor.gateway_urls = majorityDescriptor.gateway_urls;
  descriptor.control_url = majorityDescriptor.control_url;
}

export class Network {
  readonly client: Client;
  readonly #control: ControlClient;
  readonly #descriptor: NetworkDescriptor;
  readonly #dataDir: string | undefined;
  readonly #supervisor: Supervisor | undefined;

  private constructor(descriptor: NetworkDescriptor, dataDir?: string, supervisor?: Supervisor) {
    const token = descriptor.write_token ?? process.env.WILDGATE_WRITE_TOKEN;
    const urls = descriptor.gateway_urls ?? [];
    // If the first gateway's port is mapped, the other addresses are not reachable either.
    const gatewayUrls = urls.includes(descriptor.gateway_url) ? urls : [];
    this.client = new Client(descriptor.gateway_url, {
      token,
      instanceId: descriptor.instance_id,
      gatewayUrls,
    });
    this.#control = new ControlClient(descriptor);
    this.#descriptor = descriptor;
    this.#dataDir = dataDir && resolve(dataDir);
    this.#supervisor = supervisor;
  }

  /** Starts a network that ends with `close` or with this process, whichever comes first. */
  static async start(options: NetworkOptions = {}): Promise<Network> {
    const supervisor = new Supervisor(formatArguments(options));
    try {
      const descriptor = await supervisor.waitUntilReady(options.timeoutMs ?? DEFAULT_TIMEOUT_MS);
      return new Network(descriptor, options.dataDir ?? descriptor.data_dir, supervisor);
    } catch (error) {
      await supervisor.stop();
      throw error;
    }
  }

  /** Attaches to the network in `dataDir`, `WILDGATE_DATA_DIR` or `.wildgate`, and never stops it. */
  static attach(dataDir = process.env.WILDGATE_DATA_DIR || ".wildgate"): Network {
    const descriptor = readRunningDescriptor(resolve(dataDir));
    const control = new ControlClient(descriptor);
    // A supervisor that was killed, or that runs on another machine, has not updated the file.
    if (descriptor.machines.length > 1) copyUrls(descriptor, control.fetchMajorityDescriptorSync());
    else if (existsSync(resolve(dataDir, "settings.json"))) control.fetchDescriptorSync();
    return new Network(descriptor, resolve(dataDir));
  }

  /**
   * Connects to a network with no shared directory, waiting for it to start, and never stops it.
   * `gatewayUrl` is the gateway's address if its port is published under another number.
   */
  static async connect(
    controlUrl = process.env.WILDGATE_CONTROL_URL,
    token = process.env.WILDGATE_CONTROL_TOKEN,
    {
      timeoutMs = DEFAULT_TIMEOUT_MS,
      // Inside `wildgate run`, the variable names the gateway of that run.
      gatewayUrl = process.env.WILDGATE_DATA_DIR ? undefined : process.env.WILDGATE_URL,
    } = {},
  ): Promise<Network> {
    if (!controlUrl || !token)
      throw new WildgateError(
        "pass controlUrl and token, or set WILDGATE_CONTROL_URL and WILDGATE_CONTROL_TOKEN",
      );
    const control = new Endpoint(controlUrl, token);
    const descriptor = await control
      .getJson<NetworkDescriptor>("/v1/descriptor", new Deadline(timeoutMs))
      .finally(() => control.close());
    copyUrls(descriptor, await new ControlClient(descriptor).selectMajority());
    if (gatewayUrl) descriptor.gateway_url = gatewayUrl.replace(/\/+$/, "");
    await checkGatewayAddress(descriptor);
    return new Network(descriptor);
  }

  /** The network of the enclosing `wildgate run` or of `WILDGATE_CONTROL_URL`, or else a new one. */
  static async attachOrStart(options: NetworkOptions = {}): Promise<Network> {
    if (process.env.WILDGATE_URL && process.env.WILDGATE_DATA_DIR) return Network.attach();
    return process.env.WILDGATE_CONTROL_URL ? Network.connect() : Network.start(options);
  }

  /** Stops a network that `start` created, and leaves any other running. It may be passed as a callback. */
  readonly close = async (): Promise<void> => {
    this.client.close();
    await this.#supervisor?.stop();
  };

  get dataDir(): string {
    if (this.#dataDir === undefined)
      throw new WildgateError(`the network at ${this.#control.url} has no data directory on this machine`);
    return this.#dataDir;
  }

  /** After `connect`, it is the descriptor at that time. */
  readDescriptor(): NetworkDescriptor {
    return this.#dataDir === undefined ? this.#descriptor : readDescriptor(this.#dataDir);
  }

  async #changeFaults(method: "POST" | "DELETE", path: string, fault?: Fault): Promise<number | undefined> {
    const change = await this.#control.changeFaults<{ id?: number; unreachable_machines?: string[] }>(
      method,
      path,
      fault,
    );
    if (change.unreachable_machines?.length)
      throw new UnconfirmedFaultError(change.id, change.unreachable_machines);
    return change.id;
  }

  /** Returns the fault's id once it is in force. Throws `UnconfirmedFaultError` if a machine may lack it. */
  async startFault(fault: Fault): Promise<number> {
    return Number(await this.#changeFaults("POST", "/v1/faults", fault));
  }

  /** Does nothing if the fault has already ended. */
  async endFault(faultId: number): Promise<void> {
    try {
      await this.#changeFaults("DELETE", `/v1/faults/${faultId}`);
    } catch (error) {
      if (!(error instanceof ApiError && error.status === 404)) throw error;
    }
  }

  /** Ends all faults and cancels the scheduled ones. */
  async healFaults(): Promise<void> {
    await this.#changeFaults("DELETE", "/v1/faults");
  }

  /** Keeps `fault` in force while `callback` runs. */
  async runWithFault<T>(fault: Fault, callback: () => T | Promise<T>): Promise<T> {
    const faultId = await this.startFault(fault).catch(async (error: unknown) => {
      if (error instanceof UnconfirmedFaultError)
        await this.endFault(Number(error.faultId)).catch((endError: unknown) => {
          if (!(endError instanceof UnconfirmedFaultError)) throw endError;
        });
      throw error;
    });
    try {
      return await callback();
    } finally {
      await this.endFault(faultId);
    }
  }

  /** The faults in force, and those that ended at or after `sinceUnixMs`. */
  async listFaults(sinceUnixMs = Infinity): Promise<FaultRecord[]> {
    const path = sinceUnixMs === Infinity ? "/v1/faults" : "/v1/timeline";
    const { faults } = await this.#control.requestJson<{ faults: FaultRecord[] }>("GET", path);
    return faults.filter((record) => (record.end_unix_ms ?? Infinity) >= sinceUnixMs);
  }

  /**
   * The app's proven defects so far: all, or those on a record `key`, where a trailing `*` matches a prefix.
   * Throws instead of returning none if a request could not be checked.
   */
  async listFindings({ key }: { key?: string } = {}): Promise<Finding[]> {
    return await this.#listFindings("findings", key);
  }

  /** Like `listFindings`, for the findings that depend on their `open_fact`. */
  async listSuspectedFindings({ key }: { key?: string } = {}): Promise<Finding[]> {
    return await this.#listFindings("suspected_findings", key);
  }

  async #listFindings(field: "findings" | "suspected_findings", key?: string): Promise<Finding[]> {
    const query = key === undefined ? "" : `?${new URLSearchParams({ key }).toString()}`;
    const list = await this.#control.requestJson<{
      findings: Finding[];
      suspected_findings: Finding[];
      unchecked_request_count: number;
      unattributed_request_count?: number;
    }>("GET", `/v1/findings${query}`);
    const uncheckedCount =
      list.unchecked_request_count - (key === undefined ? 0 : (list.unattributed_request_count ?? 0));
    if (list[field].length === 0 && uncheckedCount > 0)
      throw new WildgateError(`the findings are inconclusive: unchecked_request_count is ${uncheckedCount}`);
    return list[field];
  }

  /**
   * Names a test that has ended beside the requests and findings on its `keys`, where `*` ends a prefix. For a failed
   * test, returns the seed and its faults and findings. `TestTracker` calls this.
   */
  async reportTest(
    name: string,
    keys: string[],
    durationMs: number,
    { isFailed = false } = {},
  ): Promise<string | null> {
    const body = { name, keys, duration_ms: Math.round(durationMs), is_failed: isFailed };
    return (await this.#control.requestJson<{ diagnostics: string | null }>("POST", "/v1/tests", body))
      .diagnostics;
  }

  /** Releases the next round of a network with `beaconMode: "on_demand"`, and returns it. */
  async advanceRound(): Promise<number> {
    return (await this.#control.requestJson<{ round: number }>("POST", "/v1/rounds")).round;
  }

  /** Gives `outcome` to the next draw on `key`, if its parameters permit it. Needs `allowForcedDraws`. */
  async forceDraw(key: string, outcome: readonly Integer[]): Promise<void> {
    await this.#control.requestJson("POST", "/v1/forced-draws", { key, outcome });
  }

  async exportLog(path: string): Promise<void> {
    await runCommand(["export", resolve(path), "--data-dir", this.dataDir]);
  }

  /** Writes one file with every record that is confirmed by now, for `start({ fromSnapshot: path })`. */
  async saveSnapshot(path: string): Promise<void> {
    await runCommand(["snapshot", resolve(path), "--data-dir", this.dataDir]);
  }

  /** Throws `WildgateError`, with the findings, unless the network has kept every promise. */
  async auditLog(): Promise<void> {
    await runCommand(["audit", "--data-dir", this.dataDir]);
  }
}
