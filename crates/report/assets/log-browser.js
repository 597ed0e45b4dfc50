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
 * What the log shows. Without `from` and `filter` it follows the latest items.
 * A new object replaces it on each change, which cancels the reads for the old one.
 */
let selection = createSelection("heights");

function createSelection(name, from = null, filter = null, earlierStarts = []) {
  return { name, from, filter, earlierStarts, items: [], nextFrom: from ?? 0 };
}

function isFollowing() {
  return selection.from === null && !selection.filter;
}

async function readPage(current) {
  const { name, from, filter, items } = current;
  if (filter) {
    // Records never change, so a search continues where it ended.
    const isCancelled = () => current !== selection;
    const page = await readItems(name, current.nextFrom, PAGE_SIZE - items.length, filter, isCancelled);
    return { items: [...items, ...page.items], nextFrom: page.nextFrom };
  }
  if (from !== null) return readItems(name, from, PAGE_SIZE);
  const end = await readEnd(name);
  return { items: await readLastItems(name, end, items.length > 0 ? getIndex(items[0]) : 0), nextFrom: end };
}

function renderTable({ name, items }) {
  const columns = Object.entries(COLUMNS[name]);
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
  const { name, from, filter, earlierStarts, items } = selection;
  getElement("log-message").textContent = message;
  getElement("log-from").placeholder = `from ${name === "heights" ? "height" : "position"}`;
  getElement("log-previous").disabled = filter ? earlierStarts.length === 0 : (from ?? items.length) === 0;
  getElement("log-next").disabled = isFollowing() || items.length < PAGE_SIZE;
  getElement("log-latest").disabled = isFollowing();
  for (const tab of document.querySelectorAll("[data-resource]"))
    tab.ariaPressed = tab.dataset.resource === name;
}

/** Rows must not move while someone works with them. */
function isPaused() {
  return isFollowing() && getElement("log-rows").matches(":has(:focus-visible), :has(button:hover)");
}

export async function refreshLog() {
  const current = selection;
  if (isPaused()) return renderControls("Paused while you select a row.");
  // One read at a time, because a search appends to the previous result.
  current.read ??= readPage(current)
    .then((page) => Object.assign(current, page))
    .finally(() => (current.read = null));
  const message = await current.read.then(
    ({ name, items, filter }) => (items.length > 0 ? "" : `No ${filter ? "matching " : ""}${name} here.`),
    (error) => `The log cannot be read: ${error.message}.`,
  );
  if (current !== selection || isPaused()) return;
  renderTable(current);
  renderControls(message);
}

function showSelection(...fields) {
  selection = createSelection(...fields);
  const { from, filter } = selection;
  getElement("log-from").value = from ?? "";
  for (const name of ["key", "kind"]) getElement(`log-${name}`).value = filter?.[name] ?? "";
  renderTable(selection);
  renderControls(filter ? "Searching…" : "");
  refreshLog();
}

function submitSearch(event) {
  event.preventDefault();
  const terms = ["key", "kind"]
    .map((name) => [name, getElement(`log-${name}`).value])
    .filter(([, text]) => text);
  const from = getElement("log-from").value === "" ? null : getElement("log-from").valueAsNumber;
  if (terms.length > 0) showSelection("records", from, Object.fromEntries(terms));
  else showSelection(selection.name, from);
}

async function showPreviousPage() {
  const { name, from, filter, earlierStarts, items } = selection;
  if (earlierStarts.length > 0)
    return showSelection(name, earlierStarts.at(-1), filter, earlierStarts.slice(0, -1));
  const [first] = await readLastItems(name, from ?? getIndex(items[0])).catch(() => items);
  showSelection(name, first ? getIndex(first) : 0);
}

export function initializeLogBrowser() {
  initializeDetails();
  for (const tab of document.querySelectorAll("[data-resource]"))
    tab.onclick = () => showSelection(tab.dataset.resource);
  getElement("log-search").onsubmit = submitSearch;
  getElement("log-latest").onclick = () => showSelection(selection.name);
  getElement("log-previous").onclick = showPreviousPage;
  getElement("log-next").onclick = () => {
    const { name, from, nextFrom, filter, earlierStarts } = selection;
    showSelection(name, nextFrom, filter, [...earlierStarts, from ?? 0]);
  };
}
