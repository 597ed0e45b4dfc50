// Refreshes the page once a second, and says so when the network does not answer.

import {
  createElement,
  formatNumber,
  formatView,
  getElement,
  requestJson,
  updateChildren,
} from "./common.js";
import { initializeFaultControls, renderFaults } from "./faults.js";
import { refreshFindings } from "./findings.js";
import { initializeLogBrowser, refreshLog, resetLog } from "./log-browser.js";
import { refreshDetails } from "./log-details.js";
import { initializeValidatorGrid, renderNodes } from "./nodes.js";

const REFRESH_INTERVAL_MS = 1000;
const STATE_TIMEOUT_MS = 5000;

let lastAnswerTime = null;
let requestCount = 0;
let lastReadyUnixMs = null;

function renderFigures(snapshot) {
  const { recent, validators, voter_count: voterCount, quorum, failed_write_text: failedText } = snapshot;
  const hostileCount = validators.filter((validator) => validator.behaviors.length > 0).length;
  const figures = [
    ["Height", formatNumber(snapshot.committed_height)],
    [`View ${formatView(snapshot.view)}`, `leader ${formatNumber(snapshot.leader)}`],
    [`Voters (need ${quorum})`, `${voterCount} of ${validators.length}`, voterCount < quorum],
    ["Hostile", `${hostileCount} of ${validators.length}`],
    ["Records/s", formatNumber(recent.records_per_second)],
    ["Latency p50", formatNumber(recent.latency_p50_ms, " ms")],
    ["Latency p99", formatNumber(recent.latency_p99_ms, " ms")],
    ["Failed writes", failedText, failedText !== "0"],
    ["Beacon", recent.beacon?.replace("_", " ") ?? "–", recent.beacon === "missing"],
    ["Disk full in", snapshot.disk?.remaining_time ?? "–", snapshot.disk?.is_low],
  ];
  const createFigure = ([name, value, isBad]) =>
    createElement(
      "div",
      { className: "panel" },
      createElement("dt", {}, name),
      createElement("dd", { className: isBad ? "bad" : "" }, value),
    );
  updateChildren(getElement("figures"), figures.map(createFigure));
}

async function renderSnapshot(snapshot) {
  const { network_id: networkId, seed, elapsed_ms: elapsedMs } = snapshot;
  getElement("network").textContent =
    `network ${networkId.slice(0, 12)} · seed ${seed} · up ${formatNumber(elapsedMs / 1000, " s")}`;
  // Another launch on this address may have another log.
  if (lastReadyUnixMs !== null && lastReadyUnixMs !== snapshot.ready_unix_ms) resetLog();
  lastReadyUnixMs = snapshot.ready_unix_ms;
  renderFigures(snapshot);
  renderNodes(snapshot);
  // The server's template escapes all text in the chart.
  const chart = new DOMParser().parseFromString(snapshot.chart_html, "text/html").body;
  updateChildren(getElement("chart"), [...chart.childNodes]);
  await renderFaults(snapshot);
}

function renderHealth({ severity, text }, isStale) {
  Object.assign(getElement("health"), { className: `badge ${severity}`, textContent: text });
  document.title = severity === "passed" ? "Wildgate" : `Wildgate: ${text}`;
  document.body.classList.toggle("stale", isStale);
  getElement("fault-controls").disabled = isStale;
}

function explainError({ status, message }) {
  if (status === 401) return "not authorized: open the dashboard URL that `wildgate status` prints";
  if (status === 503) return "the network is starting";
  if (status !== undefined) return message;
  const age = lastAnswerTime && ` for ${formatNumber((Date.now() - lastAnswerTime) / 1000, " s")}`;
  return `the network has stopped: no answer${age ?? ""}. This page reconnects after \`wildgate up\``;
}

async function refreshState() {
  const requestIndex = ++requestCount;
  try {
    const snapshot = await requestJson("/dashboard/state", { timeoutMs: STATE_TIMEOUT_MS });
    // An overtaken answer would bring back a fault that has just been healed.
    if (requestIndex !== requestCount) return;
    lastAnswerTime = Date.now();
    await renderSnapshot(snapshot);
    renderHealth(snapshot.health, false);
  } catch (error) {
    if (!("status" in error)) throw error;
    renderHealth({ severity: "failed", text: explainError(error) }, true);
  }
}

async function repeatRefresh(refreshContent) {
  try {
    if (!document.hidden) await refreshContent();
  } finally {
    setTimeout(repeatRefresh, REFRESH_INTERVAL_MS, refreshContent);
  }
}

initializeValidatorGrid();
initializeFaultControls(refreshState);
initializeLogBrowser();
repeatRefresh(refreshState);
repeatRefresh(refreshFindings);
repeatRefresh(refreshLog);
repeatRefresh(refreshDetails);
