import { formatCount, formatRate, formatTime } from "./format.js";

const palette = [[13, 17, 38], [56, 26, 104], [140, 41, 129], [222, 73, 104], [254, 159, 109], [252, 240, 178]];
const layout = { labelHeight: 16, timeAxisHeight: 22, legendWidth: 64, timeLabelWidth: 130 };
const unknownColor = "rgb(128 140 155 / 55%)";
const minHotShare = 0.05;
const minTimeSpanMilliseconds = 60_000;

/** Returns the color of an intensity from 0 to 1. */
function getColor(intensity) {
  const position = intensity * (palette.length - 1);
  const index = Math.min(Math.floor(position), palette.length - 2);
  const channels = palette[index].map((low, channel) => low + (palette[index + 1][channel] - low) * (position - index));
  return `rgb(${channels.join(" ")})`;
}

/** Returns the times at the left and right edges of the charts. */
export function getTimeAxis(report) {
  const end = report.columns.at(-1).unixMilliseconds;
  return { start: Math.min(report.columns[0].unixMilliseconds, end - minTimeSpanMilliseconds), end };
}

/** Heatmap draws load with keys from top to bottom and time from left to right. */
export class Heatmap {
  #canvas;
  #readout;
  #measure;
  #report = null;
  /** The plot area in CSS pixels, and the interval of x that each column covers. */
  #plot = null;

