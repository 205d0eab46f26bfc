// Line plots. A point is [x, y], and a y of null leaves a gap.

import { formatTime } from "./dom.js";

const PLOT = { width: 300, height: 130, left: 54, right: 296, top: 8, bottom: 112 };
const MAX_LINEAR_RATIO = 100; // Of the largest magnitude to the smallest above 0. Beyond it, a linear axis flattens the small ones.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 });
export const formatCompact = (value) => (value && Math.abs(value) < 0.01 ? Number(value.toPrecision(4)).toExponential() : compactFormat.format(value));

function createShape(name, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) shape.setAttribute(key, value);
  shape.append(...children);
  return shape;
}

function computeRangeFromZero(values) {
  const peak = Math.max(0, ...values) || 1;
  const step = 10 ** Math.floor(Math.log10(peak));
  return [0, 2 * step * Math.ceil(peak / step / 2)];
}

export function computeFittedRange(values) {
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const step = 2 * 10 ** Math.floor(Math.log10(Math.max(high - low, Math.abs(high) / 100) / 4 || 1));
  return [step * Math.floor(low / step), step * (Math.floor(high / step) + 1)];
}

// Returns null if a linear axis suffices. With a zero or a negative value, the axis is linear near 0.
function createLogAxis(values) {
  const magnitudes = values.map(Math.abs).filter(Boolean);
  const unit = Math.min(...magnitudes);
  if (!(Math.max(...magnitudes) > MAX_LINEAR_RATIO * unit)) return null;
  const [minValue, maxValue] = [Math.min(...values), Math.max(...values)];
  if (minValue > 0) {
    return { toAxis: Math.log10, fromAxis: (exponent) => 10 ** exponent, range: [Math.floor(Math.log10(minValue)), Math.ceil(Math.log10(maxValue))] };
  }
  const toAxis = (value) => Math.asinh(value / unit);
  return { toAxis, fromAxis: (position) => unit * Math.sinh(position), range: [toAxis(minValue), toAxis(maxValue)] };
}

export function createPlot(title, points, { formatX = formatTime, computeRange = computeRangeFromZero, allowsLogScale = false } = {}) {
  const positions = points.map(([x]) => x);
  const [start, end] = [Math.min(...positions), Math.max(...positions)];
  const values = points.map(([, y]) => y).filter((y) => y !== null);
  const logAxis = allowsLogScale ? createLogAxis(values) : null;
  const { toAxis, fromAxis, range } = logAxis ?? { toAxis: Number, fromAxis: Number, range: computeRange(values) };
  const [low, high] = range;
  const scaleX = (x) => PLOT.left + ((PLOT.right - PLOT.left) * (x - start)) / (end - start || 1);
  const scaleY = (y) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * (y - low)) / (high - low);
  const segments = points.map(([x, y], index) => {
    if (y === null) return "";
    const point = `${scaleX(x)},${scaleY(toAxis(y))}`;
    return points[index - 1]?.[1] == null ? `M${point}h0` : `L${point}`;
  });
  const gridLines = [low, (low + high) / 2, high].flatMap((y) => [
    createShape("path", { class: "axis", d: `M${PLOT.left},${scaleY(y)}H${PLOT.right}` }),
    createShape("text", { x: PLOT.left - 5, y: scaleY(y) + 3, "text-anchor": "end" }, formatCompact(fromAxis(y))),
  ]);
  return createShape(
    "svg",
    { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img", "aria-label": title },
    ...gridLines,
    createShape("text", { x: PLOT.left, y: PLOT.height - 3 }, formatX(start)),
    createShape("text", { x: PLOT.right, y: PLOT.height - 3, "text-anchor": "end" }, end > start ? formatX(end) : ""),
    createShape("path", { class: values.length === 1 ? "series single" : "series", d: segments.join("") }),
    createShape("text", { x: PLOT.left + 4, y: PLOT.top + 11 }, logAxis ? "log scale" : ""),
  );
}
