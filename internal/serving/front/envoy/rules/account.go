package rules

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
)

// The rule of an account has no limit, since the store knows those. It says which command a descriptor stands for.

// The values of entries with these keys make the path of an account, and the id of a call.
const LevelKey, CallKey = "level", "call"

// Step is what an account's rule does.
type Step uint8

// StepNone is that of a descriptor which names an account, but which no rule fits.
const (
	StepNone Step = iota
	StepCharge
	StepBegin
	StepEnd
	StepEndIfOpen
)

var (
	steps  = map[string]Step{"charge": StepCharge, "begin": StepBegin, "end": StepEnd, "end_if_open": StepEndIfOpen}
	meters = map[string]account.Meter{"cost": account.Cost, "tokens": account.Tokens, "units": account.Units}

	// noStep refuses. Otherwise a visitor who asks for a model that has no price would get it for nothing.
	noStep = &Rule{Algorithm: Account}
	// NoEnd is noStep for a descriptor that was meant to end a call. Its usage is real, and must be counted as lost.
	NoEnd = &Rule{Algorithm: Account, StatesCharge: true, PerHit: account.Amounts{account.Cost: 1}}
)

// Ends reports whether the step follows the response.
func (s Step) Ends() bool { return s == StepEnd || s == StepEndIfOpen }

func accountStep(rule *Rule, m mapping) {
	m.forbid("an account's rule; give the account or its tier the limits", "unit", "unit_multiplier", "period", "requests_per_unit", "burst", "charge", "replaces")
	if rule.Shadow || rule.Quota {
		m.refuse("algorithm", "account goes with neither shadow_mode nor quota_mode")
	}
	if rule.Algorithm, rule.Step = Account, steps[m.text("step")]; rule.Step == StepNone {
		m.refuse("step", "must be charge, begin, end or end_if_open")
	}
	rule.StatesCharge = rule.Step.Ends()
	rule.PerHit[account.Cost] = int64(m.number("price", account.MaxAmount))
	if _, present := m.fields["meter"]; !present {
		return
	}
	meter, known := meters[m.text("meter")]
	if !known {
		m.refuse("meter", "must be tokens, units or cost")
	} else if meter == account.Cost {
		m.forbid("a rule whose hits are the cost", "price")
	}
	rule.PerHit[meter] = 1
}

// noteAccounts refuses a domain that mixes them with other rules, since a request could not be charged for both or for neither.
func (d *Domain) noteAccounts() error {
	ruled := d.ruled()
	isAccount := func(n *node) bool { return n.rule.Algorithm == Account }
	first := slices.IndexFunc(ruled, isAccount)
	if d.HasAccounts = first >= 0; !d.HasAccounts {
		return nil
	}
	if other := slices.IndexFunc(ruled, func(n *node) bool { return !isAccount(n) }); other >= 0 {
		return fmt.Errorf("%s: this rule needs a domain of its own, since the one at %s has algorithm: account", ruled[other].place, ruled[first].place)
	}
	d.root.noteEnds()
	return nil
}

// noteEnds reports which kinds of step the rules from here on have.
func (n *node) noteEnds() (ends, others bool) {
	if n.rule != nil {
		ends = n.rule.Step.Ends()
		others = !ends
	}
	for _, child := range n.children {
		childEnds, childOthers := child.noteEnds()
		ends = ends || childEnds
		others = others || childOthers
	}
	n.leadsToEnds = ends && !others
	return ends, others
}

// missingStep takes whether a descriptor has come by a node that leads only to ends.
func missingStep(isEnd bool) *Rule {
	if isEnd {
		return NoEnd
	}
	return noStep
}

// noteRetired is for a set that is about to replace another.
func (s *Set) noteRetired(before *Set) {
	s.retired = map[string]*Domain{}
	for _, domains := range []map[string]*Domain{before.retired, before.domains} {
		for name, d := range domains {
			if present := s.domains[name]; d.HasAccounts && (present == nil || len(present.ruled()) == 0) {
				s.retired[name] = d
			}
		}
	}
}

// Retired returns the last rules of a domain of accounts that has none now, or nil. Its calls may still be open.
func (s *Set) Retired(name string) *Domain { return s.retired[name] }

// passesOver reports whether an entry in a domain of accounts picks no child here, and leaves that to the next one.
func (n *node) passesOver(key string) bool {
	return key == LevelKey && !n.picksLevel || key == CallKey && !n.picksCall
}

// matchStep is Match for a domain of accounts. The key is the path.
func (d *Domain) matchStep(entries []Entry) (Match, bool) {
	var match Match
	var picking []Entry
	var path []*node
	var isEnd bool
	at, levels, calls := &d.root, 0, 0
	for _, entry := range entries {
		switch entry.Key {
		case LevelKey:
			if levels++; levels <= account.MaxLevels+1 {
				match.Key = appendLevel(match.Key, entry.Value, levels)
			}
		case CallKey:
			calls++
			match.Call = []byte(tooLongAtMost(entry.Value, account.MaxIDBytes))
		}
		if at != nil && !at.passesOver(entry.Key) {
			at = at.child(entry)
			picking, path = append(picking, entry), append(path, at)
			isEnd = isEnd || at != nil && at.leadsToEnds
		}
	}
	if at == nil || at.rule == nil || calls > 1 {
		if levels == 0 { // it may be meant for another filter
			return Match{}, false
		}
		const label = "(no rule)"
		return Match{Rule: missingStep(isEnd), Key: match.Key, Call: match.Call, Label: label, Detail: label}, true
	}
	match.Rule = at.rule
	match.Label, match.Detail = labels(picking, path)
	return match, true
}

// UnruledLabel is that of a match that has an account and a call, but no rule.
const UnruledLabel = "(no rules)"

// Unruled is the match of a descriptor that no rule takes. It is zero unless that names a call of an account.
func Unruled(entries []Entry) Match {
	if !slices.ContainsFunc(entries, func(e Entry) bool { return e.Key == CallKey }) {
		return Match{}
	}
	step, hasLevel := new(Domain).matchStep(entries)
	if !hasLevel {
		return Match{}
	}
	return Match{Key: step.Key, Call: step.Call, Label: UnruledLabel}
}

var levelEscapes = strings.NewReplacer("%", "%25", "/", "%2F")

// appendLevel keeps a value one level, so that it cannot name another's path.
func appendLevel(path []byte, value string, depth int) []byte {
	if depth > 1 {
		path = append(path, '/')
	}
	return append(path, levelEscapes.Replace(tooLongAtMost(value, account.MaxLevelBytes))...)
}

// tooLongAtMost keeps just enough of a long text for it to be refused.
func tooLongAtMost(text string, most int) string { return text[:min(len(text), most+1)] }
