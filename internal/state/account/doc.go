// Package account meters customers. The store knows their terms, so a gateway says only who and how much.
// It does no I/O, reads no clock, and knows nothing of keys or plans. docs/reference/accounts.md has the rules.
//
// A path such as acme/lab/key1 has up to four levels. The first is the customer, which pays. A request is
// granted if it fits the limits of every level and the customer's money. It is either charged at once, or
// held as a call until that is ended.
//
// [Parse] makes a [Command], which encodes itself for the log. A [Machine] runs that, as a [Request], on the
// [Records] and the [Tiers] that it is given.
//
// # Order and time
//
// Every record but a tier belongs to one customer, and its name begins with that customer and a slash.
// So commands of different customers commute, and those of one customer conflict. A command does not
// name the tiers that it uses, so setting a tier conflicts with everything.
//
// There are no timers. Each customer has a time that never goes back, and a command first brings what it
// touches up to that time: buckets refill, calls lapse, promotions expire and periods turn. A record that
// has reached its [End] means nothing any more, so whoever keeps the records may free it when they like.
// Ends count only the time in which the group has served: see [Service].
package account
