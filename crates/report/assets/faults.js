// Injects and heals faults, and lists the started and the scheduled ones.

import {
  createElement,
  formatCount,
  formatNumber,
  getElement,
  requestJson,
  updateChildren,
} from "./common.js";
import { loadFaultForm, readFault } from "./fault-form.js";

/** Longer than the interval of a double click. */
const MIN_BUSY_TIME_MS = 600;

let latestSnapshot = null;
/** The faults that have a Heal button, top to bottom. */
let listedFaults = [];

/** What "Heal all" ends besides the faults that a user thinks of as temporary. */
function listLastingEffects({ validators, upcoming_faults: upcomingFaults }) {
  const hostileCount = validators.filter((validator) => validator.behaviors.length > 0).length;
  return [
    hostileCount > 0 && `makes ${formatCount(hostileCount, "hostile validator")} honest`,
    upcomingFaults.length > 0 && `cancels ${formatCount(upcomingFaults.length, "scheduled fault")}`,
  ].filter(Boolean);
}

export function initializeFaultControls(refreshPage) {
  const controls = getElement("fault-controls");
  const showError = (message) =>
    Object.assign(getElement("fault-error"), { textContent: message, hidden: !message });
  // One action at a time: a second click would repeat a fault, or reach the row that has moved up.
  const sendRequest = async (path, options) => {
    if (controls.ariaBusy === "true") return;
    controls.ariaBusy = "true";
    showError("");
    const request = requestJson(path, options).catch((error) => showError(error.message));
    const delay = new Promise((resolve) => setTimeout(resolve, MIN_BUSY_TIME_MS));
    await Promise.allSettled([request.then(refreshPage), delay]);
    controls.ariaBusy = "false";
  };
  getElement("heal-all").onclick = () => {
    const effects = listLastingEffects(latestSnapshot).join(" and ");
    if (!effects || confirm(`Healing all faults also ${effects}. Continue?`))
      sendRequest("/v1/faults", { method: "DELETE" });
  };
  getElement("fault-list").onclick = ({ target }) => {
    if (target.matches("button")) sendRequest(`/v1/faults/${target.value}`, { method: "DELETE" });
  };
  getElement("fault-form").onsubmit = (event) => {
    event.preventDefault();
    sendRequest("/v1/faults", { method: "POST", body: readFault() });
  };
}

function formatWait(timeMs) {
  return formatNumber(Math.ceil(timeMs / 1000), " s");
}

function createFaultRow(description, timeText, control) {
  return createElement(
    "tr",
    {},
    createElement("td", {}, description),
    createElement("td", { className: "muted word" }, timeText),
    createElement("td", {}, control),
  );
}

function describeEnd({ remaining_ms: remainingMs, has_duration: hasDuration, has_ended: hasEnded }) {
  if (hasEnded) return "ended";
  if (remainingMs !== null) return `${formatWait(remainingMs)} left`;
  return hasDuration ? "timed by the app" : "until healed";
}

function describeRequest({ time_unix_ms: timeUnixMs, kind, key, idempotency_key, position, test }) {
  const fields = Object.entries({ kind, key, idempotency_key, position, test }).filter(
    ([, value]) => value != null,
  );
  const text = fields.map(([name, value]) => `${name} ${JSON.stringify(value)}`).join(", ");
  return `${new Date(timeUnixMs).toLocaleTimeString()} ${text || "a read without a filter"}`;
}

/** The description of a fault that has selected requests opens their list. */
function createDescription({ id, description, request_count: requestCount, selected_requests: requests }) {
  const text =
    requestCount === null ? description : `${description}: ${formatCount(requestCount, "request")}`;
  if (requests.length === 0) return text;
  const elementId = `fault-requests-${id}`;
  return createElement(
    "details",
    { id: elementId, open: Boolean(document.getElementById(elementId)?.open) },
    createElement("summary", {}, text),
    createElement("ol", {}, ...requests.map((request) => createElement("li", {}, describeRequest(request)))),
    requestCount > requests.length ? `Only the first ${requests.length} are listed.` : "",
  );
}

function createStartedRow(fault) {
  const { id, description } = fault;
  return createFaultRow(
    createDescription(fault),
    describeEnd(fault),
    createElement("button", { value: id, title: description, disabled: Boolean(fault.has_ended) }, "Heal"),
  );
}

function createScheduledRow({ description, wait_ms: waitMs }) {
  const badge = createElement("span", { className: "badge muted" }, "scheduled");
  return createFaultRow(description, `in ${formatWait(waitMs)}`, badge);
}

/**
 * The newest fault is first. Under the pointer every row keeps its index, even if its fault has ended, so that a
 * click cannot reach another fault. While a request is in progress, clicks are ignored and rows may move.
 */
function orderFaults(startedFaults) {
  if (!getElement("fault-list").matches(":hover:not([aria-busy=true] *)")) return startedFaults.toReversed();
  const faults = new Map(listedFaults.map((fault) => [fault.id, { ...fault, has_ended: true }]));
  for (const fault of startedFaults) faults.set(fault.id, fault);
  return [...faults.values()];
}

export async function renderFaults(snapshot) {
  latestSnapshot = snapshot;
  listedFaults = orderFaults(snapshot.faults);
  const rows = [...listedFaults.map(createStartedRow), ...snapshot.upcoming_faults.map(createScheduledRow)];
  updateChildren(getElement("fault-list"), rows);
  await loadFaultForm(snapshot.behaviors);
}
