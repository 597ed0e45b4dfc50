// Reads heights, records and draws. A record's fields are its stored JSON texts, so nothing is re-serialized.

import { requestJson } from "./common.js";

export const PAGE_SIZE = 10;

export function readResource(name, parameters = {}) {
  return requestJson(`/dashboard/gateway/${name}?${new URLSearchParams(parameters)}`);
}

export function getIndex(item) {
  return Number(item.position ?? item.height);
}

/**
 * Reads `count` items, or all up to the end of the log; the gateway's pages can be shorter.
 * `nextFrom` is where a later read continues. The search ends early once `isCancelled` returns true.
 */
export async function readItems(name, from, count, filter = {}, isCancelled = () => false) {
  const items = [];
  while (items.length < count && !isCancelled()) {
    const page = await readResource(name, { ...filter, from, limit: count - items.length });
    const nextFrom = page.next_position ?? (page[name].length > 0 ? getIndex(page[name].at(-1)) + 1 : from);
    items.push(...page[name]);
    if (nextFrom <= from) break;
    from = nextFrom;
  }
  return { items, nextFrom: from };
}

export async function readItem(name, index) {
  const [item] = (await readItems(name, index, 1)).items;
  if (!item || getIndex(item) !== index) throw new Error(`the log has no such item at ${index}`);
  return item;
}

/** The index after the last item that can exist. */
export async function readEnd(name) {
  const status = await readResource("status");
  return name === "heights" ? status.committed_height + 1 : status.record_count;
}

/**
 * The last page of draws before `end`. The gateway pages only forwards and draws are sparse, so this
 * bisects the positions. The page must not start before `low`.
 */
async function readLastDraws(end, low) {
  const limit = 2 * PAGE_SIZE;
  let [from, high] = [low, end];
  for (;;) {
    const draws = (await readItems("draws", from, limit)).items.filter((draw) => draw.position < end);
    if (draws.length === limit) low = draws[PAGE_SIZE].position;
    else if (draws.length >= PAGE_SIZE || from === low) return draws.slice(-PAGE_SIZE);
    else high = from;
    from = Math.floor((low + high) / 2);
  }
}

/** `low` is the start of an earlier result for the same or a lower `end`, which saves the search. */
export async function readLastItems(name, end, low = 0) {
  if (name === "draws") return readLastDraws(end, low);
  return (await readItems(name, Math.max(0, end - PAGE_SIZE), Math.min(end, PAGE_SIZE))).items;
}
