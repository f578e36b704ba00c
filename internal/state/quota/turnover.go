package quota

import "github.com/tallyhouse/tallyhouse/internal/state/table"

// Turnover counts the tokens that are taken from a bucket, so that a joint hold can tell how
// many were taken after its own: see [draw]. Only differences matter, and it wraps round.
//
// A bucket starts to count when a joint hold is opened on it, and zero means that it has not. It
// starts at a hash, so that a bucket which has ended and been made again does not pass for the old one.
type Turnover uint64

// turnoverBytes are beyond what every key counts for. The hold that starts a count has been admitted with
// room for them, since its record is estimated at partReplyBytes for each check.
const (
	turnoverBytes = 7
	turnoverMask  = 1<<(8*turnoverBytes) - 1

	_ = uint(partReplyBytes - bucketDrawBytes - turnoverBytes)
)

var turnoverFootprint = Footprint{turnoverBytes, turnoverBytes}

func startTurnover(hash uint64) Turnover { return Turnover(hash)&turnoverMask | 1 }

func (t Turnover) plus(tokens int64) Turnover {
	if t == 0 {
		return 0
	}
	return (t + Turnover(tokens)) & turnoverMask
}

// since reports false unless the bucket was counting at both moments.
func (t Turnover) since(earlier Turnover) (tokens int64, known bool) {
	return int64((t - earlier) & turnoverMask), t != 0 && earlier != 0
}

// countTurnover counts the room of a Turnover that comes or goes.
func (cs *census) countTurnover(key *table.Key, sign int64) {
	cs.turnovers += sign
	cs.countForTenant(spaceKeys, key.Position(), key.Name, turnoverFootprint.times(sign))
}
