import { createBadge, createElement, createSparkline, createTable } from "./elements.js";
import { formatBytes, formatCount, formatPercent, formatRate, formatTime } from "./format.js";
import { getTimeAxis, Heatmap } from "./heatmap.js";

const retryDelayMilliseconds = 2000;
const requestTimeoutMilliseconds = 15_000;
const maxEventCount = 100;
const roleOrder = ["store", "witness", "cache"];
const severityByState = { live: "good", draining: "accent", drained: "muted", suspect: "warning", dead: "critical" };

const findElement = (id) => document.getElementById(id);
const sumField = (items, field) => items.reduce((total, item) => total + Number(item[field]), 0);
const isUnresponsive = ({ state }) => state === "suspect" || state === "dead";
const heatmap = new Heatmap(findElement("heatmap"), findElement("readout"), findElement("measure"));

/** Returns a badge for each kind of problem in cells, the most severe first. */
function createProblemBadges(cells) {
  const problems = [
    [cells.filter((cell) => cell.error).length, "unreachable cell", "critical"],
    [cells.flatMap((cell) => cell.inconsistentRangeIds).length, "inconsistent range", "critical"],
    [sumField(cells, "leaderlessRangeCount"), "leaderless range", "critical"],
    [sumField(cells, "underReplicatedRangeCount"), "under-replicated range", "warning"],
    [sumField(cells, "underWitnessedRangeCount"), "under-witnessed range", "warning"],
    [cells.flatMap((cell) => cell.nodes).filter(isUnresponsive).length, "unresponsive node", "warning"],
  ];
  return problems.filter(([count]) => count > 0).flatMap(([count, noun, severity]) => [createBadge(formatCount(count, noun), severity), " "]);
}

function renderTiles(report) {
  const { cells } = report.status;
  const { start, end } = getTimeAxis(report);
  const createTile = (title, value, detail, severity = "") =>
    createElement("div", "tile", createElement("span", "muted", title), createElement("strong", severity, value), detail);
  const createSeriesTile = (title, field, formatValue, severity) => {
    const points = report.columns
      .filter((column) => column[field] !== null)
      .map((column) => [(column.unixMilliseconds - start) / (end - start), column[field]]);
    return createTile(title, formatValue(report.columns.at(-1)[field]), createSparkline(points), severity);
  };
  const createNote = (text) => createElement("span", "muted", text);
  const underReplicatedCount = sumField(cells, "underReplicatedRangeCount");
  findElement("tiles").replaceChildren(
    createSeriesTile("Reads/s", "readsPerSecond", formatRate),
    createSeriesTile("Writes/s", "writesPerSecond", formatRate),
    createSeriesTile("Cache hit rate", "hitRate", formatPercent),
    createSeriesTile("Shed/s", "shedPerSecond", formatRate, report.columns.at(-1).shedPerSecond >= 0.5 ? "warning" : ""),
    createTile("Ranges", sumField(cells, "rangeCount").toLocaleString("en"),
      createNote(`${formatCount(sumField(cells, "movesInProgress"), "move")} in progress`)),
    createTile("Under-replicated", underReplicatedCount.toLocaleString("en"),
      createNote(`${sumField(cells, "leaderlessRangeCount")} without a leader`), underReplicatedCount > 0 ? "warning" : ""),
  );
}

