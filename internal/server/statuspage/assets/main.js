import { createCellSection, createProblemBadges, listDownNodes, sumField } from "./cells.js";
import { createBadge, createElement, createPath, createSparkline, createTable, updateChildren } from "./elements.js";
import { formatCount, formatPercent, formatRate, formatTime, unknown } from "./format.js";
import { getTimeAxis, Heatmap } from "./heatmap.js";
import { createRangeTable } from "./ranges.js";

const retryDelayMilliseconds = 2000;
const requestTimeoutMilliseconds = 15_000;
/** A healthy cluster answers sooner. */
const overdueMilliseconds = 2000;
const maxEventCount = 100;
/** A lower rate is shown as 0. */
const minVisibleRate = 0.5;

const findElement = (id) => document.getElementById(id);
const updateElement = (id, ...children) => updateChildren(findElement(id), ...children);
const createNote = (text) => createElement("span", "muted", text);
const heatmap = new Heatmap(findElement("heatmap"), findElement("readout"), findElement("measure"));

let isShownHealthy = false;

function renderHealth(report) {
  const problems = createProblemBadges(report.status.cells);
  const hasErrors = report.columns.at(-1).errorsPerSecond >= minVisibleRate;
  document.body.classList.toggle("settling", report.isSettling && !hasErrors);
  if (hasErrors) problems.push(createBadge("Requests are failing", "critical"));
  if (report.columns.at(-1).shedPerSecond >= minVisibleRate) problems.push(" ", createBadge("Requests are shed", "warning"));
  isShownHealthy = problems.length === 0;
  updateElement("health", ...(problems.length > 0 ? problems : [createBadge("Healthy", "good")]));
}

function renderAlerts(cells) {
  const messages = cells.flatMap((cell) => {
    const downNames = listDownNodes(cell).map((node) => node.name);
    return [cell.error, downNames.length > 0 && `down: ${downNames.join(", ")}`, ...cell.awaitedStores.map((store) => store.advice), ...cell.blockedRevocations, ...cell.storeFaults]
      .filter(Boolean)
      .map((message) => `Cell ${cell.cell}: ${message}`);
  });
  updateElement("alerts", ...messages.map((message) => createElement("p", "banner", message)));
}

function renderTiles(report) {
  const { cells } = report.status;
  const { start, end } = getTimeAxis(report);
  const latest = report.columns.at(-1);
  const createTile = (title, value, detail, severity = "") =>
    createElement("div", "tile", createNote(title), createElement("strong", severity, value), detail);
  const createSeries = (field) => createSparkline(report.columns
    .filter((column) => column[field] !== null)
    .map((column) => [(column.unixMilliseconds - start) / (end - start), column[field]]));
  // A sum that lacks a cell is a lower bound, and a lower bound of 0 says nothing.
  const formatSum = (value, isPartial, formatValue) => (!isPartial ? formatValue(value) : value >= minVisibleRate ? `≥ ${formatValue(value)}` : unknown);
  const createRateTile = (title, field, severity = "") =>
    createTile(title, formatSum(latest[field], latest.isPartial, formatRate), createSeries(field), latest[field] >= minVisibleRate ? severity : "");
  const formatRangeCount = (field) =>
    formatSum(sumField(cells, field), cells.some((cell) => cell.mayLackRanges), (count) => count.toLocaleString("en"));
  updateElement("tiles",
    createRateTile("Reads/s", "readsPerSecond"),
    createRateTile("Writes/s", "writesPerSecond"),
    createRateTile("Errors/s", "errorsPerSecond", "critical"),
    createRateTile("Shed/s", "shedPerSecond", "warning"),
    createRateTile("Over a limit/s", "limitedPerSecond"),
    createTile("Cache hit rate", formatPercent(latest.hitRate), createSeries("hitRate")),
    createTile("Ranges", formatRangeCount("rangeCount"), createNote(`${formatRangeCount("movesInProgress")} moving`)),
    createTile("Under-replicated", formatRangeCount("underReplicatedRangeCount"),
      createNote(`${formatRangeCount("unavailableRangeCount")} without a quorum`), sumField(cells, "underReplicatedRangeCount") > 0 ? "warning" : ""),
  );
}

