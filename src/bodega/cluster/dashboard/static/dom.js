// Builds and updates the page. All text enters it as text nodes, never as markup.

export const getElement = (id) => document.getElementById(id);
export const formatCount = (count) => count?.toLocaleString("en") ?? "unknown";
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", { day: "numeric", month: "short", hour: "numeric", minute: "numeric", second: "numeric" });
export const formatTime = (seconds) => TIME_FORMAT.format(seconds * 1000);

export function createElement(name, className, ...children) {
  const element = document.createElement(name);
  element.className = className;
  element.append(...children);
  return element;
}

// Keeps every node that has not changed, and with it the user's selection.
function patchChildren(parent, newNodes) {
  const oldNodes = [...parent.childNodes];
  oldNodes.slice(newNodes.length).forEach((node) => node.remove());
  newNodes.forEach((newNode, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) parent.append(newNode);
    else if (!oldNode.cloneNode().isEqualNode(newNode.cloneNode())) oldNode.replaceWith(newNode);
    else patchChildren(oldNode, [...newNode.childNodes]);
  });
}

export function setChildren(id, ...children) {
  patchChildren(getElement(id), [...createElement("div", "", ...children).childNodes]);
}

export function renderTable(id, headings, rows) {
  const createRow = (name, cells) => createElement("tr", "", ...cells.map((cell) => createElement(name, "", cell)));
  setChildren(id, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

let hasPassages = false;

export function setUnit(unit) {
  hasPassages = unit === "passages";
}

// Only for the page's own labels: a member's name must stay as it is.
export const applyUnit = (label) => (hasPassages ? label.replaceAll("record", "passage").replaceAll("Record", "Passage") : label);