function createCellSection(cell) {
  const heading = createElement("div", "heading", createElement("h2", "", `Cell ${cell.cell}`));
  if (cell.error) return createElement("section", "", heading, createElement("p", "banner", cell.error));
  heading.append(
    createElement("span", "muted", `${formatCount(cell.nodes.length, "node")} · ${formatCount(cell.rangeCount, "range")} · controller on ${cell.controller}`),
    ...createProblemBadges([cell]),
    ...cell.inconsistentRangeIds.map((id) => createBadge(`range ${id} differs between replicas`, "critical")),
  );
  const createColumn = (title, roles, getContent) => [title, "number", (node) => (roles.includes(node.role) ? getContent(node) : "")];
  // The rates of an unresponsive node are those of its last report.
  const createRateColumn = (title, field) =>
    createColumn(title, ["store", "cache"], (node) => (isUnresponsive(node) ? "–" : formatRate(node[field])));
  const nodes = cell.nodes.toSorted((left, right) =>
    roleOrder.indexOf(left.role) - roleOrder.indexOf(right.role) || left.name.localeCompare(right.name, "en", { numeric: true }));
  const table = createTable([
    ["Node", "", (node) => node.name],
    ["Role", "muted", (node) => node.role],
    ["State", "", (node) => createBadge(node.state, severityByState[node.state] ?? "muted")],
    ["Address", "code muted", (node) => node.address],
    ["Location", "muted", (node) => [node.zone, node.machine].filter(Boolean).join(" / ")],
    createColumn("Ranges", ["store", "witness"], (node) => node.rangeCount),
    createColumn("Leaders", ["store"], (node) => node.leaderCount),
    createColumn("Stored", ["store"], (node) => formatBytes(Number(node.storedBytes))),
    createRateColumn("Reads/s", "readsPerSecond"),
    createRateColumn("Writes/s", "writesPerSecond"),
    createColumn("Hit rate", ["cache"], (node) => formatPercent(node.readsPerSecond > 0 ? node.cacheHitRate : null)),
    createRateColumn("Shed/s", "shedPerSecond"),
  ], nodes);
  return createElement("section", "", heading, createElement("div", "wide", table));
}

function renderDegradedRanges(ranges) {
  findElement("degraded").hidden = ranges.length === 0;
  findElement("degraded-ranges").replaceChildren(createTable([
    ["Range", "code", (range) => range.id],
    ["Cell", "", (range) => range.cell],
    ["Start key", "code", (range) => range.start],
    ["Leader", "", (range) => range.leader || createBadge("none", "critical")],
    ["Live voters", "number", (range) => `${range.liveVoterCount} of ${range.voterCount}`],
    ["Live witnesses", "number", (range) => range.liveWitnessCount],
  ], ranges));
}

function renderEvents(cells) {
  const events = cells
    .flatMap(({ cell, events }) => events.map((event) => ({ ...event, cell })))
    .sort((left, right) => left.unixMilliseconds - right.unixMilliseconds)
    .slice(-maxEventCount)
    .reverse();
  findElement("events").replaceChildren(events.length === 0 ? createElement("span", "muted", "None since the controllers started.") : createTable([
    ["Time", "code muted", (event) => formatTime(event.unixMilliseconds)],
    ["Cell", "", (event) => event.cell],
    ["Event", "", (event) => createBadge(event.kind, "accent")],
    ["Range", "code", (event) => (event.rangeId === "0" ? "" : event.rangeId)],
    ["Description", "prose", (event) => event.description],
  ], events));
}

function renderError(message) {
  findElement("error").hidden = message === "";
  findElement("error").textContent = message;
}

function renderReport(report) {
  const { cells } = report.status;
  const problems = createProblemBadges(cells);
  findElement("health").replaceChildren(...(problems.length > 0 ? problems : [createBadge("Healthy", "good")]));
  findElement("updated").textContent = `Updated ${formatTime(report.columns.at(-1).unixMilliseconds)}`;
  renderError(report.rangesError && `The ranges could not be listed: ${report.rangesError}`);
  renderTiles(report);
  heatmap.draw(report);
  renderDegradedRanges(report.degradedRanges);
  findElement("cells").replaceChildren(...cells.map(createCellSection));
  renderEvents(cells);
}

async function pollReport() {
  let report = null;
  try {
    const response = await fetch("report.json", { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    if (!response.ok) throw new Error(await response.text());
    report = await response.json();
    renderReport(report);
  } catch (error) {
    findElement("health").replaceChildren(createBadge("Unknown", "muted"));
    renderError(`The status could not be loaded: ${error.message}`);
  }
  document.querySelector("main").classList.toggle("stale", report === null);
  setTimeout(pollReport, report?.intervalMilliseconds ?? retryDelayMilliseconds);
}

pollReport();