function renderDegradedRanges({ degradedRanges, degradedRangeCount }) {
  findElement("degraded").hidden = degradedRangeCount === 0;
  const total = formatCount(degradedRangeCount, "range");
  updateElement("degraded-count", degradedRanges.length < degradedRangeCount
    ? `The worst ${degradedRanges.length} of ${total}. "zephyr ranges --system" lists all.`
    : total);
  updateElement("degraded-ranges", createRangeTable(degradedRanges, "state", "id", "cell", "start", "end", "leader", "voters", "downNodes"));
}

function renderHottest(report) {
  const emptyNote = report.columns.at(-1).isPartial ? "No requests in the cells that answer." : "No requests.";
  const renderList = (id, items, createList) => updateElement(id, items.length > 0 ? createList(items) : createNote(emptyNote));
  const createNameTable = (title, loads) => createTable([
    [title, "code key", (load) => createPath(load.name)],
    ["Reads/s", "number", (load) => formatRate(load.readsPerSecond)],
    ["Writes/s", "number", (load) => formatRate(load.writesPerSecond)],
  ], loads, (load) => load.name);
  renderList("hot-ranges", report.hotRanges, (ranges) =>
    createRangeTable(ranges, "id", "cell", "start", "end", "buckets", "leader", "size", "reads", "writes"));
  renderList("hot-accounts", report.hotAccounts, (loads) => createNameTable("Account", loads));
  renderList("hot-buckets", report.hotBuckets, (loads) => createNameTable("Bucket", loads));
  updateElement("hot-keys", report.hotKeys.length > 0 ? createNameTable("Key", report.hotKeys) : createNote("No key stands out."));
}

function renderEvents(cells) {
  const events = cells
    .flatMap(({ cell, events }) => events.map((event) => ({ ...event, cell })))
    .sort((left, right) => left.unixMilliseconds - right.unixMilliseconds)
    .slice(-maxEventCount)
    .reverse();
  updateElement("events", events.length === 0 ? createNote("No running controller has reported one.") : createTable([
    ["Time", "code muted", (event) => formatTime(event.unixMilliseconds)],
    ["Cell", "", (event) => event.cell],
    ["Event", "", (event) => createBadge(event.kind, "accent")],
    ["Range", "code", (event) => (event.rangeId === "0" ? "" : event.rangeId)],
    ["Description", "prose", (event) => event.description],
  ], events, (event) => `${event.cell} ${event.unixMilliseconds} ${event.rangeId}`));
}

function renderError(message) {
  findElement("error").hidden = message === "";
  updateElement("error", message);
}

function renderReport(report) {
  const { cells } = report.status;
  renderHealth(report);
  updateElement("updated", `Updated ${formatTime(report.columns.at(-1).unixMilliseconds)}`);
  renderError("");
  renderAlerts(cells);
  renderTiles(report);
  renderDegradedRanges(report);
  heatmap.draw(report);
  renderHottest(report);
  updateElement("cells", ...cells.map(createCellSection));
  renderEvents(cells);
}

async function fetchJSON(url) {
  const response = await fetch(url, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function pollReport() {
  let report = null;
  const overdueTimer = setTimeout(() => {
    if (isShownHealthy) updateElement("health", createBadge("Waiting for the cache", "muted"));
  }, overdueMilliseconds);
  try {
    report = await fetchJSON("report.json");
    renderReport(report);
  } catch (error) {
    updateElement("health", createBadge("Unknown", "muted"));
    renderError(`The status could not be loaded: ${error.message}`);
  }
  clearTimeout(overdueTimer);
  document.querySelector("main").classList.toggle("stale", report === null);
  setTimeout(pollReport, report?.intervalMilliseconds ?? retryDelayMilliseconds);
}

/** Counts the lookups, so that a slow answer does not replace a later one. */
let lookupCount = 0;

async function lookUpRange(event) {
  event.preventDefault();
  const lookupNumber = ++lookupCount;
  updateElement("lookup-result", createNote("Searching…"));
  const result = await fetchJSON(`range.json?${new URLSearchParams({ name: findElement("lookup-name").value })}`).then(
    (range) => createElement("div", "",
      createRangeTable([range], "state", "id", "cell", "start", "end", "leader", "voters", "size", "reads", "writes"),
      createNote(`As of ${formatTime(Date.now())}.`)),
    (error) => createElement("span", "critical", error.message));
  if (lookupNumber === lookupCount) updateElement("lookup-result", result);
}

findElement("lookup").addEventListener("submit", lookUpRange);
pollReport();
