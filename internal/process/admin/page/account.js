// Looks up the account that the page's address names. The API decides what the viewer may see.

import { element } from "./cards.js";

const exact = n => n.toLocaleString("en");
const when = ms => new Date(Number(ms)).toISOString().replace("T", " ").replace(/\.\d+Z$/, " UTC");

// A total can have more digits than a Number keeps.
const keepDigits = (_, value, context = undefined) => typeof value === "number" && context ? BigInt(context.source) : value;

async function fetchLevel(path) {
  // Built on the origin, because fetch refuses an address with a password in it.
  const url = new URL(`v1/account?${new URLSearchParams({ path })}`, location.origin + location.pathname);
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(5000) });
    const body = JSON.parse(await response.text(), keepDigits);
    return { path, account: body.account, problem: body.message, denied: response.status === 403 };
  } catch (error) {
    return { path, problem: error.message };
  }
}

function facts(title, rows) {
  const lines = rows.map(([label, value, tone = ""]) => element("tr", "", element("th", "", label), element("td", "", element("b", tone, value))));
  return element("div", "", element("h3", "", title), rows.length ? element("table", "", element("tbody", "", ...lines)) : element("small", "", "none"));
}

const amount = ([label, n]) => [label, exact(n)];
const option = ([name, value]) => [name, name === "from" ? when(value) : value];
const room = ([label, n]) => [label, exact(n), n > 0 ? "" : "red"];

function moneyFacts({ available, allowance_left, promotions, balance, held }) {
  return facts("Money", [
    room(["available", available]),
    amount(["allowance left", allowance_left]),
    ...promotions.map(({ left, expires_ms }) => amount([`promotion until ${when(expires_ms)}`, left])),
    amount(["balance", balance]),
    amount(["held", held]),
  ]);
}

const reasons = { money: "not enough money", suspended: "suspended", calls: "too many open calls" };

function refusalRow({ limit, level, first_ms, last_ms, count }) {
  const where = Number(level) === 1 ? "the customer" : `level ${level}`;
  return element("tr", "", element("th", "", reasons[limit] ?? `over ${limit}`), ...[where, exact(count), when(first_ms), when(last_ms)].map(text => element("td", "", text)));
}

function refusalTable(refusals) {
  const head = element("tr", "", element("td", ""), ...["at", "times", "first", "last"].map(name => element("th", "", name)));
  const table = element("table", "", element("thead", "", head), element("tbody", "", ...refusals.toReversed().map(refusalRow)));
  return element("div", "refusals scrolls", element("h3", "", "Why it was refused"), refusals.length ? table : element("small", "", "It has not been."));
}

function levelFigure({ path, account, problem }) {
  const caption = (...notes) => element("figcaption", "", element("h2", "", element("code", "", path)), ...notes);
  if (!account) return element("figure", "", caption(element("small", "problem", problem ?? "There is no such customer.")));
  const isCustomer = "totals" in account;
  const notes = [account.tier ? `tier ${account.tier}` : "no tier", ...isCustomer ? [`period ${when(account.start)} to ${when(account.end)}`] : []];
  return element("figure", "",
    caption(account.options.suspended ? element("span", "state red", "suspended") : "", element("small", "", notes.join(" · "))),
    element("div", "facts",
      isCustomer ? moneyFacts(account) : "",
      facts("Left in its limits", Object.entries(account.left).map(room)),
      facts("Used in this period", [...Object.entries(account.used), ["open calls", account.calls]].map(amount)),
      facts("Its own options", Object.entries(account.options).map(option)),
      isCustomer ? refusalTable(account.refusals) : ""));
}

// Any level above may be the one that refuses, so those are shown too, if the viewer may see them.
async function lookUp(path) {
  const names = path.split("/", 5);
  const levels = await Promise.all(names.map((_, i) => fetchLevel(names.slice(0, i + 1).join("/"))));
  const own = levels.at(-1);
  const shown = own.account ? levels.filter(level => !level.denied) : [own];
  document.getElementById("account-levels").replaceChildren(...shown.map(levelFigure));
}

const asked = new URLSearchParams(location.search).get("account")?.trim();
if (asked) {
  document.forms[0].account.value = asked;
  lookUp(asked.replace(/\/$/, ""));
}
