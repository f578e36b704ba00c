// The replicas and the hottest keys. Text from the server goes in as text
// nodes only, never as markup.

import { bytes, count, duration, percent } from "./format.js";

export function element(name, className, ...children) {
  const node = document.createElement(name);
  if (className) node.className = className;
  node.append(...children);
  return node;
}

export function meter(label, value, share, tone = "") {
  const fill = element("i");
  fill.style.width = `${100 * Math.min(share || 0, 1)}%`;
  return element("div", `meter ${tone}`, element("p", "", element("span", "", label), element("span", "", value)), element("div", "", fill));
}

function boundMeter(label, used, bound) {
  return meter(label, `${bytes(used)} of ${bytes(bound)}`, used / bound);
}

function catchUpMeter({ stage, done, total, seconds_left, not_gaining }) {
  const left = not_gaining ? ", not gaining" : seconds_left >= 1 ? `, ${duration(seconds_left)} left` : "";
  return meter(stage, total ? percent(done / total) + left : "", done / total, "amber");
}

export const fullnessTone = share => share >= 0.95 ? "red" : share >= 0.8 ? "amber" : "";

function roomMeter({ fullness }) {
  return meter("room for keys", `${percent(fullness)} taken`, fullness, fullnessTone(fullness));
}

function checkpointLine(report) {
  const newest = report.checkpoint_id
    ? [`checkpoint ${report.checkpoint_id} · `, element("code", "", report.checkpoint_digest.slice(0, 8))]
    : ["no checkpoint yet"];
  return element("small", "", ...newest, report.checkpoint_active ? " · merging" : "");
}

function backlogMeter({ merge_backlog, merge_backlog_bytes }) {
  return meter("to merge", bytes(merge_backlog_bytes), merge_backlog, merge_backlog >= 0.9 ? "amber" : "");
}

function details({ report, state, lag, error, notes = [] }) {
  if (!report) {
    const heard = state === "down" ? "No other replica hears from it." : `As its peers see it: ${count(lag)} behind.`;
    return [element("small", "", heard), element("small", "", error ?? "")];
  }
  return [
    element("small", "", `up ${duration(report.uptime_seconds)} · ${count(lag)} behind`),
    element("small", "", `version ${report.version}`),
    report.catch_up ? catchUpMeter(report.catch_up) : roomMeter(report),
    boundMeter("disk", report.disk_bytes, report.max_disk_bytes),
    boundMeter("memory", report.resident_bytes, report.max_memory_bytes),
    backlogMeter(report),
    checkpointLine(report),
    element("small", "", `all keys checked ${duration(report.scrub_age_seconds)} ago`),
    ...notes.map(note => element("small", "", note)),
  ];
}

export function replicaCard(member) {
  const name = element("a", "", `Replica ${member.id}`);
  if (member.report) name.href = `//${member.http}/`;
  const heading = element("h2", "", name, element("span", "state", member.state));
  return element("article", member.state.replace(" ", "-"), heading, ...details(member));
}

export function hotKeyRows(hotKeys) {
  const hottest = hotKeys.toSorted((a, b) => b.share - a.share).slice(0, 10);
  return hottest.map(({ key, share }) => element("li", "", meter(element("code", "", key), percent(share, 1), share / hottest[0].share)));
}