  constructor(canvas, readout, measure) {
    this.#canvas = canvas;
    this.#readout = readout;
    this.#measure = measure;
    measure.addEventListener("change", () => this.draw(this.#report));
    window.addEventListener("resize", () => this.draw(this.#report));
    canvas.addEventListener("pointermove", (event) => this.#describePoint(event.offsetX, event.offsetY));
    this.#describePoint(0, 0);
  }

  draw(report) {
    if (report === null) return;
    this.#report = report;
    const canvas = this.#canvas;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const context = canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    this.#plot = this.#computePlot();
    const loads = this.#computeLoads();
    const maxLoad = Math.max(100, ...loads.map((column) => Math.max(...column)));
    this.#drawCells(context, loads, maxLoad);
    this.#drawAxes(context, maxLoad);
    this.#drawRowLabels(context, report.rows.map((_, rowIndex) => Math.max(...loads.map((column) => column[rowIndex]))), maxLoad);
  }

  #computePlot() {
    const { columns, intervalMilliseconds } = this.#report;
    const { start, end } = getTimeAxis(this.#report);
    const left = Math.round(this.#canvas.clientWidth * 0.22);
    const right = this.#canvas.clientWidth - layout.legendWidth;
    const getX = (time) => Math.round(left + (right - left) * Math.max(0, (time - start) / (end - start)));
    // A column extends back to the previous sample, unless no page was open in between.
    const intervals = columns.map(({ unixMilliseconds }, index) => [
      getX(Math.max(columns[index - 1]?.unixMilliseconds ?? 0, unixMilliseconds - 3 * intervalMilliseconds)),
      getX(unixMilliseconds),
    ]);
    return { left, right, bottom: this.#canvas.clientHeight - layout.timeAxisHeight, intervals };
  }

  #getRowTop(rowIndex) {
    return Math.round((this.#plot.bottom * rowIndex) / this.#report.rows.length);
  }

  #computeLoads() {
    const measure = this.#measure.value;
    return this.#report.columns.map(({ reads, writes }) =>
      reads.map((readRate, index) => (measure === "writes" ? 0 : readRate) + (measure === "reads" ? 0 : writes[index])));
  }

  #drawCells(context, loads, maxLoad) {
    const { left, right, bottom, intervals } = this.#plot;
    context.fillStyle = "rgb(128 140 155 / 12%)";
    context.fillRect(left, 0, right - left, bottom);
    loads.forEach((column, columnIndex) => {
      const [from, to] = intervals[columnIndex];
      column.forEach((load, rowIndex) => {
        const top = this.#getRowTop(rowIndex);
        const isUnknown = load === 0 && this.#report.columns[columnIndex].isUnknown[rowIndex];
        context.fillStyle = isUnknown ? unknownColor : getColor(Math.sqrt(load / maxLoad));
        context.fillRect(from, top, to - from, this.#getRowTop(rowIndex + 1) - top);
      });
    });
    for (let y = 0; y < bottom; y++) {
      context.fillStyle = getColor(1 - y / bottom);
      context.fillRect(right + 12, y, 8, 1);
    }
  }

  #drawAxes(context, maxLoad) {
    const { left, right, bottom } = this.#plot;
    const style = getComputedStyle(this.#canvas);
    context.font = `${style.fontSize} ${style.fontFamily}`;
    context.fillStyle = style.color;
    context.textBaseline = "top";
    for (const intensity of [0, 0.25, 0.5, 0.75, 1]) {
      context.fillText(formatRate(maxLoad * intensity ** 2), right + 25, (1 - intensity) * (bottom - 10));
    }
    context.fillText("ops/s", right + 12, bottom + 8);

    context.textAlign = "right";
    const { start, end } = getTimeAxis(this.#report);
    for (let x = right; x > left + layout.timeLabelWidth / 2; x -= layout.timeLabelWidth) {
      context.fillText(formatTime(start + ((end - start) * (x - left)) / (right - left)), x, bottom + 8);
    }
  }

  /**
   * Labels the busiest rows first, so that a neighbour's label never stands beside a hot row. A hot
   * row is named after its busiest bucket, because its start key may be in an earlier one.
   */
  #drawRowLabels(context, loads, maxLoad) {
    const { left, bottom } = this.#plot;
    const { rows } = this.#report;
    const maxLength = Math.floor((left - 10) / context.measureText("0").width);
    const isHot = (rowIndex) => loads[rowIndex] >= maxLoad * minHotShare;
    const getPriority = (rowIndex) => (isHot(rowIndex) ? loads[rowIndex] : 0);
    const usedCenters = [];
    context.textBaseline = "middle";
    for (const rowIndex of [...rows.keys()].sort((first, second) => getPriority(second) - getPriority(first))) {
      const center = (this.#getRowTop(rowIndex) + this.#getRowTop(rowIndex + 1)) / 2;
      const labelCenter = Math.min(Math.max(center, layout.labelHeight / 2), bottom);
      if (usedCenters.some((used) => Math.abs(used - labelCenter) < layout.labelHeight)) continue;
      usedCenters.push(labelCenter);
      const { start, buckets: [bucket] } = rows[rowIndex];
      const label = isHot(rowIndex) && bucket && !start.startsWith(`${bucket}/`) ? `${bucket}/…` : start;
      context.fillText(label.length > maxLength ? `${label.slice(0, maxLength - 1)}…` : label, left - 10, labelCenter);
      context.fillRect(left - 6, Math.floor(center), 6, 1);
    }
  }

  #describePoint(x, y) {
    const column = this.#report?.columns[this.#plot.intervals.findIndex(([from, to]) => from <= x && x < to)];
    const rowIndex = column && Math.floor((y / this.#plot.bottom) * this.#report.rows.length);
    const row = this.#report?.rows[rowIndex];
    this.#readout.textContent = row
      ? [
          formatTime(column.unixMilliseconds),
          `${formatRate(column.reads[rowIndex])} reads/s`,
          `${formatRate(column.writes[rowIndex])} writes/s`,
          ...(column.isUnknown[rowIndex] ? ["plus an unknown load"] : []),
          `${formatCount(row.rangeCount, "range")} from ${row.start} to ${row.end}`,
          ...(row.buckets.length > 0 ? [`busy buckets: ${row.buckets.join(", ")}`] : []),
        ].join("  ·  ")
      : "Point at the map for keys and rates. Grey is unknown. History is recorded while this page is open.";
  }
}
