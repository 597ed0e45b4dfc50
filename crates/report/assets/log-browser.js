// Pages through heights, records and draws, and searches records by key and kind.

import { createElement, formatNumber, formatView, getElement, updateChildren } from "./common.js";
import { createLink, decodeString, describeDrawStatus, initializeDetails } from "./log-details.js";
import { getIndex, PAGE_SIZE, readEnd, readItems, readLastItems } from "./log-reader.js";

const MAX_CELL_LENGTH = 160;
const HASH_PREFIX_LENGTH = 10;

/** The details of a row have its full text. */
function createTextCell(text) {
  const prefix = text.slice(0, MAX_CELL_LENGTH).replace(/[\ud800-\udbff]$/, "");
  const mark = `… ${formatNumber(text.length - prefix.length)} more characters`;
  const children = prefix === text ? [text] : [prefix, createElement("i", { className: "muted" }, mark)];
  return createElement("span", { className: "text" }, ...children);
}

const COLUMNS = {
  heights: {
    Height: (item) => createLink("height", item.height),
    Hash: (item) => `${item.hash.slice(0, HASH_PREFIX_LENGTH)}…`,
    View: (item) => formatView(item.view),
    Leader: (item) => `${item.leader} (${item.leader_source})`,
    Signers: (item) => item.signer_count,
    Records: (item) => item.record_count,
    "Beacon round shown": ({ beacon }) => createLink("round", beacon.round) || beacon.status,
  },
  records: {
    Position: (item) => createLink("record", item.position),
    Height: (item) => createLink("height", item.height),
    Kind: (item) => createTextCell(decodeString(item.kind)),
    Key: (item) => createTextCell(decodeString(item.key)),
    Data: (item) => createTextCell(item.data ?? ""),
    Draw: (item) => (item.draw ? createLink("draw", item.position, "draw") : ""),
  },
  draws: {
    Position: (item) => createLink("draw", item.position),
    Round: (item) => createLink("round", JSON.stringify(item.round)),
    Status: describeDrawStatus,
    Outcome: (item) => createTextCell(item.outcome ? JSON.stringify(item.outcome) : ""),
  },
};

/**
 * What the log shows. Without `from` it follows the latest items that match `filter`.
 * A new object replaces it on each change, which cancels the reads for the old one.
 */
let selection = createSelection("heights");

function createSelection(name, from = null, filter = null) {
  const controller = new AbortController();
  return { name, from, filter, controller, signal: controller.signal, items: [], nextFrom: from ?? 0 };
}

function isFollowing() {
  return selection.from === null;
}

/** Records never change, so a search continues where it ended. A draw's status does. */
async function readPage(current) {
  const { name, from, filter, items, nextFrom } = current;
  const keptItems = filter ? items : [];
  if (from !== null) {
    const page = await readItems(name, filter ? nextFrom : from, PAGE_SIZE - keptItems.length, current);
    return { items: [...keptItems, ...page.items], nextFrom: page.nextFrom };
  }
  const low = filter ? nextFrom : items.length > 0 ? getIndex(items[0]) : 0;
  const end = Math.max(low, await readEnd(name, current.signal));
  const lastItems = await readLastItems(name, low, end, current);
  return { items: [...keptItems, ...lastItems].slice(-PAGE_SIZE), nextFrom: end };
}

function describeEmptyPage({ name, from, filter }) {
  return `No ${filter ? "matching " : ""}${name}${from ? ` from ${getIndexName()} ${from}` : ""}.`;
}

function getIndexName() {
  return selection.name === "heights" ? "height" : "position";
}

function renderTable(current, items = current.items) {
  current.shownItems = items;
  const columns = Object.entries(COLUMNS[current.name]);
  const createCell = (item, [label, getContent]) =>
    createElement("td", { dataset: { label } }, getContent(item));
  const createRow = (item) => createElement("tr", {}, ...columns.map((column) => createCell(item, column)));
  updateChildren(
    getElement("log-columns"),
    columns.map(([label]) => createElement("th", {}, label)),
  );
  updateChildren(getElement("log-rows"), items.map(createRow));
}

