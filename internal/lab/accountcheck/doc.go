// Package accountcheck judges a store's accounts by their documented rules.
//
// It imports nothing of the store. Commands are Redis's words, and replies are plain
// values: nil, int64, string, []any, map[string]any or an [Error]. So it can judge
// a package in memory, a simulated cluster or a real one.
//
//   - [Model] says what each command must answer. It needs the time at which the store ran it.
//   - [Judge] looks for an order and for times at which the model gives every reply that clients recorded.
//   - [Audit] checks the invariants against what was sent. It needs no time, and bears any number of lost replies.
//   - [Generator] makes commands that collide. Package traffic sends such commands to real processes.
package accountcheck
