// Package agreement tests that replicas cannot come to differ. It has only tests, in which the race detector would have nothing to find.
//
// Two state machines get one random history, in two orders that both keep conflicting commands in theirs.
// The original only applies it. The other also sweeps, saves, restarts and catches up when it likes.
// Their replies, balances, sums of writes, memories and checkpoints must be equal.
//
//	world_test.go     the keys, names and times of one history
//	commands_test.go  what clients send
//	accounts_test.go  histories of accounts and tiers
//	scripts_test.go   the commits of runners
//	log_test.go       what sessions, proposers and barriers make of those
//	replica_test.go   the other machine
//
// For more histories, and then the trace of one that fails:
//
//	go test ./internal/lab/agreement -run Replicas -timeout 0 -histories 100000
//	go test ./internal/lab/agreement -run Replicas -histories 1 -first-history 541
//
// TestEnginesAgree gives one history, in one order, to this state machine and to that of another commit, which it builds
// from git. Both sweep, save and restart at the same steps, and one restarts from the other's disk. Their replies,
// events, listings, totals of room and saved states must be equal.
//
//	broad_test.go      what its histories have besides: calendars, crowds of names, exact prices
//	calls_test.go      and customers, whose holds mostly succeed
//	engines_test.go    the chores between commands, and the comparison
//	version03_test.go  the commands over which replicas of version 0.3 could differ, which are left out
//	player/            plays a history in either source
//
// The other commit is the last release. Before you rebuild a part, name a later one, so that the newest format, with its accounts, is compared too:
//
//	go test ./internal/lab/agreement -run Engines -histories 5000 -reference main
//	go test ./internal/lab/agreement -run Engines -histories 1 -first-history 541 -reference main
//
// Both comparisons also have a few histories with floods of holds, keys, ids, plans and numbered commands (large_test.go):
//
//	go test ./internal/lab/agreement -run Floods -histories 100
package agreement