function renderControls(message) {
  const { name, from, items } = selection;
  getElement("log-message").textContent = message;
  getElement("log-from").placeholder = `from ${getIndexName()}`;
  getElement("log-previous").disabled = isFollowing() ? items.length < PAGE_SIZE : from === 0;
  getElement("log-next").disabled = isFollowing() || items.length < PAGE_SIZE;
  getElement("log-latest").disabled = isFollowing() && !selection.filter;
  for (const tab of document.querySelectorAll("[data-resource]"))
    tab.ariaPressed = tab.dataset.resource === name;
}

/** Rows must not move while someone works with them. */
function isPaused() {
  return isFollowing() && getElement("log-rows").matches(":has(:focus-visible), :has(button:hover)");
}

/** The rows that are shown stay, and each draw among them gets its present status. */
async function refreshPausedRows(current) {
  renderControls("Paused while you select a row.");
  const { name, shownItems: items } = current;
  if (name !== "draws" || items.every((draw) => draw.status !== "pending")) return;
  const page = await readItems(name, getIndex(items[0]), items.length, current).catch(() => null);
  if (page?.items.length === items.length && current === selection && current.shownItems === items)
    renderTable(current, page.items);
}

export async function refreshLog() {
  const current = selection;
  if (isPaused()) return refreshPausedRows(current);
  // One read at a time, because a search appends to the previous result.
  current.read ??= readPage(current)
    .then((page) => Object.assign(current, page))
    .finally(() => (current.read = null));
  const message = await current.read.then(
    ({ items }) => (items.length > 0 ? "" : describeEmptyPage(current)),
    (error) => `The log cannot be read: ${error.message}.`,
  );
  if (current !== selection || isPaused()) return;
  renderTable(current);
  renderControls(message);
}

/** Empties the `from` field, so that the start of this page does not restrict the next search. */
function showSelection(...fields) {
  selection.controller.abort();
  selection = createSelection(...fields);
  const { filter } = selection;
  getElement("log-from").value = "";
  for (const name of ["key", "kind"]) getElement(`log-${name}`).value = filter?.[name] ?? "";
  renderTable(selection);
  renderControls(filter ? "Searching…" : "");
  refreshLog();
}

/** Discards all items that were read, and reads the same selection again. */
export function resetLog() {
  getElement("details").close();
  showSelection(selection.name, selection.from, selection.filter);
}

function submitSearch(event) {
  event.preventDefault();
  const terms = ["key", "kind"]
    .map((name) => [name, getElement(`log-${name}`).value])
    .filter(([, text]) => text);
  const from = getElement("log-from").value === "" ? null : getElement("log-from").valueAsNumber;
  if (terms.length === 0) return showSelection(selection.name, from);
  // A height is not a position.
  showSelection("records", selection.name === "heights" ? null : from, Object.fromEntries(terms));
}

async function showPreviousPage() {
  const current = selection;
  const { name, from, filter, items } = current;
  const page = await readEnd(name, current.signal)
    .then((end) => readLastItems(name, 0, Math.min(end, from ?? getIndex(items[0])), current))
    .catch(() => items);
  if (current === selection) showSelection(name, page.length === PAGE_SIZE ? getIndex(page[0]) : 0, filter);
}

export function initializeLogBrowser() {
  initializeDetails();
  for (const tab of document.querySelectorAll("[data-resource]"))
    tab.onclick = () => showSelection(tab.dataset.resource);
  getElement("log-search").onsubmit = submitSearch;
  getElement("log-latest").onclick = () => showSelection(selection.name);
  getElement("log-previous").onclick = showPreviousPage;
  getElement("log-next").onclick = () => showSelection(selection.name, selection.nextFrom, selection.filter);
}
