// Package accountcheck judges a store's accounts by the rules in docs/internals/accounts.md.
//
// It imports nothing of the store. Commands are Redis's words, and replies are plain
// values: nil, int64, string, []any, map[string]any or an [Error]. So it can judge
// a package in memory, a simulated cluster or a real one.
//
//   - [Model] says what each command must answer. It needs the time at which the store ran it.
//   - [Audit] checks the invariants against what was sent. It needs no time, and bears lost replies.
//   - [Generator] makes commands that collide.
package accountcheck
