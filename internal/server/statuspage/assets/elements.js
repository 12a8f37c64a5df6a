// Every string becomes a text node. Nothing on the page parses HTML.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const createBadge = (text, severity) => createElement("span", `badge ${severity}`, text);

/** Each column is [title, className, getContent(item)]. */
export function createTable(columns, items) {
  const titles = columns.map(([title, className]) => createElement("th", className, title));
  const rows = items.map((item) =>
    createElement("tr", "", ...columns.map(([, className, getContent]) => createElement("td", className, getContent(item)))));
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
