package record

// Turnover counts the tokens that are taken from a bucket, so that a joint hold can tell how
// many were taken after its own: see [draw]. Only differences matter, and it wraps round.
//
// A bucket starts to count when a joint hold is opened on it, and zero means that it has not. It
// starts at a hash, so that a bucket which has ended and been made again does not pass for the old one.
type Turnover uint64

// TurnoverBytes are beyond what every key counts for. The hold that starts a count has been admitted with
// room for them, since its record is estimated at PartReplyBytes for each check.
const (
	TurnoverBytes = 7
	turnoverMask  = 1<<(8*TurnoverBytes) - 1

	_ = uint(PartReplyBytes - bucketDrawBytes - TurnoverBytes)
)

func StartTurnover(hash uint64) Turnover { return Turnover(hash)&turnoverMask | 1 }

func (t Turnover) Plus(tokens int64) Turnover {
	if t == 0 {
		return 0
	}
	return (t + Turnover(tokens)) & turnoverMask
}

// Since reports false unless the bucket was counting at both moments.
func (t Turnover) Since(earlier Turnover) (tokens int64, known bool) {
	return int64((t - earlier) & turnoverMask), t != 0 && earlier != 0
}
