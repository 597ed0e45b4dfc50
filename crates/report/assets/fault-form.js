// The fields of the fault form, derived from the JSON Schema of a fault.

import { createElement, getElement, requestJson } from "./common.js";

/** Valid values for the fields that some type of fault requires. */
const INITIAL_VALUES = { validators: "leader", delay: "200ms", offset: "2s" };
const SELECTOR_EXAMPLES = "0-3, 7 | count=5 | leader | all";

/** `{ schema, field_names }`, where `field_names` lists the fields of each type of fault. */
let vocabulary = null;

/** Follows references, and leaves out the `null` of an optional field. */
function resolveSchema(schema) {
  const variants = schema.anyOf?.filter((variant) => variant.type !== "null");
  if (variants?.length === 1) return resolveSchema(variants[0]);
  const name = schema.$ref?.split("/").at(-1);
  return name ? { name, ...vocabulary.schema.$defs[name] } : schema;
}

/** The first paragraph of the description. */
function getSummary(schema) {
  return schema.description?.split("\n\n")[0] ?? "";
}

function listChoices(schema) {
  if ([schema.type].flat().includes("boolean")) return [true, false];
  const choices = schema.enum ?? schema.oneOf?.flatMap((variant) => variant.enum ?? variant.const ?? []);
  return choices?.filter((choice) => choice !== null) ?? [];
}

/** Text that is no number is sent unchanged, so that the server's error names it. */
function parseNumber(text) {
  return Number.isFinite(Number(text)) ? Number(text) : text;
}

/** The server parses selectors. Here a lone number is an index, and a space can separate. */
function parseSelector(text) {
  if (/^\d+$/.test(text)) return [Number(text)];
  return text.replace(/^count\s+(?=\d)/i, "count=").replace(/(?<=\d)\s+(?=\d)/g, ",");
}

function describeField(name) {
  const property = vocabulary.schema.properties[name];
  const schema = resolveSchema(property);
  const isNumeric = [schema.type].flat().some((type) => type === "integer" || type === "number");
  const isSelector = schema.name === "Selector";
  return {
    help: getSummary(property),
    isList: Boolean(schema.items),
    isVerbatim: !schema.name && [schema.type].flat().includes("string"),
    choices: listChoices(schema.items ? resolveSchema(schema.items) : schema),
    placeholder: isSelector && SELECTOR_EXAMPLES,
    parseText: isSelector ? parseSelector : isNumeric ? parseNumber : String,
  };
}

function createCheckboxes(name, choices, descriptions) {
  const createCheckbox = (value) =>
    createElement(
      "label",
      { title: descriptions[value] ?? "" },
      createElement("input", { type: "checkbox", name, value }),
      value,
    );
  return createElement("fieldset", {}, createElement("legend", {}, name), ...choices.map(createCheckbox));
}

function createField(name, choiceDescriptions) {
  const { help, isList, choices, placeholder } = describeField(name);
  if (isList) return createCheckboxes(name, choices, choiceDescriptions);
  const defaultText = /\[default: (.*)\]/.exec(help)?.[1];
  const options = [new Option(defaultText ? `default (${defaultText})` : "default", "")];
  options.push(...choices.map((choice) => new Option(choice, choice)));
  const control =
    choices.length > 0
      ? createElement("select", { name }, ...options)
      : createElement("input", {
          name,
          value: INITIAL_VALUES[name] ?? "",
          placeholder: defaultText ?? (placeholder || ""),
        });
  return createElement("label", { title: help }, name, control);
}

/** Does nothing after its first success. `choiceDescriptions` explains the items of list fields. */
export async function loadFaultForm(choiceDescriptions) {
  if (vocabulary) return;
  vocabulary = await requestJson("/dashboard/fault-types");
  const { oneOf: types } = resolveSchema(vocabulary.schema.properties.type);
  const select = getElement("fault-type");
  select.replaceChildren(...types.map((type) => new Option(type.const)));
  select.onchange = () => {
    getElement("fault-help").textContent = getSummary(types[select.selectedIndex]);
    const names = vocabulary.field_names[select.value];
    getElement("fault-fields").replaceChildren(...names.map((name) => createField(name, choiceDescriptions)));
  };
  select.value = "crash";
  select.onchange();
}

/** An empty field is left out. A key or kind keeps its spaces. */
export function readFault() {
  const formData = new FormData(getElement("fault-form"));
  const fault = { type: getElement("fault-type").value };
  for (const [name, value] of formData) {
    const { isList, isVerbatim, choices, parseText } = describeField(name);
    const text = isVerbatim ? value : value.trim();
    if (isList) fault[name] = formData.getAll(name);
    else if (text) fault[name] = choices.find((choice) => `${choice}` === text) ?? parseText(text);
  }
  return fault;
}
