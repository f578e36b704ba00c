// The tenants that the viewer may see, and their most refused keys.

import { element, fullnessTone, meter } from "./cards.js";
import { bytes, count, percent } from "./format.js";

// A rate is rounded up, so that 0 means none.
function outcomeCell({ per_second, total }, outcome, tone) {
  const rate = per_second[outcome];
  return element("td", "", element("b", rate > 0 ? tone : "", count(Math.ceil(rate))), element("small", "", count(total[outcome])));
}

function roomCell({ used_bytes, share_bytes, no_room }) {
  if (!share_bytes) return element("td", "room", `${bytes(used_bytes)}, with no share`);
  const taken = used_bytes / share_bytes;
  const refusals = no_room ? `no room ${count(no_room)} times` : "";
  return element("td", "room", meter(`${bytes(used_bytes)} of ${bytes(share_bytes)}`, refusals, taken, fullnessTone(taken)));
}

export function tenantRow(tenant) {
  const { granted, refused } = tenant.per_second;
  const refusedShare = refused / (granted + refused);
  return element("tr", "",
    element("th", "", tenant.name),
    outcomeCell(tenant, "granted", ""),
    outcomeCell(tenant, "refused", "amber"),
    outcomeCell(tenant, "failed", "red"),
    element("td", "", percent(refusedShare, 1)),
    roomCell(tenant));
}

export function refusedKeyRows(keys) {
  return keys.map(({ key, times }) => element("li", "", meter(element("code", "", key), count(times), times / keys[0].times, "amber")));
}
