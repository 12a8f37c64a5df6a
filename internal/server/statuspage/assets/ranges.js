import { createBadge, createElement, createPath, createTable } from "./elements.js";
import { formatBytes, formatRate, unknown } from "./format.js";

const badgesByState = {
  unreported: ["no store answers", "critical"],
  unavailable: ["no quorum", "critical"],
  leaderless: ["no leader", "critical"],
  "under-replicated": ["under-replicated", "warning"],
  "under-witnessed": ["under-witnessed", "warning"],
  "at-risk": ["at risk", "warning"],
  healthy: ["healthy", "good"],
};

const isReported = (range) => range.id !== "0";
const createColumn = (title, className, getContent) => [title, className, (range) => (isReported(range) ? getContent(range) : unknown)];

function createVoterList({ voters, downNodes }) {
  const names = voters.map((name) => (downNodes?.includes(name) ? createElement("s", "critical", name) : name));
  return createElement("span", "", ...names.flatMap((name) => [", ", name]).slice(1));
}

const columns = {
  id: createColumn("Range", "code", (range) => range.id),
  cell: createColumn("Cell", "", (range) => range.cell),
  start: ["From", "code key", (range) => createPath(range.start)],
  end: ["To", "code key", (range) => createPath(range.end)],
  buckets: ["Busy buckets", "code key", (range) => range.buckets.join(", ")],
  state: ["State", "", (range) => createBadge(...badgesByState[range.state])],
  leader: createColumn("Leader", "", (range) => range.leader || "none"),
  voters: createColumn("Voters", "", createVoterList),
  downNodes: createColumn("Down", "critical", (range) => range.downNodes?.join(", ") ?? ""),
  size: ["Size", "number", (range) => formatBytes(range.sizeBytes)],
  reads: ["Reads/s", "number", (range) => formatRate(range.readsPerSecond)],
  writes: ["Writes/s", "number", (range) => formatRate(range.writesPerSecond)],
};

/** columnNames are keys of columns. */
export const createRangeTable = (ranges, ...columnNames) =>
  createTable(columnNames.map((name) => columns[name]), ranges, (range) => range.start);
