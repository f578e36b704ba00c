// Package rules reads rate limit rules and finds the one that governs a
// descriptor. The files are those of envoyproxy/ratelimit, with a few more
// fields that a rule may choose to use.
//
// Envoy describes a request as a domain and some descriptors. A descriptor is
// a path of entries, such as (plan=free, user=ann). The rules of a domain form
// a tree, and each entry picks one child: by exact value, else by the first
// pattern that fits, else by the bare key. The rule on the node where the path
// ends applies. A dead end is final, even if another child would have led on.
//
// Nothing here counts anything. A [Match] names a rule and the key that holds
// its state; package envoy turns matches into commands.
package rules

import (
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/structpb"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Algorithm says what a rule's key holds.
type Algorithm uint8

// The algorithms. Only Window exists in envoyproxy/ratelimit.
const (
	Window  Algorithm = iota // a fixed window, aligned to the Unix epoch
	Bucket                   // a token bucket
	Budget                   // a counter that an operator tops up
	Sliding                  // a sliding window
	Account                  // nothing: the rule is a step of an account's call
)

// Charge says whether a refused request still costs something.
type Charge uint8

const (
	// Always counts every hit, as envoyproxy/ratelimit does. Usage reported
	// after a response needs it: that call looks like any other, but the usage
	// is real whatever we answer.
	Always Charge = iota
	// Admitted counts a request only if every limit on it had room.
	Admitted
)

// Rule is one limit. It never changes once loaded.
type Rule struct {
	Name      string
	Replaces  []string // names of rules that lapse on a request that matches this one
	Unlimited bool     // if set, the next seven fields are unused

	Algorithm    Algorithm
	Charge       Charge
	StatesCharge bool          // the file says so, and it is not just the default
	Limit        uint32        // hits a period; unused by a budget
	Period       time.Duration // whole milliseconds; unused by a budget
	Multiplier   uint32        // if not 0, Period was given as so many of one of the Units
	Burst        uint32        // a bucket's size

	// Sources is nil unless a budget has a plan, several counters or UpTo.
	Sources []Source
	UpTo    bool

	// Step is for an account, and PerHit what each hit adds to its meters.
	Step   Step
	PerHit account.Amounts

	Shadow   bool             // counts, but never refuses
	Quota    bool             // refuses only if every such rule on the request is exhausted
	Metadata *structpb.Struct // handed to Envoy while the rule has room; may be nil
}

// Multiply makes the period of a rule that is being built so many times as long.
func (r *Rule) Multiply(times uint32) error {
	if times == 0 || r.Period > maxMultiplied/time.Duration(times) {
		return errors.New("must be at least 1, and give a period of at most 100 years")
	}
	r.Period, r.Multiplier = r.Period*time.Duration(times), times
	return nil
}

// maxMultiplied is the longest period that the store takes.
const maxMultiplied = command.MaxPeriodMs * time.Millisecond

// Set is the rules of all domains. It never changes once loaded.
type Set struct {
	// Warnings name the files and fields that have no effect, or perhaps not the one that was meant.
	Warnings []string
	domains  map[string]*Domain
	// retired are the domains of accounts that an earlier set had, and this one lacks.
	retired map[string]*Domain
	// These say whether it has a limit in shadow mode, and one that is not.
	shadows, enforces bool
	takesReports      bool
}

// TakesReports reports whether a rule says `charge: always`, as one for reports of usage does, or ends calls.
func (s *Set) TakesReports() bool { return s.takesReports }

// IsTrial reports that it has limits, and that all are in shadow mode. A request
// then has nothing to get past, even if it is not known which limits it names.
func (s *Set) IsTrial() bool { return s.shadows && !s.enforces }

func (s *Set) noteRules(n *node) {
	if r := n.rule; r != nil && !r.Unlimited {
		s.shadows, s.enforces = s.shadows || r.Shadow, s.enforces || !r.Shadow
		s.takesReports = s.takesReports || r.StatesCharge && r.Charge == Always
	}
	for _, child := range n.children {
		s.noteRules(child)
	}
}

// Domain returns nil if no file names it.
func (s *Set) Domain(name string) *Domain { return s.domains[name] }

// Domain is the rules that share one name in Envoy's filter configuration.
type Domain struct {
	Name string
	// Headers asks Envoy to add RateLimit-* headers to its response.
	Headers bool
	// HasAccounts means that all its rules are steps of accounts.
	HasAccounts bool
	root        node
	// longest is the length of the longest key or value in the tree.
	longest int
}

func (n *node) longestText() int {
	longest := max(len(n.Key), len(n.Value))
	for _, child := range n.children {
		longest = max(longest, child.longestText())
	}
	return longest
}

// Entry is one step of a descriptor.
type Entry struct{ Key, Value string }

// HitsKey is the key of an entry that is no step, but gives the descriptor's hits. Envoy drops
// a descriptor whose own hits_addend is above a billion, but passes any text in an entry.
const HitsKey = "hits_addend"

// node is a place in a domain's tree.
type node struct {
	Entry           // Value is empty for a bare key, and may be a pattern
	place    string // its file and line
	rule     *Rule  // nil if descriptors that end here are not limited
	pooled   bool   // all values that fit the pattern share one key
	detailed bool   // metrics show the value at every level of a path that ends here
	labelled bool   // metrics show the value at this level

	history *History // nil unless the rule is a rate limit

	// These say whether a child has LevelKey, and CallKey.
	picksLevel, picksCall bool
	// leadsToEnds says that every rule from here on ends a call.
	leadsToEnds bool

	children map[Entry]*node
	patterns []*node // the children whose value holds a star, in file order
}

// Units are the periods that have a name. Months and years have fixed lengths,
// so that every window is a whole number of periods from the epoch.
var Units = map[string]time.Duration{
	"SECOND": time.Second,
	"MINUTE": time.Minute,
	"HOUR":   time.Hour,
	"DAY":    day,
	"WEEK":   7 * day,
	"MONTH":  30 * day,
	"YEAR":   365 * day,
}

const day = 24 * time.Hour
