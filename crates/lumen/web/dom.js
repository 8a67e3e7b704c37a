// Element construction. Strings always become text nodes, never markup.

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const child of children.flat()) element.append(child);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function createLabel(x, y, anchor, text) {
  return createShape("text", { x, y, "text-anchor": anchor }, text);
}

export function createNotice(className, ...children) {
  return createElement("p", { class: `notice ${className}` }, ...children);
}

/** Marks the commands that `message` encloses in backticks. Not for users' text, which would lose them. */
export function markCommands(message) {
  return message.split("`").map((text, index) => (index % 2 ? createElement("code", {}, text) : text));
}

export const createErrorNotice = (error) => createNotice(error.code === "unauthorized" ? "error unauthorized" : "error", markCommands(error.message));

export function createButton(attributes, label, handleClick) {
  const button = createElement("button", { type: "button", ...attributes }, label);
  button.addEventListener("click", handleClick);
  return button;
}

/** Creates a table that scrolls within its section. */
export function createTable(label, columns, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, columns.map((_, index) => createElement(tag, {}, cells[index] ?? "")));
  const head = createElement("thead", {}, createRow("th", columns));
  const body = createElement("tbody", {}, rows.map((cells) => createRow("td", cells)));
  const attributes = { class: "scroll", tabindex: 0, role: "group", "aria-label": label };
  return createElement("div", attributes, createElement("table", {}, head, body));
}

/** Leaves equal text alone, which keeps the selection and avoids repeated announcements. */
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

/** Leaves equal children alone, as `setText` does. Otherwise the keyboard focus moves to the counterpart of its element. */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = fillElement(element.cloneNode(), {}, children);
  if (element.isEqualNode(replacement)) return;
  const focused = document.activeElement;
  const listControls = () => [...element.querySelectorAll(focused.tagName)].filter((other) => other.tabIndex >= 0);
  const focusIndex = focused ? listControls().indexOf(focused) : -1;
  element.replaceChildren(...replacement.childNodes);
  if (focusIndex < 0) return;
  const candidates = listControls();
  const isCounterpart = (other) => other.isEqualNode(focused);
  const counterpart = [candidates[focusIndex], ...candidates].find((other) => other && isCounterpart(other)) ?? candidates[focusIndex] ?? candidates.at(-1);
  counterpart?.focus({ preventScroll: true });
}

/** Returns the plot area of the traffic or coverage chart. Its unit is a CSS pixel, so labels keep their size. */
export function measurePlot(id) {
  const left = 64;
  return { left, width: Math.max(getElement(id).getBoundingClientRect().width - left, 1), bottom: 108, height: 100 };
}

/** Creates evenly spaced labels for both axes of `plot`, and a grid line per vertical label. */
export function createAxes(plot, horizontalLabels, verticalLabels) {
  const horizontal = horizontalLabels.map((text, index) => {
    const fraction = index / (horizontalLabels.length - 1);
    const anchor = { 0: "start", 1: "end" }[fraction] ?? "middle";
    return createLabel(plot.left + fraction * plot.width, plot.bottom + 14, anchor, text);
  });
  const vertical = verticalLabels.flatMap((text, index) => {
    const y = plot.bottom - (index / (verticalLabels.length - 1)) * plot.height;
    const line = createShape("line", { x1: plot.left, x2: plot.left + plot.width, y1: y, y2: y });
    return [line, createLabel(plot.left - 8, y, "end", text)];
  });
  return [...horizontal, ...vertical];
}
