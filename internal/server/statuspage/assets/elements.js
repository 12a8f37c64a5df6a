// Every string becomes a text node. Nothing on the page parses HTML.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const createBadge = (text, severity) => createElement("span", `badge ${severity}`, text);

/** Isolates each part of a path. The browser would otherwise swap adjacent parts in a right-to-left script. */
export const createPath = (path) => createElement("span", "", ...path.split("/").flatMap((part) => ["/", createElement("bdi", "", part)]).slice(1));

/**
 * Makes the children of parent equal to children, and keeps every node that it can. That preserves
 * the reader's selection and scroll positions. An element with a data-key only matches its like.
 */
export function updateChildren(parent, ...children) {
  const nodes = children.map((child) => (child instanceof Node ? child : document.createTextNode(child)));
  const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;
  const unmatched = Map.groupBy([...parent.childNodes], getKey);
  const kept = nodes.map((node) => {
    const current = unmatched.get(getKey(node))?.shift();
    if (current) updateNode(current, node);
    return current ?? node;
  });
  [...unmatched.values()].flat().forEach((node) => node.remove());
  // Moving a node would end a selection in it, so the others move around the selected one.
  const selection = getSelection();
  const anchorIndex = selection.isCollapsed ? -1 : kept.findIndex((node) => node.contains(selection.anchorNode));
  for (let index = anchorIndex - 1; index >= 0; index--) {
    if (kept[index].nextSibling !== kept[index + 1]) kept[index + 1].before(kept[index]);
  }
  for (let index = anchorIndex + 1; index < kept.length; index++) {
    if (parent.childNodes[index] !== kept[index]) parent.insertBefore(kept[index], parent.childNodes[index] ?? null);
  }
}

function updateNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (current instanceof Text) {
    current.data = next.data;
    return;
  }
  current.getAttributeNames().filter((name) => !next.hasAttribute(name)).forEach((name) => current.removeAttribute(name));
  [...next.attributes].forEach(({ name, value }) => current.setAttribute(name, value));
  updateChildren(current, ...next.childNodes);
}

/** Each column is [title, className, getContent(item)]. getKey(item) identifies a row across updates. */
export function createTable(columns, items, getKey) {
  const titles = columns.map(([title, className]) => createElement("th", className, title));
  const rows = items.map((item) => {
    const row = createElement("tr", "", ...columns.map(([, className, getContent]) => createElement("td", className, getContent(item))));
    row.dataset.key = getKey(item);
    return row;
  });
  return createElement("table", "", createElement("thead", "", createElement("tr", "", ...titles)), createElement("tbody", "", ...rows));
}

/** Each point is [x, value], with x from 0 to 1. The vertical axis starts at 0. */
export function createSparkline(points) {
  const createShape = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const [chart, area, line] = ["svg", "polygon", "polyline"].map(createShape);
  chart.setAttribute("viewBox", "0 0 1 1");
  chart.setAttribute("preserveAspectRatio", "none");
  if (points.length > 0) {
    const maxValue = Math.max(1, ...points.map(([, value]) => value));
    const coordinates = points.map(([x, value]) => `${x},${1 - value / maxValue}`).join(" ");
    line.setAttribute("points", coordinates);
    area.setAttribute("points", `${points[0][0]},1 ${coordinates} ${points.at(-1)[0]},1`);
    chart.append(area, line);
  }
  return chart;
}
