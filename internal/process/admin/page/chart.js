// A line chart of the timeline's points, with checkpoints shaded behind it.

import { clock } from "./format.js";

const margin = { left: 58, right: 6, top: 8, bottom: 20 };

function shape(name, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) node.setAttribute(key, value);
  node.append(...children);
  return node;
}

// series is a list of {field, name, tone, area}. limit, if given, is drawn and
// sets the scale.
export function drawChart(svg, points, { series, format, limit = undefined }) {
  const { width, height } = svg.getBoundingClientRect();
  const step = (width - margin.left - margin.right) / points.length;
  const highest = Math.max(...series.flatMap(s => points.map(p => p[s.field] ?? 0)));
  const top = limit ? Math.max(limit, highest) : roundUp(highest);
  const x = i => margin.left + (i + 0.5) * step;
  const y = value => margin.top + (1 - value / top) * (height - margin.top - margin.bottom);

  const level = (value, kind) => shape("line", { class: kind, x1: margin.left, x2: width - margin.right, y1: y(value), y2: y(value) });
  const column = (i, kind, ...children) =>
    shape("rect", { class: kind, x: x(i) - step / 2, width: step, y: y(top), height: y(0) - y(top), "shape-rendering": "crispEdges" }, ...children);
  const levels = [0, 1, 2, 3, 4].map(quarter => top * quarter / 4);
  const tickSeconds = points.length > 60 ? 60 : 15;
  const isTick = (p, i) => p.t % tickSeconds === 0 && x(i) < width - 28;

  svg.replaceChildren(
    ...points.flatMap((p, i) => p.checkpoint ? column(i, "band") : []),
    ...levels.map(value => level(value, value === limit ? "limit" : "grid")),
    ...levels.map(value => shape("text", { x: margin.left - 8, y: y(value) + 4, "text-anchor": "end" }, value ? format(value) : "0")),
    ...points.flatMap((p, i) => isTick(p, i) ? shape("text", { x: x(i), y: height - 4, "text-anchor": "middle" }, clock(p.t)) : []),
    ...series.toReversed().flatMap(s => paths(points, s, x, y)),
    ...points.map((p, i) => column(i, "probe", shape("title", {}, describe(p, series, format)))),
  );
}

// A second without a value breaks the line, so that an outage shows as one.
function paths(points, { field, tone, area }, x, y) {
  const runs = [[]];
  points.forEach((p, i) => Number.isFinite(p[field]) ? runs.at(-1).push([x(i), y(p[field])]) : runs.push([]));
  return runs.filter(run => run.length).flatMap(run => {
    const d = `M${run[0]}L${run.join("L")}`;
    const line = shape("path", { class: `line ${tone}`, d });
    return area ? [shape("path", { class: `area ${tone}`, d: `${d}V${y(0)}H${run[0][0]}Z` }), line] : line;
  });
}

function describe(point, series, format) {
  return [clock(point.t), ...series.map(s => `${s.name}: ${format(point[s.field])}`)].join("\n");
}

// The next number whose quarters are round.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value || 4));
  return [1, 1.2, 1.6, 2, 2.4, 3.2, 4, 6, 8, 10].map(n => n * power).find(top => top >= (value || 4));
}
