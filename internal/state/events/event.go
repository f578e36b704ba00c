package events

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Kind says what has happened. The values are part of the disk format.
type Kind uint8

// The kinds, each with the fields that it uses besides Time and Key.
const (
	Lapsed    Kind = iota + 1 // Hold, Amount (what came back)
	Threshold                 // Percent, Limit (the allowance), Left
	Exhausted                 // Left
	Refused                   // by a budget: Amount (what was asked for), Left
	Limited                   // by a rate limit: Amount, Limit, PeriodMs
)

var kindNames = [...]string{Lapsed: "lapsed", Threshold: "threshold", Exhausted: "exhausted", Refused: "refused", Limited: "limited"}

func (k Kind) String() string { return kindNames[k] }

// Event is one thing that has happened to a key.
type Event struct {
	Kind    Kind
	Percent uint8
	Time    command.Time
	// Key is as it is stored.
	Key, Hold                     []byte
	Amount, Left, Limit, PeriodMs int64
	tie
}

// appendIdentity appends what no two events of one barrier share. An encoded event begins with that.
func (e *Event) appendIdentity(dst []byte) []byte {
	return command.AppendBytes(append(command.AppendBytes(dst, e.Key), byte(e.Kind), e.Percent), e.Hold)
}

// Append encodes the event.
func (e *Event) Append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(e.appendIdentity(dst), uint64(e.Time))
	for _, n := range [...]int64{e.Amount, e.Left, e.Limit, e.PeriodMs} {
		dst = binary.AppendVarint(dst, n)
	}
	return dst
}

// read is safe on any bytes, and keeps slices of them.
func (e *Event) read(r *command.Reader) (ok bool) {
	e.Key, e.Kind, e.Percent, e.Hold, e.Time = r.Bytes(), Kind(r.Byte()), r.Byte(), r.Bytes(), command.Time(r.Uint64())
	e.Amount, e.Left, e.Limit, e.PeriodMs = r.Varint(), r.Varint(), r.Varint(), r.Varint()
	return !r.Broken() && e.Kind >= Lapsed && e.Kind <= Limited && command.ValidName(e.Key) && len(e.Hold) <= command.MaxKeyBytes
}

// The feed has three sections, each of the same number of lanes. An alert is an event of a budget too:
// a reader gets it with those, and its loss is marked in the lane that its key has there.
const (
	ofBudgets = iota
	ofLimits
	ofAlerts
	sections

	lanesOfSection = 32
	allLanes       = sections * lanesOfSection
	// markedLanes are those in which losses are marked.
	markedLanes = ofAlerts * lanesOfSection
)

// markedLane is the lane that stands for another, or that one itself.
func markedLane(lane int) int { return lane % markedLanes }

// Topic is a part of the feed that can be read by itself.
type Topic uint8

// The topics.
const (
	Everything Topic = iota
	Budgets
	Limits
)

// laneSet has a bit for each marked lane.
type laneSet uint64

func (s laneSet) has(lane int) bool { return s>>markedLane(lane)&1 != 0 }

var lanesOf = [...]laneSet{Everything: 1<<markedLanes - 1, Budgets: 1<<lanesOfSection - 1, Limits: (1<<lanesOfSection - 1) << lanesOfSection}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// budgetLane goes by what a name has before its first colon. Whoever picks names to share another's lane
// only makes that one's events last less long, and its consumers are told.
func budgetLane(name []byte) (lane int, hasColon bool) {
	end := bytes.IndexByte(name, ':')
	if end < 0 {
		return 0, false
	}
	return int(crc32.Checksum(name[:end], castagnoli) % lanesOfSection), true
}

func (e *Event) laneIn(section int) int {
	_, name := command.SplitKey(e.Key)
	lane, _ := budgetLane(name)
	return section*lanesOfSection + lane
}

func (e *Event) markedLane() int {
	if e.Kind == Limited {
		return e.laneIn(ofLimits)
	}
	return e.laneIn(ofBudgets)
}

func (f *Feed) sectionOf(k Kind) int {
	switch {
	case k == Limited:
		return ofLimits
	case (k == Threshold || k == Exhausted) && !f.AlertsShareRoom:
		return ofAlerts
	}
	return ofBudgets
}
