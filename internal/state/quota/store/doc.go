// Package store keeps the records in memory, as they stand at the agreed clock. It alone has the table,
// so every record that comes or goes is counted for its tenant, listed among the changes, and found again when it ends.
//
//	Store    the table, the records of keys, and the [Rules] of the format in force
//	Holds    the records of holds; IDs, Pages and Accounts have those of the other kinds
//	Lapses   finds the holds that lapse, for the feed of events
//	Census   the room that they take, by tenant and by chunk
//	Sweeper  reclaims what has ended
//	Loader   fills a store from a saved state, or brings it up to a later one
//	Copier   reads one back, to compare it with the disk
package store
