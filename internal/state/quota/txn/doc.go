// Package txn is the command in hand: its time, the cells that it opens at that time, its reply,
// and the events and counts that it leaves. It does not know what any command means.
package txn
