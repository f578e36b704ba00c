// Package claim keeps a tenant inside its share, although every replica admits the tenant's
// commands on its own, may lag by any amount, and may have commands stranded that land much later.
//
// # Windows
//
// For each tenant, each proposer has a window: so many bytes that its unsettled commands may add.
// It admits a command only if that fits its own window, and if the share has room for what
// is used, for its own unsettled commands, and for all the other proposers' windows.
//
// That is enough. Of the commands in any history, take the one that was admitted at the highest base.
// Its proposer saw everything in that base. Every other command was admitted at a base no higher, so
// it was still unsettled when its own proposer admitted its last, and lies within that one's window.
//
// # Claims
//
// A window is a small standing part of the share's margin, and whatever the proposer has claimed
// beyond that. Its claims are a [List] in the log, which replaces its last one. These rules see to it that
// the proposer at the highest base knows of every window that was used:
//
//   - A larger claim is used only once its List is settled.
//   - A smaller one covers what is unsettled, and is listed only in the List after the one that first asks
//     for it. Those two conflict, so whoever sees the smaller claim has applied all that the larger one let in.
//   - A List ends by the agreed clock, so that a dead proposer does not keep room for ever. A command
//     that needs a claim bears that end among its [Conditions], and does nothing if it comes later.
//   - A proposer that restarts may drop its claims at once, since its Join has closed its old lane.
//
// A command on records that exist needs no window, so a tenant at its limit goes on working. But
// those records may be removed while it is on its way, and their room be given to others. So
// it names them among its Conditions, and does nothing if they are gone.
//
// A claim is never refused. One that does not fit only makes everybody wait, until its proposer
// sees that and claims less. So how much to claim (plan.go) is a matter of speed alone.
//
// spec/claims.pml checks these rules, and shows that each is needed. The package does no I/O and reads no clock.
package claim
