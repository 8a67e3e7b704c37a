// The controls for the options of an import, built from the peer's description of them.

import { sendRequest } from "./api.js";
import { createElement, getElement, markCommands } from "./dom.js";

const MAIN_OPTIONS = ["timestamp_column", "private_columns", "private_rows"];
/** These suit all files from one source. Any other option may answer a question that the next file must ask again. */
const REUSABLE_OPTIONS = ["timestamp_column", "time_zone", "drop_columns"];

let descriptions = [];

const getControl = (name) => getElement("import-form").elements.namedItem(name);
const getSeparator = (description) => description.separator ?? (description.is_list ? "\n" : ",");
const capitalize = (text) => text[0].toUpperCase() + text.slice(1);

export const formatLabel = (name) => capitalize(name.replaceAll("_", " "));

export async function buildForm() {
  descriptions = (await sendRequest("/v1/import-options")).filter(({ name }) => name !== "dry_run");
  // The peer splits this text itself, because only it knows whether a column's name has a comma.
  descriptions.find(({ name }) => name === "timestamp_column").is_list = false;
  for (const description of descriptions) {
    const container = getElement(MAIN_OPTIONS.includes(description.name) ? "import-main-fields" : "import-more-fields");
    const id = `option-${description.name}`;
    const control = createControl(description, { id, name: description.name, "aria-describedby": `${id}-help` });
    const help = createElement("span", { id: `${id}-help`, class: "muted" }, markCommands(replaceFlags(description.help)));
    container.append(createElement("div", {}, createElement("label", { for: id }, formatLabel(description.name)), control, help));
  }
  getElement("import-form").addEventListener("invalid", ({ target }) => revealControl(target), true);
}

function createControl(description, attributes) {
  const createSelect = (choices) => createElement("select", attributes, choices.map(([value, text]) => createElement("option", { value }, text)));
  if (description.value_type === "boolean") return createSelect([["", "No"], ["true", "Yes"]]);
  if (description.values.length > 0) {
    const choices = description.values.map(({ name, help }) => [name, help ? `${name}: ${help.replaceAll("`", "")}` : name]);
    return createSelect([["", "Not set"], ...choices]);
  }
  if (description.value_type === "integer") {
    const [pattern, title] = description.is_list ? [" *[0-9]+( *, *[0-9]+)* *", "Numbers with commas between them, as in 2, 118"] : [" *[0-9]+ *", "A number"];
    return createElement("input", { ...attributes, pattern, title });
  }
  if (description.is_list && !description.separator) return createElement("textarea", { ...attributes, rows: 1, placeholder: "One per line" });
  return createElement("input", { ...attributes, list: /column|key/.test(description.name) ? "import-columns" : "", autocapitalize: "off" });
}

function revealControl(control) {
  if (getElement("import-options").contains(control)) getElement("import-options").open = true;
}

export function focusOption(name) {
  revealControl(getControl(name));
  getControl(name).focus();
}

export function readOptions() {
  const given = descriptions.filter(({ name }) => getControl(name).value.trim() !== "");
  return Object.fromEntries(given.map((description) => {
    const parseValue = { boolean: Boolean, integer: Number, string: String }[description.value_type];
    const text = getControl(description.name).value;
    if (!description.is_list) return [description.name, parseValue(text.trim())];
    // Whitespace can be part of the name of a table or column.
    const items = text.split(getSeparator(description));
    return [description.name, items.filter((item) => item.trim() !== "").map(parseValue)];
  }));
}

/** An absent or false `value` clears the option. An option with a value is never out of sight. */
export function setOption(name, value) {
  const description = descriptions.find((description) => description.name === name);
  const control = getControl(name);
  control.value = Array.isArray(value) ? value.join(getSeparator(description)) : String(value === false ? "" : (value ?? ""));
  if (control.value !== "") revealControl(control);
}

export function setOptions(options) {
  for (const { name } of descriptions) setOption(name, options[name]);
}

/** Clears each control that still has its value in `answers`, the options for other content. Returns the cleared options. */
export function clearFileOptions(answers) {
  const isFileOption = ([name, value]) => !REUSABLE_OPTIONS.includes(name) && JSON.stringify(value) === JSON.stringify(answers[name]);
  const entries = Object.entries(readOptions()).filter(isFileOption);
  for (const [name] of entries) setOption(name, null);
  return Object.fromEntries(entries);
}

/** Replaces the command line flags in a message by the labels of their controls. Text from the file is in quotes, and stays. */
export function replaceFlags(message) {
  return message.replace(/"(?:[^"\\\n]|\\.)*"|(?:\b([Pp])ass )?(?<![\w-])--([a-z-]+)/g, (text, initial, flag = "") => {
    const name = flag.replaceAll("-", "_");
    if (!descriptions.some((description) => description.name === name)) return text;
    return `${{ P: "Set ", p: "set " }[initial] ?? ""}“${formatLabel(name)}”`;
  });
}
