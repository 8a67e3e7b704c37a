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

export function createNotice(className, text) {
  return createElement("p", { class: `notice ${className}` }, text);
}

/** Leaves equal text alone, which keeps the selection and avoids repeated announcements. */
export function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

/** Leaves equal children alone, as `setText` does. */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = fillElement(element.cloneNode(), {}, children);
  if (!element.isEqualNode(replacement)) element.replaceChildren(...replacement.childNodes);
}

/** The plot area of the traffic and coverage charts. */
export const PLOT = { left: 64, width: 496, bottom: 108, height: 100 };

/** Creates evenly spaced labels for both axes of `PLOT`, and a grid line per vertical label. */
export function createAxes(horizontalLabels, verticalLabels) {
  const horizontal = horizontalLabels.map((text, index) => {
    const fraction = index / (horizontalLabels.length - 1);
    const anchor = { 0: "start", 1: "end" }[fraction] ?? "middle";
    return createLabel(PLOT.left + fraction * PLOT.width, PLOT.bottom + 14, anchor, text);
  });
  const vertical = verticalLabels.flatMap((text, index) => {
    const y = PLOT.bottom - (index / (verticalLabels.length - 1)) * PLOT.height;
    const line = createShape("line", { x1: PLOT.left, x2: PLOT.left + PLOT.width, y1: y, y2: y });
    return [line, createLabel(PLOT.left - 8, y, "end", text)];
  });
  return [...horizontal, ...vertical];
}
