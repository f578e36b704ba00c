// Package replies keeps the clients' sessions: which numbers have run, and their replies, so that
// a command that is sent twice runs once. It knows nothing of keys, or of what a command does.
package replies
