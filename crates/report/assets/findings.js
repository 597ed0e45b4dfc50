// The findings so far, in one collapsible group for each name and level.

import { createElement, formatCount, getElement, requestJson, updateChildren } from "./common.js";

const COLUMN_NAMES = ["Time", "Test", "Key", "Detail", "Provoked by"];

function createRow(finding) {
  const cells = [
    [finding.time_unix_ms == null ? "–" : new Date(finding.time_unix_ms).toLocaleTimeString()],
    [finding.test ?? "–"],
    [finding.key ?? "–"],
    [
      finding.detail,
      finding.open_fact == null ? "" : ` The trace does not show ${finding.open_fact}.`,
      ...finding.records.map((record) => createElement("pre", {}, record)),
    ],
    [finding.fault ?? "no fault"],
  ];
  const createCell = (children, index) =>
    createElement("td", { dataset: { label: COLUMN_NAMES[index] } }, ...children);
  return createElement("tr", {}, ...cells.map(createCell));
}

function createGroup(name, count, findings, isSuspected, openIds) {
  const [id, noun] = isSuspected ? [`suspected ${name}`, "suspected finding"] : [name, "finding"];
  const badge = createElement("span", { className: isSuspected ? "badge" : "badge warning" }, name);
  const omission = count > findings.length ? `, of which the first ${findings.length} are listed` : "";
  const columns = COLUMN_NAMES.map((columnName) => createElement("th", {}, columnName));
  return createElement(
    "details",
    { open: openIds.includes(id), dataset: { name: id } },
    createElement("summary", {}, badge, ` ${formatCount(count, noun)}${omission}`),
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
  const openIds = [...container.querySelectorAll("details[open]")].map((group) => group.dataset.name);
  const createGroups = (counts, findings, isSuspected) =>
    Object.entries(counts).map(([name, count]) => {
      const ownFindings = findings.filter((finding) => finding.name === name);
      return createGroup(name, count, ownFindings, isSuspected, openIds);
    });
  const groups = [
    ...createGroups(list.finding_counts, list.findings, false),
    ...createGroups(list.suspected_counts, list.suspected_findings, true),
  ];
  updateChildren(container, groups);
  const uncheckedCount = list.unchecked_request_count;
  getElement("unchecked-requests").textContent =
    uncheckedCount > 0 ? `At least ${formatCount(uncheckedCount, "request")} could not be checked.` : "";
  getElement("findings").hidden = groups.length === 0 && uncheckedCount === 0;
}
