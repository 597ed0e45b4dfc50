// Requests to the control API, and element construction that never parses text as HTML.

const REQUEST_TIMEOUT_MS = 30_000;

/** Keeps the text of a number that a double would round. Older browsers show the rounded value. */
function keepLargeInteger(_key, value, context) {
  return context?.source && Math.abs(value) > Number.MAX_SAFE_INTEGER && typeof value === "number"
    ? JSON.rawJSON(context.source)
    : value;
}

/** `status` is undefined if no response arrived. `problem` is the response's body. */
export class RequestError extends Error {
  constructor(message, status, problem) {
    super(message);
    this.status = status;
    this.problem = problem;
  }
}

export async function requestJson(
  path,
  { method = "GET", body, signal, timeoutMs = REQUEST_TIMEOUT_MS } = {},
) {
  // The fragment is never sent to a server, so the token stays out of logs and referrers.
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) throw new RequestError("no token in the address", 401);
  const [response, text] = await fetch(path, {
    method,
    headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
    body: JSON.stringify(body),
    signal: AbortSignal.any([AbortSignal.timeout(timeoutMs), signal].filter(Boolean)),
  })
    .then(async (response) => [response, await response.text()])
    .catch(() => Promise.reject(new RequestError("the network does not answer")));
  const result = response.headers.get("content-type")?.includes("json")
    ? JSON.parse(text, keepLargeInteger)
    : null;
  if (!response.ok)
    throw new RequestError(result?.detail ?? `HTTP ${response.status}`, response.status, result);
  return result;
}

export function getElement(id) {
  return document.getElementById(id);
}

/** String children become text nodes. */
export function createElement(tagName, { dataset, ...properties }, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  Object.assign(element.dataset, dataset);
  element.append(...children);
  return element;
}

/**
 * Replaces only the nodes that differ, so that a refresh interrupts no click, focus or selection.
 * A node that stays keeps its listeners, so a container must handle the events of its children.
 */
export function updateChildren(parent, children) {
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.isEqualNode(child)) continue;
    else if (child.hasChildNodes() && current.cloneNode().isEqualNode(child.cloneNode()))
      updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  }
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export function formatNumber(value, unit = "") {
  return value == null ? "–" : `${Math.round(value).toLocaleString("en-US")}${unit}`;
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatView({ epoch, attempt }) {
  return `${epoch}.${attempt}`;
}
