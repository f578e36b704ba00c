// Package workload plays the gateways: it sends a store the traffic that a
// workload file describes, checks the answers, and measures how long they took.
//
// In the open loop, requests fall due at random whatever the store does, and are
// timed from then. A stall therefore counts against every request that it held
// up, not just the one in flight. The closed loop keeps a fixed number in
// flight, and finds the peak rate.
//
// A run has up to three steps: load the keys, send the traffic, and read every
// counter back to see that it moved by exactly what was acknowledged. Each step
// can be shared among many generators. All that goes into a Result can be added
// up, so their results merge into one Report.
//
// The package speaks plain RESP and uses none of the store's code.
package workload

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Spec is a workload file. docs/internals/bench.md describes the fields.
type Spec struct {
	Name        string   `json:"name"`
	Why         string   `json:"why,omitempty"`
	Seed        uint64   `json:"seed"`
	Connections int      `json:"connections"`
	Phases      []Phase  `json:"phases"`
	Streams     []Stream `json:"streams"`
	// Faults are for whoever runs the cluster. A generator only marks them.
	Faults []Fault `json:"faults"`
}

// Phase is a stretch of time with a steady rate, over all generators.
type Phase struct {
	Seconds float64 `json:"seconds"`
	Rate    float64 `json:"rate"`
}

// Fault is something that is done to the cluster during a run.
type Fault struct {
	AtS  float64 `json:"at_s"`
	What string  `json:"what"`
}

// Stream is one kind of traffic, on keys of its own.
type Stream struct {
	Weight   float64 `json:"weight"`
	Prefix   string  `json:"prefix"`
	Keys     int     `json:"keys"`
	KeyBytes int     `json:"key_bytes"`
	Zipf     float64 `json:"zipf"`
	// RandomKeys pads each key with bytes of its own, which no compression shrinks.
	RandomKeys bool `json:"random_keys,omitempty"`
	// ShiftEveryS moves popularity to other keys. FreshEveryS replaces them all.
	ShiftEveryS float64            `json:"shift_every_s"`
	FreshEveryS float64            `json:"fresh_every_s"`
	Amount      [2]int64           `json:"amount"`
	Ops         map[string]float64 `json:"ops"`
	// Initial is a counter's first balance, or what a limiter has already used.
	Initial  int64 `json:"initial"`
	Limit    int64 `json:"limit,omitempty"`
	PeriodMs int64 `json:"period_ms,omitempty"`
	// TTLMs is the life of a hold, of a TH.ONCE id, and of a key that is set.
	TTLMs int64 `json:"ttl_ms,omitempty"`
	// HoldMs is the wait between a reservation and its settlement, or the length of a call.
	HoldMs int64 `json:"hold_ms,omitempty"`
	// Abandoned is the share of the holds and calls that nobody ends, so that they lapse.
	Abandoned float64 `json:"abandoned,omitempty"`
	// AllKeys is the number of keys in a TH.ALL.
	AllKeys int `json:"all_keys,omitempty"`
	// AllTogether gives each key fixed partners in TH.ALL, as a user has one team.
	AllTogether bool `json:"all_together,omitempty"`
	// Tagged puts each key's customer in braces, for a store with groups. The keys of one TH.ALL are one customer's.
	Tagged bool `json:"tagged,omitempty"`
	// Checks are the parts of a request or a call, and Raises is how often a call raises its hold.
	Checks []Check `json:"checks,omitempty"`
	Raises int     `json:"raises,omitempty"`
	// Levels is the fan-out of each level below an account's customer. Tiers has the options of the customers, and of each of those.
	Levels []int              `json:"levels,omitempty"`
	Tiers  []map[string]int64 `json:"tiers,omitempty"`
	// Price is what an account pays for a token.
	Price int64 `json:"price,omitempty"`
	// Conflicting marks the streams whose share SetConflicts sets.
	Conflicting bool `json:"conflicting,omitempty"`
}

// Op is a kind of request.
type Op uint8

// The ops. All but Settle and Close can be named in a workload file.
const (
	Add Op = iota
	Debit
	Get
	Take
	Window
	Slide
	Reserve
	All
	Once
	Incr
	Set
	Settle
	// The rest have Checks, or are of accounts.
	WholeRequest
	Hold
	Close
)

// isSafeToRepeat reports whether all attempts at such a request take effect once together.
func (op Op) isSafeToRepeat() bool { return op == Once || op >= WholeRequest }

var opsByName = map[string]Op{
	"add": Add, "debit": Debit, "get": Get, "take": Take, "window": Window, "slide": Slide,
	"reserve": Reserve, "all": All, "once": Once, "incr": Incr, "set": Set,
	"request": WholeRequest, "call": Hold, "account": Hold,
}

const maxAllKeys = 16

