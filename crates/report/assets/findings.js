// The findings so far, in one collapsible group for each name.

import { createElement, formatCount, getElement, requestJson, updateChildren } from "./common.js";

const COLUMN_NAMES = ["Time", "Test", "Key", "Detail", "Provoked by"];

function createRow(finding) {
  const cells = [
    [finding.time_unix_ms == null ? "–" : new Date(finding.time_unix_ms).toLocaleTimeString()],
    [finding.test ?? "–"],
    [finding.key ?? "–"],
    [finding.detail, ...finding.records.map((record) => createElement("pre", {}, record))],
    [finding.fault ?? "no fault"],
  ];
  const createCell = (children, index) =>
    createElement("td", { dataset: { label: COLUMN_NAMES[index] } }, ...children);
  return createElement("tr", {}, ...cells.map(createCell));
}

function createGroup(name, count, findings, isOpen) {
  const badge = createElement("span", { className: "badge warning" }, name);
  const omission = count > findings.length ? `, of which the first ${findings.length} are listed` : "";
  const columns = COLUMN_NAMES.map((columnName) => createElement("th", {}, columnName));
  return createElement(
    "details",
    { open: isOpen, dataset: { name } },
    createElement("summary", {}, badge, ` ${formatCount(count, "finding")}${omission}`),
    createElement(
      "table",
      { className: "stacking" },
      createElement("thead", {}, createElement("tr", {}, ...columns)),
      createElement("tbody", {}, ...findings.map(createRow)),
    ),
  );
}

export async function refreshFindings() {
  // The page's header already says when the network does not answer.
  const list = await requestJson("/dashboard/findings").catch(() => null);
  if (!list) return;
  const container = getElement("finding-groups");
  const openNames = [...container.querySelectorAll("details[open]")].map((group) => group.dataset.name);
  const groups = Object.entries(list.finding_counts).map(([name, count]) => {
    const findings = list.findings.filter((finding) => finding.name === name);
    return createGroup(name, count, findings, openNames.includes(name));
  });
  updateChildren(container, groups);
  const uncheckedCount = list.unchecked_request_count;
  getElement("unchecked-requests").textContent =
    uncheckedCount > 0 ? `At least ${formatCount(uncheckedCount, "request")} could not be checked.` : "";
  getElement("findings").hidden = groups.length === 0 && uncheckedCount === 0;
}
