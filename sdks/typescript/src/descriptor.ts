/** `network.json`: how clients find a running network. */

import { existsSync, readFileSync, statSync } from "node:fs";
import { join } from "node:path";

import { WildgateError } from "./errors.js";
import type { Behavior } from "./faults.js";
import { parseJson } from "./json.js";
import type { Integer } from "./model.js";

interface NodeDescriptor {
  index: number;
  url: string;
  pid: number | null;
}

export interface NetworkDescriptor {
  network_id: string;
  instance_id?: string;
  directory_inode?: string | null;
  directory_device?: string | null;
  seed: Integer;
  beacon_lag: number;
  supervisor_pid: number;
  control_url: string;
  control_token: string;
  dashboard_url: string;
  gateway_url: string;
  /** The gateways that verify what they serve, for a failover. */
  gateway_urls?: string[];
  write_token?: string | null;
  gateways: NodeDescriptor[];
  validators: (NodeDescriptor & { behaviors: Behavior[] })[];
  operators: NodeDescriptor[];
  machines: { host: string; control_url: string }[];
}

export function readDescriptor(dataDir: string): NetworkDescriptor {
  const path = join(dataDir, "network.json");
  if (!existsSync(path))
    throw new WildgateError(`${path} does not exist; start a network with \`wildgate up\``);
  return parseJson(readFileSync(path, "utf8")) as NetworkDescriptor;
}

/** Refuses a directory whose URLs may be those of another network. */
export function readRunningDescriptor(dataDir: string): NetworkDescriptor {
  const descriptor = readDescriptor(dataDir);
  // The directory that `wildgate init` writes for clients has no settings and no supervisor.
  if (!existsSync(join(dataDir, "settings.json"))) return descriptor;
  if (!descriptor.supervisor_pid && descriptor.machines.length === 1)
    throw new WildgateError(`the network in ${dataDir} is stopped; start it with \`wildgate up\``);
  const { ino, dev } = statSync(dataDir, { bigint: true });
  const [inode, device] = [String(ino), String(dev)];
  if ((descriptor.directory_inode ?? inode) !== inode || (descriptor.directory_device ?? device) !== device)
    throw new WildgateError(
      `${dataDir} is a copy of a running network's directory; restore it with \`wildgate up --from\``,
    );
  return descriptor;
}
