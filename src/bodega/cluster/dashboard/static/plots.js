// Line plots. A point is [x, y], and a y of null leaves a gap.

import { formatTime } from "./dom.js";

const PLOT = { width: 300, height: 130, left: 44, right: 296, top: 8, bottom: 112 };
const MAX_MEDIAN_RATIO = 10; // An outlier exceeds the median magnitude by more than this factor.

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 4 });
export const formatCompact = (value) => (value && Math.abs(value) < 0.01 ? value.toExponential(1) : compactFormat.format(value));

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

// A point that only one member has reported may have any value, which must not flatten the others.
function removeOutliers(values) {
  const median = values.map(Math.abs).sort((first, second) => first - second)[(values.length - 1) >> 1];
  return values.filter((value) => !median || Math.abs(value) <= MAX_MEDIAN_RATIO * median);
}

export function computeFittedRange(values) {
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const step = 2 * 10 ** Math.floor(Math.log10(Math.max(high - low, Math.abs(high) / 100) / 4 || 1));
  return [step * Math.floor(low / step), step * (Math.floor(high / step) + 1)];
}

export function createPlot(title, points, { formatX = formatTime, computeRange = computeRangeFromZero, clipsOutliers = false } = {}) {
  const positions = points.map(([x]) => x);
  const [start, end] = [Math.min(...positions), Math.max(...positions)];
  const values = points.map(([, y]) => y).filter((y) => y !== null);
  const [low, high] = computeRange(clipsOutliers ? removeOutliers(values) : values);
  const clipY = (y) => Math.min(high, Math.max(low, y));
  const scaleX = (x) => PLOT.left + ((PLOT.right - PLOT.left) * (x - start)) / (end - start || 1);
  const scaleY = (y) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * (clipY(y) - low)) / (high - low);
  const segments = points.map(([x, y], index) => {
    if (y === null) return "";
    const point = `${scaleX(x)},${scaleY(y)}`;
    return points[index - 1]?.[1] == null ? `M${point}h0` : `L${point}`;
  });
  const gridLines = [low, (low + high) / 2, high].flatMap((y) => [
    createShape("path", { class: "axis", d: `M${PLOT.left},${scaleY(y)}H${PLOT.right}` }),
    createShape("text", { x: PLOT.left - 5, y: scaleY(y) + 3, "text-anchor": "end" }, formatCompact(y)),
  ]);
  const clipMarkers = points
    .filter(([, y]) => y !== null && Math.abs(y - clipY(y)) > (high - low) / 100)
    .map(([x, y]) => createShape("circle", { class: "clipped", cx: scaleX(x), cy: scaleY(y), r: 3 }, createShape("title", {}, `${y}, outside the axis`)));
  return createShape(
    "svg",
    { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img", "aria-label": title },
    ...gridLines,
    createShape("text", { x: PLOT.left, y: PLOT.height - 3 }, formatX(start)),
    createShape("text", { x: PLOT.right, y: PLOT.height - 3, "text-anchor": "end" }, end > start ? formatX(end) : ""),
    createShape("path", { class: values.length === 1 ? "series single" : "series", d: segments.join("") }),
    ...clipMarkers,
  );
}