func (s *Spec) validate() error {
	if len(s.Phases) == 0 || len(s.Streams) == 0 || len(s.Streams) > 255 || s.Connections < 1 {
		return errors.New("a workload needs connections, a phase, and 1 to 255 streams")
	}
	if slices.ContainsFunc(s.Phases, func(p Phase) bool { return p.Seconds <= 0 || p.Rate < 0 }) {
		return errors.New("a phase needs seconds above 0 and a rate of 0 or more")
	}
	prefixes, weight := map[string]bool{}, 0.0
	for i := range s.Streams {
		stream := &s.Streams[i]
		if err := stream.validate(); err != nil {
			return fmt.Errorf("stream %q: %w", stream.Prefix, err)
		}
		prefixes[stream.Prefix], weight = true, weight+stream.Weight
	}
	if len(prefixes) < len(s.Streams) || weight <= 0 {
		return errors.New("the streams need different prefixes, and some weight")
	}
	return nil
}

func (s *Stream) validate() error {
	for name, weight := range s.Ops {
		if _, known := opsByName[name]; !known || weight <= 0 {
			return fmt.Errorf("op %q: give a weight above 0 to some of %v", name, slices.Sorted(maps.Keys(opsByName)))
		}
	}
	if err := s.validateAbandoned(); err != nil {
		return err
	}
	switch shortest := len(s.Prefix) + s.suffixBytes(); {
	case len(s.Ops) == 0 || s.Weight < 0 || s.Zipf < 0:
		return errors.New("it needs ops, and a weight and zipf of 0 or more")
	case s.Keys < 1 || s.Keys > maxKeys:
		return fmt.Errorf("keys must be from 1 to %d", maxKeys)
	case s.KeyBytes < shortest || s.KeyBytes > 512:
		return fmt.Errorf("key_bytes must be from %d to 512", shortest)
	case s.Amount[0] < 1 || s.Amount[1] < s.Amount[0] || s.Amount[1] > 1<<30:
		return errors.New("amount must be [least, most], from 1 to 2^30")
	case s.limiter() && (len(s.Ops) > 1 || s.Limit < 1 || s.PeriodMs < 1):
		return errors.New("take, window and slide need a stream to themselves, a limit and a period_ms")
	case s.has("all") && (s.allKeys() < 1 || s.allKeys() > min(maxAllKeys, s.Keys)):
		return fmt.Errorf("all_keys must be from 1 to %d, and at most keys", maxAllKeys)
	case s.together() && s.Keys%s.allKeys() != 0:
		return errors.New("with all_together or tagged, keys must be a multiple of all_keys")
	case s.FreshEveryS > 0 && s.Initial != 0:
		return errors.New("fresh keys cannot be loaded beforehand, so initial must be 0")
	case s.isOfAccounts():
		return s.validateAccounts()
	case s.Levels != nil || s.Tiers != nil || s.Price != 0:
		return errors.New("levels, tiers and price are for the op account")
	}
	return s.validateChecks()
}

func (s *Stream) has(op string) bool { return s.Ops[op] > 0 }
func (s *Stream) limiter() bool      { return s.has("take") || s.has("window") || s.has("slide") }
func (s *Stream) allKeys() int       { return cmp.Or(s.AllKeys, 2) }
func (s *Stream) ttlMs() int64       { return cmp.Or(s.TTLMs, 30_000) }

// audited streams have counters that change only by known amounts.
func (s *Stream) audited() bool { return !s.limiter() && !s.has("set") && s.FreshEveryS == 0 }

// Seconds is the length of a run.
func (s *Spec) Seconds() (total float64) {
	for _, p := range s.Phases {
		total += p.Seconds
	}
	return total
}

// SetSeconds stretches the phases to last that long together.
func (s *Spec) SetSeconds(seconds float64) {
	factor := seconds / s.Seconds()
	for i := range s.Phases {
		s.Phases[i].Seconds *= factor
	}
}

// SetRate gives the first phase this rate, and keeps the others in proportion.
func (s *Spec) SetRate(rate float64) {
	first := s.Phases[0].Rate
	for i := range s.Phases {
		if first > 0 {
			s.Phases[i].Rate *= rate / first
		} else {
			s.Phases[i].Rate = rate
		}
	}
}

// ScaleKeys multiplies the number of keys. Streams of at most a thousand stay
// as they are, since being few is their point.
func (s *Spec) ScaleKeys(factor float64) {
	for i := range s.Streams {
		if keys := &s.Streams[i].Keys; *keys > 1000 {
			*keys = max(int(float64(*keys)*factor+0.5), 1000)
			if s.Streams[i].together() {
				*keys -= *keys % s.Streams[i].allKeys()
			}
		}
	}
}

// SetConflicts gives the conflicting streams this share of the traffic.
func (s *Spec) SetConflicts(share float64) error {
	weights := map[bool]float64{}
	for _, stream := range s.Streams {
		weights[stream.Conflicting] += stream.Weight
	}
	if weights[true] == 0 || weights[false] == 0 || share < 0 || share > 1 {
		return errors.New(`a conflict share is from 0 to 1, and needs streams with and without "conflicting"`)
	}
	shares := map[bool]float64{true: share, false: 1 - share}
	for i := range s.Streams {
		stream := &s.Streams[i]
		stream.Weight *= shares[stream.Conflicting] / weights[stream.Conflicting]
	}
	return nil
}
