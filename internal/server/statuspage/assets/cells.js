import { createBadge, createElement, createTable } from "./elements.js";
import { formatBytes, formatCount, formatPercent, formatRate, unknown } from "./format.js";

const roleOrder = ["store", "witness", "cache"];
const severityByState = { live: "good", draining: "accent", drained: "muted", suspect: "warning", dead: "critical", unreachable: "critical" };

export const sumField = (items, field) => items.reduce((total, item) => total + Number(item[field]), 0);
export const listDownNodes = (cell) =>
  [...cell.nodes, ...cell.departedNodes].filter((node) => !node.isUp && !node.isCatchingUp && !node.isInMaintenance && node.state !== "drained" && node.state !== "removed");
const hasNoCache = (cell) => !cell.error && !cell.nodes.some((node) => node.role === "cache" && node.isUp);

/** Returns a badge for each kind of problem in cells, the most severe first. */
export function createProblemBadges(cells) {
  const problems = [
    [cells.filter((cell) => cell.error).length, "cell", " without a controller", "critical"],
    [cells.flatMap((cell) => cell.inconsistentRangeIds).length, "inconsistent range", "", "critical"],
    [cells.filter((cell) => !cell.error && cell.mayLackRanges).length, "cell", " with unreported ranges", "critical"],
    [sumField(cells, "unavailableRangeCount"), "range", " without a quorum", "critical"],
    [sumField(cells, "leaderlessRangeCount"), "range", " without a leader", "critical"],
    [cells.flatMap((cell) => cell.awaitedStores).length, "awaited store", "", "critical"],
    [cells.flatMap((cell) => cell.blockedRevocations).length, "blocked revocation", "", "critical"],
    [cells.flatMap((cell) => cell.storeFaults).length, "store fault", "", "critical"],
    [cells.filter(hasNoCache).length, "cell", " without a cache", "warning"],
    [sumField(cells, "underReplicatedRangeCount"), "under-replicated range", "", "warning"],
    [sumField(cells, "underWitnessedRangeCount"), "under-witnessed range", "", "warning"],
    [sumField(cells, "atRiskRangeCount"), "range", " at risk from one failure", "warning"],
    [cells.flatMap(listDownNodes).length, "node", " down", "warning"],
    [cells.flatMap((cell) => cell.nodes).filter((node) => node.isCatchingUp).length, "store", " catching up", "accent"],
    [cells.flatMap((cell) => cell.maintenances).length, "maintenance", "", "accent"],
  ];
  return problems
    .filter(([count]) => count > 0)
    .flatMap(([count, noun, suffix, severity]) => [createBadge(formatCount(count, noun) + suffix, severity), " "]);
}

export function createCellSection(cell) {
  const lacksRanges = cell.mayLackRanges && cell.rangeCount + cell.systemRangeCount === 0;
  const summary = [
    formatCount(cell.nodes.length, "node"),
    lacksRanges ? `${unknown} ranges` : `${cell.mayLackRanges ? "at least " : ""}${formatCount(cell.rangeCount, "range")}`,
    cell.error ? "as the reachable nodes know it" : `controller on ${cell.controller}`,
  ];
  const heading = createElement("div", "heading",
    createElement("h2", "", `Cell ${cell.cell}`),
    createElement("span", "muted", summary.join(" · ")),
    ...(cell.isDraining ? [createBadge("draining", "accent")] : []),
    ...createProblemBadges([cell]),
    ...cell.maintenances.map(({ machine, zone, remainingSeconds }) =>
      createBadge(`${zone ? `zone ${zone}` : `machine ${machine}`} is in maintenance for ${Math.ceil(remainingSeconds / 60)} more min`, "accent")),
    ...cell.inconsistentRangeIds.map((id) => createBadge(`range ${id} differs between replicas`, "critical")),
    ...cell.criticalDomains.map(({ isZone, name, rangeCount }) =>
      createBadge(`losing ${isZone ? "zone" : "machine"} ${name || "-"} stops ${formatCount(rangeCount, "range")}`, "warning")),
  );
  const createColumn = (title, roles, isUnknown, getContent) =>
    [title, "number", (node) => (!roles.includes(node.role) ? "" : isUnknown(node) ? unknown : getContent(node))];
  // The rates of a node that is down are those of its last report.
  const lacksRates = (node) => cell.error || !node.isUp;
  const createRateColumn = (title, roles, field) => createColumn(title, roles, lacksRates, (node) => formatRate(node[field]));
  const nodes = cell.nodes.toSorted((left, right) =>
    roleOrder.indexOf(left.role) - roleOrder.indexOf(right.role) || left.name.localeCompare(right.name, "en", { numeric: true }));
  const table = createTable([
    ["Node", "", (node) => node.name],
    ["Role", "muted", (node) => node.role],
    ["State", "", (node) => (node.isInMaintenance
      ? createBadge(node.isUp ? "in maintenance" : "stopped for maintenance", "accent")
      : createBadge(node.state, severityByState[node.state] ?? "muted"))],
    ["Address", "code muted", (node) => node.address],
    ["Location", "muted", (node) => [node.zone, node.machine].filter(Boolean).join(" / ")],
    createColumn("Ranges", ["store", "witness"], () => lacksRanges, (node) => node.rangeCount),
    createColumn("Leaders", ["store"], () => lacksRanges, (node) => node.leaderCount),
    createColumn("Stored", ["store"], () => cell.error, (node) => formatBytes(Number(node.storedBytes))),
    createRateColumn("Reads/s", ["store", "cache"], "readsPerSecond"),
    createRateColumn("Writes/s", ["store", "cache"], "writesPerSecond"),
    createColumn("Hit rate", ["cache"], lacksRates, (node) => formatPercent(node.lookupsPerSecond > 0 ? node.cacheHitRate : null)),
    createRateColumn("Shed/s", ["store", "cache"], "shedPerSecond"),
    createRateColumn("Errors/s", ["cache"], "errorsPerSecond"),
  ], nodes, (node) => `${node.id} ${node.address}`);
  const section = createElement("section", "", heading, createElement("div", "wide", table));
  section.dataset.key = cell.cell;
  return section;
}
