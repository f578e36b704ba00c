// Package entry is the saved state: how an [Entry] is encoded, which entries still count at a later
// moment ([Filter]), how a restore moves their times ([Shift]), and the digest by which replicas compare them.
// It needs no machine, so checkpoints and backups are merged from files alone.
package entry
