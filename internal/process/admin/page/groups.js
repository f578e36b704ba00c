// The groups of a store. The rest of the page shows the one that is chosen.

import { element } from "./cards.js";
import { count } from "./format.js";

export const chosenGroup = Number(new URLSearchParams(location.search).get("group")) || 0;

export function groupLink(group, number) {
  const figure = group.health === "unavailable" ? group.health : `${count(group.keys)} keys`;
  const link = element("a", `state ${group.health}`, `group ${number} · ${figure}`);
  link.href = `?group=${number}`;
  link.title = `slots ${group.slots ?? "unknown"}; ${group.health}: ${group.summary}`;
  link.setAttribute("aria-current", number === chosenGroup);
  return link;
}
