package account

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// Meter is something that is counted. The values are part of the disk format.
type Meter uint8

// Cost is money. Requests are counted by the store, and the others are given by the gateway.
const (
	Cost Meter = iota
	Requests
	Tokens
	Units
	meters
)

var meterNames = [meters]string{"cost", "requests", "tokens", "units"}

// Amounts has a number for each meter.
type Amounts [meters]int64

func (a *Amounts) add(b *Amounts) {
	a[Cost] += b[Cost]
	a[Requests] += b[Requests]
	a[Tokens] += b[Tokens]
	a[Units] += b[Units]
}

func (a *Amounts) subtract(b *Amounts) {
	a[Cost] -= b[Cost]
	a[Requests] -= b[Requests]
	a[Tokens] -= b[Tokens]
	a[Units] -= b[Units]
}

func (a *Amounts) covers(b *Amounts) bool {
	return (a[Cost]-b[Cost])|(a[Requests]-b[Requests])|(a[Tokens]-b[Tokens])|(a[Units]-b[Units]) >= 0
}

// bits is no less than any of them, and quicker.
func (a *Amounts) bits() int64 { return a[Cost] | a[Requests] | a[Tokens] | a[Units] }

func (a *Amounts) greatest() int64 { return max(a[Cost], a[Requests], a[Tokens], a[Units]) }

// span is the time over which a limit counts. The first three are token buckets.
type span uint8

const (
	perSecond span = iota
	perMinute
	perHour
	perDay
	perPeriod
	spans
)

var spanNames = [spans]string{"second", "minute", "hour", "day", "period"}

// Times are Unix milliseconds.
const (
	second = 1000
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour
	never  = 1<<63 - 1
)

// The limits on what commands may say.
const (
	MaxLevels     = 4
	MaxLevelBytes = command.MaxLevelBytes // also of a tier's name
	MaxIDBytes    = 128
	MaxAmount     = 1_000_000_000_000_000
	MaxDate       = 4_000_000_000_000
	MaxTiers      = 1000

	// maxSum bounds every total, so that no arithmetic on a few of them overflows.
	maxSum = 1000 * MaxAmount

	maxPromotions  = 8
	keptStatements = 4
	keptSpells     = 8
	graceMs        = int64(command.Grace / command.Millisecond)
	paymentLife    = 35 * day
)
