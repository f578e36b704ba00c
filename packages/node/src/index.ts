// Meters calls against the accounts of a Tallyhouse store.

export { Call } from "./call.js";
export { Tallyhouse, type Filter } from "./client.js";
export { metered, type Estimate } from "./express.js";
export type { OnOutage, Settings } from "./settings.js";
export { Grant, Refused, Rejected, TallyhouseError, Unavailable, path } from "./values.js";
export type { Account, Amounts, Lost, Options, RequestLimit, Statement, Whole } from "./values.js";
