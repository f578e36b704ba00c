// Polls /status once a second and redraws the page.

import { hotKeyRows, replicaCard } from "./cards.js";
import { drawChart } from "./chart.js";
import { followerRow } from "./followers.js";
import { bytes, count, millis, percent, shortCount } from "./format.js";
import { chosenGroup, groupLink } from "./groups.js";
import { refusedKeyRows, tenantRow } from "./tenants.js";
import { Timeline, keptSeconds } from "./timeline.js";

const byId = id => document.getElementById(id);
const timeline = new Timeline();
let shownSeconds = 60;
let view;
let heardAtMillis = -Infinity;

async function poll() {
  // A sleeping tab asks for what it missed.
  const seconds = Math.min(keptSeconds, Math.ceil((Date.now() - heardAtMillis) / 1000) + 2);
  try {
    // Built on the origin, because fetch refuses an address with a password in it.
    const url = new URL(`status?seconds=${seconds}&group=${chosenGroup}`, location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(5000) });
    if (!response.ok) throw new Error(await response.text());
    const whole = await response.json();
    view = whole.groups ? { ...whole.groups[chosenGroup] ?? whole.groups[0], tenants: whole.tenants } : whole;
    byId("groups").replaceChildren(...(whole.groups ?? []).map(groupLink));
    heardAtMillis = Date.now();
    timeline.add(view);
    showHealth(whole.health, whole.summary);
    draw();
  } catch (error) {
    showHealth("unreachable", `${location.host}: ${error.message}`);
  }
  setTimeout(poll, 1000);
}

function showHealth(health, summary) {
  const line = byId("health");
  line.className = line.firstChild.textContent = health;
  line.lastChild.textContent = summary;
  document.title = `Tallyhouse: ${health}`;
  document.body.classList.toggle("stale", health === "unreachable");
}

function draw() {
  if (!view) return;
  const reports = view.replicas.flatMap(member => member.report ?? []);
  const best = reports.find(report => report.ready) ?? reports[0];
  drawFigures(timeline.span(timeline.end, 5), best);
  drawCharts(timeline.points(shownSeconds), best);
  byId("replicas").replaceChildren(...view.replicas.map(member => replicaCard(member, view.diagnosis.causes ?? [])));
  byId("followers").hidden = !view.followers;
  byId("follower-rows").replaceChildren(...(view.followers ?? []).map(followerRow));
  drawTenants(view.tenants ?? {});
  byId("hot-keys").replaceChildren(...hotKeyRows(best?.hot_keys ?? []));
  byId("cluster").textContent = best ? [`cluster ${best.cluster}`, ...view.versions.lines ?? []].join(" · ") : "";
}

function drawFigures(recent, report) {
  byId("rate").textContent = count(recent.applied);
  byId("p99").textContent = millis(recent.p99);
  byId("in-time").textContent = percent(recent.inTimeShare, 2);
  byId("fast").textContent = percent(recent.fastShare, 1);
  byId("keys").textContent = count(report?.keys);
}

function drawTenants({ all = [], most_refused = [], notes = [] }) {
  byId("tenants").hidden = all.length === 0;
  byId("tenant-rows").replaceChildren(...all.map(tenantRow));
  byId("tenants-note").textContent = notes.join("; ");
  byId("refused-keys").replaceChildren(...refusedKeyRows(most_refused));
}

function drawCharts(points, report) {
  drawChart(byId("rate-chart"), points, {
    format: shortCount,
    series: [
      { field: "applied", name: "applied", tone: "blue", area: true },
      { field: "classic", name: "classic ballot", tone: "violet" },
      { field: "failed", name: "errors", tone: "red" },
    ],
  });
  drawChart(byId("latency-chart"), points, {
    format: millis,
    series: [{ field: "p50", name: "median", tone: "green", area: true }, { field: "p99", name: "p99", tone: "violet" }],
  });
  drawChart(byId("log-chart"), points, {
    format: bytes,
    limit: report?.max_history_bytes,
    series: [{ field: "unsavedLog", name: "unsaved log", tone: "blue", area: true }],
  });
}

const spanButtons = document.querySelector("nav").querySelectorAll("button");
for (const button of spanButtons) {
  button.addEventListener("click", () => {
    shownSeconds = Number(button.dataset.seconds);
    spanButtons.forEach(other => other.setAttribute("aria-pressed", String(other === button)));
    draw();
  });
}
addEventListener("resize", draw);
poll();
