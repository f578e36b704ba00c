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

func CommitHead(commit command.Command) command.CommitHead {
	r := command.NewReader(commit[1:])
	return r.CommitHead()
}

// Needs gives the kind of value that an op works on, if it cares. An op that is left
// out runs on a value of any kind, and never answers WRONGTYPE.
var Needs = [command.OpKindsEnd]Kind{
	command.KindAdd: KindCounter, command.KindDebit: KindCounter, command.KindReserve: KindCounter, command.KindSettle: KindCounter,
	command.KindGet: KindCounter, command.KindGetDel: KindCounter, command.KindIncrBy: KindCounter,
	command.KindExpire: KindCounter, command.KindPersist: KindCounter,
	command.KindTake: KindBucket, command.KindThrottle: KindBucket,
	command.KindWindow: KindWindow, command.KindSlide: KindSliding,
}

func OneIf(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

// LatestTime leaves a year for steps beyond the latest stamp, and still a century for what follows.
const LatestTime = command.LatestStamp + 365*24*3600*command.Second
