// Package agreement tests that replicas cannot come to differ. It has only tests, in which the race detector would have nothing to find.
//
// Two state machines get one random history, in two orders that both keep conflicting commands in theirs.
// The original only applies it. The other also sweeps, saves, restarts and catches up when it likes.
// Their replies, balances, sums of writes, memories and checkpoints must be equal.
//
//	world_test.go     the keys, names and times of one history
//	commands_test.go  what clients send
//	scripts_test.go   the commits of runners
//	log_test.go       what sessions, proposers and barriers make of those
//	saved_test.go     entries in memory and on a disk
//	replica_test.go   the other machine
//
// For more histories, and then the trace of one that fails:
//
//	go test ./internal/lab/agreement -timeout 0 -histories 100000
//	go test ./internal/lab/agreement -histories 1 -first-history 541
package agreement
