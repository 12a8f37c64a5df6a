const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const timeFormat = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });
const byteUnits = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

/** Stands for a figure that is not known, which is null in a report. */
export const unknown = "?";

export const formatRate = (rate) => (rate === null ? unknown : compactFormat.format(Math.round(rate)));
export const formatPercent = (share) => (share === null ? "–" : `${(share * 100).toFixed(1)}%`);
export const formatTime = (unixMilliseconds) => timeFormat.format(Number(unixMilliseconds));
export const formatCount = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

export function formatBytes(byteCount) {
  if (byteCount === null) return unknown;
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), byteUnits.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${byteUnits[exponent]}`;
}
