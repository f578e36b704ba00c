package record

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// SumOrMost adds two amounts that are not negative.
func SumOrMost(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }

// Spent is the op's amount, negative for a refund.
func Spent(op *command.Op) int64 {
	if op.Flags.Any(command.FlagRefund) {
		return -op.N
	}
	return op.N
}

// CeilMs converts a duration, rounding up so that a client that waits that
// long has waited enough.
func CeilMs(d command.Time) int64 {
	if d <= 0 {
		return 0
	}
	return int64((d-1)/command.Millisecond) + 1
}

// CommitHead decodes the head of a command of KindCommit.
func CommitHead(commit command.Command) command.CommitHead {
	r := command.NewReader(commit[1:])
	return r.CommitHead()
}

// OneIf is 1 for true, and 0 for false.
func OneIf(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

// LatestTime leaves a year for steps beyond the latest stamp, and still a century for what follows.
const LatestTime = command.LatestStamp + 365*24*3600*command.Second
