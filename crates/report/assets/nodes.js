// The state of the validators, the operators and the gateways.

import { createElement, formatView, getElement, updateChildren } from "./common.js";

const COLUMN_COUNT = 10;
const INDEX_STEPS = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -COLUMN_COUNT, ArrowDown: COLUMN_COUNT };
/** The states besides `ready`, the most severe first. A cell has the color of its first and the mark of each. */
const STATE_MARKS = { down: "×", paused: "‖", partitioned: "÷", recovering: "↻", delayed: "~" };

let selectedIndex = null;
let latestSnapshot = null;

function listStates({ process, is_restarting: isRestarting, fault_types: faultTypes }) {
  const isUp = process === "running" || process === "paused";
  const conditions = {
    down: !isUp,
    paused: process === "paused",
    partitioned: faultTypes.includes("partition"),
    recovering: isUp && isRestarting,
    delayed: faultTypes.includes("delay"),
  };
  const states = Object.keys(STATE_MARKS).filter((state) => conditions[state]);
  return states.length > 0 ? states : ["ready"];
}

function describeValidator(validator) {
  const roles = [
    validator.behaviors.length > 0 ? "hostile" : "honest",
    validator.index === latestSnapshot.leader && "leader",
  ];
  return `Validator ${validator.index}: ${[...roles, ...listStates(validator)].filter(Boolean).join(", ")}`;
}

function listDetailLines(validator) {
  if (!validator) return ["Select a validator to see its state."];
  const { committed_height: height, view, pending } = validator;
  const describeBehavior = (name) =>
    `${name} (actions: ${validator.action_counts[name]}): ${latestSnapshot.behaviors[name]}`;
  return [
    `${describeValidator(validator)}; height ${height}, view ${formatView(view)}`,
    pending,
    validator.failure,
    ...validator.behaviors.map(describeBehavior),
  ].filter(Boolean);
}

function renderValidators() {
  const [grid, { validators, leader }] = [getElement("validators"), latestSnapshot];
  while (grid.children.length > validators.length) grid.lastChild.remove();
  for (const validator of validators) {
    const { index } = validator;
    const cell =
      grid.children[index] ?? grid.appendChild(createElement("button", { value: index }, `${index}`));
    const states = listStates(validator);
    cell.className = `validator${index === leader ? " leader" : ""}${validator.behaviors.length > 0 ? " hostile" : ""}`;
    Object.assign(cell.dataset, {
      state: states[0],
      marks: states.map((state) => STATE_MARKS[state]).join(""),
    });
    cell.title = cell.ariaLabel = describeValidator(validator);
    cell.ariaPressed = index === selectedIndex;
    cell.tabIndex = index === (selectedIndex ?? 0) ? 0 : -1;
  }
  updateChildren(
    getElement("validator-detail"),
    listDetailLines(validators[selectedIndex]).map((line) => createElement("p", {}, line)),
  );
}

function createServiceCard(role, node) {
  const faultNames = node.fault_types.map((type) => type.replace(/^(beacon|gateway)_/, ""));
  const [nodeState] = listStates(node);
  const state = nodeState === "ready" && faultNames.length > 0 ? "faulted" : nodeState;
  return createElement(
    "div",
    { className: "service", title: node.failure ?? node.pending ?? "", dataset: { state } },
    `${role} ${node.index}`,
    createElement("span", {}, state === "faulted" ? [...new Set(faultNames)].join(", ") : state),
  );
}

export function renderNodes(snapshot) {
  latestSnapshot = snapshot;
  renderValidators();
  updateChildren(getElement("services"), [
    ...snapshot.operators.map((node) => createServiceCard("Operator", node)),
    ...snapshot.gateways.map((node) => createServiceCard("Gateway", node)),
  ]);
}

/** The grid is one tab stop, and the arrow keys move inside it. */
export function initializeValidatorGrid() {
  const grid = getElement("validators");
  const selectCell = ({ target }) => {
    if (target === grid) return;
    selectedIndex = Number(target.value);
    renderValidators();
  };
  grid.addEventListener("click", selectCell);
  grid.addEventListener("focusin", selectCell);
  grid.onkeydown = (event) => {
    if (!(event.key in INDEX_STEPS)) return;
    event.preventDefault();
    grid.children[selectedIndex + INDEX_STEPS[event.key]]?.focus();
  };
  const createEntry = ([state, mark]) => createElement("span", { dataset: { state, marks: mark } }, state);
  getElement("legend").append(...Object.entries(STATE_MARKS).map(createEntry));
}
