import { formatCount, formatRate, formatTime } from "./format.js";

const palette = [[13, 17, 38], [56, 26, 104], [140, 41, 129], [222, 73, 104], [254, 159, 109], [252, 240, 178]];
const layout = { labelHeight: 16, timeAxisHeight: 22, legendWidth: 64, timeLabelWidth: 130 };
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
    const maxLoad = this.#drawCells(context);
    this.#drawLabels(context, maxLoad);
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

  #drawCells(context) {
    const { left, right, bottom, intervals } = this.#plot;
    const measure = this.#measure.value;
    const loads = this.#report.columns.map(({ reads, writes }) =>
      reads.map((readRate, index) => (measure === "writes" ? 0 : readRate) + (measure === "reads" ? 0 : writes[index])));
    const maxLoad = Math.max(100, ...loads.map((column) => Math.max(...column)));
    context.fillStyle = "rgb(128 140 155 / 12%)";
    context.fillRect(left, 0, right - left, bottom);
    loads.forEach((column, columnIndex) => {
      const [from, to] = intervals[columnIndex];
      column.forEach((load, rowIndex) => {
        const top = this.#getRowTop(rowIndex);
        context.fillStyle = getColor(Math.sqrt(load / maxLoad));
        context.fillRect(from, top, to - from, this.#getRowTop(rowIndex + 1) - top);
      });
    });
    for (let y = 0; y < bottom; y++) {
      context.fillStyle = getColor(1 - y / bottom);
      context.fillRect(right + 12, y, 8, 1);
    }
    return maxLoad;
  }

  #drawLabels(context, maxLoad) {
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
    const maxLength = Math.floor((left - 10) / context.measureText("0").width);
    let nextLabelTop = 0;
    this.#report.rows.forEach((row, rowIndex) => {
      const top = this.#getRowTop(rowIndex);
      if (top < nextLabelTop || top > bottom - 10) return;
      context.fillText(row.start.length > maxLength ? `${row.start.slice(0, maxLength - 1)}…` : row.start, left - 10, top);
      context.fillRect(left - 6, top, 6, 1);
      nextLabelTop = top + layout.labelHeight;
    });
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
          `${formatCount(row.rangeCount, "range")} from ${row.start} to ${row.end}`,
        ].join("  ·  ")
      : "Point at the map for keys and rates. History is recorded while this page is open.";
  }
}
