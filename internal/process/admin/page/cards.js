// The replicas and the hottest keys. Text from the server goes in as text
// nodes only, never as markup.

import { bytes, count, duration, millis, percent } from "./format.js";
import { lateMillis, sum } from "./timeline.js";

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

// The mean of some histograms' waits, in milliseconds.
function meanMillis(histograms) {
  return sum(histograms.map(h => h.sum_micros)) / sum(histograms.flatMap(h => h.counts)) / 1000;
}

// What the replica has waited for in the last few seconds. A full bar is a late answer.
function waitMeters({ waits, peers }, slowParts) {
  if (!waits) return [];
  const tripMillis = (peers ?? []).map(({ id }) => meanMillis(waits.flatMap(w => w.round_trips?.[id] ?? [])));
  // The middle one, so that one far peer does not show on every card.
  const heard = tripMillis.filter(Number.isFinite).toSorted((a, b) => a - b);
  return [
    ["disk", "sync", meanMillis(waits.map(w => w.syncs))],
    ["link", "round trip", heard[(heard.length - 1) >> 1]],
    ["cores", "wait for a core", meanMillis(waits.map(w => w.cores))],
  ].map(([part, label, mean]) => meter(label, millis(mean), mean / lateMillis, slowParts.includes(part) ? "red" : ""));
}

function details({ report, state, lag, error, notes = [] }, slowParts) {
  const remarks = notes.map(note => element("small", "note", note));
  if (!report) {
    const heard = state === "down" ? "No other replica hears from it." : `As its peers see it: ${count(lag)} behind.`;
    return [element("small", "", heard), element("small", "", error ?? ""), ...remarks];
  }
  return [
    element("small", "", `up ${duration(report.uptime_seconds)} · ${count(lag)} behind`),
    element("small", "", `version ${report.version}`),
    report.catch_up && state !== "waiting" ? catchUpMeter(report.catch_up) : roomMeter(report),
    boundMeter("disk", report.disk_bytes, report.max_disk_bytes),
    boundMeter("memory", report.resident_bytes, report.max_memory_bytes),
    backlogMeter(report),
    ...waitMeters(report, slowParts),
    checkpointLine(report),
    element("small", "", `all keys checked ${duration(report.scrub_age_seconds)} ago`),
    ...remarks,
  ];
}

export function replicaCard(member, causes) {
  const slowParts = causes.filter(cause => cause.replica === member.id).map(cause => cause.part);
  const name = element("a", "", `Replica ${member.id}`);
  if (member.report) name.href = `//${member.http}/`;
  const tone = member.state.replace(" ", "-");
  const heading = element("h2", "", name, element("span", "state", member.state));
  return element("article", slowParts.length ? `${tone} slow` : tone, heading, element("small", "", member.peer ?? ""), ...details(member, slowParts));
}

export function hotKeyRows(hotKeys) {
  const hottest = hotKeys.toSorted((a, b) => b.share - a.share).slice(0, 10);
  return hottest.map(({ key, share }) => element("li", "", meter(element("code", "", key), percent(share, 1), share / hottest[0].share)));
}
