// The followers, with the age of each one's copy.

import { element } from "./cards.js";
import { count } from "./format.js";

export function followerRow({ address, not_ready, lag_seconds, base }) {
  return element("tr", "",
    element("th", "", address),
    element("td", "", element("b", not_ready ? "amber" : "", not_ready ?? "ready")),
    element("td", "", `${lag_seconds.toFixed(3)} s`),
    element("td", "", count(base)));
}
