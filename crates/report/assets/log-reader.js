// Reads heights, records and draws. A record's fields are its stored JSON texts, so nothing is re-serialized.

import { requestJson } from "./common.js";

export const PAGE_SIZE = 10;

/** `signal` frees the connection. A browser has only six, and a gateway may take 20 s to fail. */
export function readResource(name, signal, parameters = {}) {
  return requestJson(`/dashboard/gateway/${name}?${new URLSearchParams(parameters)}`, { signal });
}

export function getIndex(item) {
  return Number(item.position ?? item.height);
}

/** An empty page that continues at the start of the log, if `error` says that `retain` has removed an item. */
function skipRemovedItems(name, error) {
  const firstIndex = error.problem?.[name === "heights" ? "first_height" : "first_position"];
  if (firstIndex == null) throw error;
  return { [name]: [], next_position: firstIndex };
}

/**
 * Reads `count` retained items, or all before `end` or the end of the log; the gateway's pages can be shorter.
 * `nextFrom` is where a later read continues. It throws once `signal` is aborted.
 */
export async function readItems(name, from, count, { filter, signal, end = Infinity } = {}) {
  const items = [];
  while (items.length < count && from < end) {
    const page = await readResource(name, signal, { ...filter, from, limit: count - items.length }).catch(
      (error) => skipRemovedItems(name, error),
    );
    const nextFrom = page.next_position ?? (page[name].length > 0 ? getIndex(page[name].at(-1)) + 1 : from);
    items.push(...page[name].filter((item) => getIndex(item) < end));
    if (nextFrom <= from) break;
    from = nextFrom;
  }
  return { items, nextFrom: from };
}

export async function readItem(name, index, signal) {
  const [item] = (await readResource(name, signal, { from: index, limit: 1 }))[name];
  if (!item || getIndex(item) !== index) throw new Error(`the log has no such item at ${index}`);
  return item;
}

/** The index after the last item that can exist. */
export async function readEnd(name, signal) {
  const status = await readResource("status", signal);
  return name === "heights" ? status.committed_height + 1 : status.record_count;
}

/**
 * The last page of items from `low` to `end`. The gateway pages only forwards, so for draws and search results,
 * which are sparse, this bisects the positions.
 */
export async function readLastItems(name, low, end, { filter, signal }) {
  if (name !== "draws" && !filter)
    return (await readItems(name, Math.max(low, end - PAGE_SIZE), PAGE_SIZE, { signal, end })).items;
  const limit = 2 * PAGE_SIZE;
  const lastItems = [];
  for (let from = low; ; from = Math.floor((low + end) / 2)) {
    const { items } = await readItems(name, from, limit, { filter, signal, end });
    if (items.length === limit) {
      low = getIndex(items[PAGE_SIZE]);
      continue;
    }
    lastItems.unshift(...items);
    if (lastItems.length >= PAGE_SIZE || from === low) return lastItems.slice(-PAGE_SIZE);
    end = from;
  }
}
