// A dialog with everything about one height, record, draw or beacon round, and the links between them.

import { createElement, formatView, getElement, updateChildren } from "./common.js";
import { readItem, readResource } from "./log-reader.js";

const ERROR_LABEL = "Not available";

/** What the dialog shows. A new object replaces it on each change, which cancels the read for the old one. */
let selection = null;

/** A button that opens the details of `type` at `index`; an empty text if `index` is absent. */
export function createLink(type, index, text = `${index}`) {
  if (index == null) return "";
  const properties = { className: "link", ariaLabel: `Show ${type} ${index}`, dataset: { type, index } };
  return createElement("button", properties, text);
}

/** A string field of a record, as its text. */
export function decodeString(jsonText) {
  return JSON.parse(jsonText ?? "null") ?? "";
}

export function describeDrawStatus(draw) {
  return [draw.status, draw.late && "late", draw.forced && "forced"].filter(Boolean).join(", ");
}

async function listHeightFields(height, signal) {
  const { beacon, ...block } = await readItem("heights", height, signal);
  const hasValue = beacon.status === "value";
  return {
    Hash: block.hash,
    "View (epoch.attempt)": formatView(block.view),
    Leader: `validator ${block.leader}, chosen by ${block.leader_source}`,
    Signers: block.signer_count,
    Records: block.record_count,
    "First record": block.record_count > 0 ? createLink("record", block.first_position) : null,
    "Beacon round shown": hasValue ? createLink("round", beacon.round) : beacon.status,
    "Beacon value": beacon.value,
    "Round committed at height": hasValue ? createLink("height", beacon.committed_height) : null,
  };
}

async function listRecordFields(position, signal) {
  const record = await readItem("records", position, signal);
  return {
    Height: createLink("height", record.height),
    Kind: decodeString(record.kind),
    Key: decodeString(record.key),
    Data: record.data,
    Draw: record.draw && createLink("draw", position, record.draw),
  };
}

async function listDrawFields(position, signal) {
  const [draw, record] = await Promise.all([
    readItem("draws", position, signal),
    readItem("records", position, signal),
  ]);
  return {
    Status: describeDrawStatus(draw),
    Parameters: record.draw,
    Outcome: draw.outcome && JSON.stringify(draw.outcome),
    Round: createLink("round", JSON.stringify(draw.round)),
    "Round committed at height": draw.beacon_height,
    Record: createLink("record", position),
    "Saved at height": createLink("height", record.height),
  };
}

async function listRoundFields(round, signal) {
  const { randomness, signature } = await readResource(`rounds/${round}`, signal);
  return { Value: randomness, Signature: signature };
}

const FIELD_READERS = {
  height: (index, signal) => listHeightFields(Number(index), signal),
  record: (index, signal) => listRecordFields(Number(index), signal),
  draw: (index, signal) => listDrawFields(Number(index), signal),
  round: listRoundFields,
};

/** Reads again what can still change: a pending draw, and anything that was not available. */
export async function refreshDetails() {
  const current = selection;
  if (!getElement("details").open || current.isFinal) return;
  const fields = await FIELD_READERS[current.type](current.index, current.controller.signal).catch(
    (error) => ({
      [ERROR_LABEL]: error.message,
    }),
  );
  if (current !== selection || current.isFinal) return;
  current.isFinal = !(ERROR_LABEL in fields || fields.Status?.startsWith("pending"));
  const createField = ([name, value]) =>
    value == null ? [] : [createElement("dt", {}, name), createElement("dd", {}, value)];
  updateChildren(getElement("details-fields"), Object.entries(fields).flatMap(createField));
}

function showDetails(type, index) {
  const dialog = getElement("details");
  selection?.controller.abort();
  selection = { type, index, isFinal: false, controller: new AbortController() };
  getElement("details-title").textContent = `${type[0].toUpperCase()}${type.slice(1)} ${index}`;
  updateChildren(getElement("details-fields"), [createElement("dt", {}, "Waiting for the gateway…")]);
  if (!dialog.open) dialog.showModal();
  getElement("details-close").focus();
  refreshDetails();
}

export function initializeDetails() {
  document.addEventListener("click", ({ target }) => {
    if (target.matches("button.link")) showDetails(target.dataset.type, target.dataset.index);
  });
  getElement("details-close").onclick = () => getElement("details").close();
}
