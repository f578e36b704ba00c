package rules

import (
	"strings"
	"unicode/utf8"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const maxDetailBytes = 200

// Match is a rule applied to one descriptor.
type Match struct {
	Rule *Rule
	// Key holds the state of the limit, or is the path of an account. Call is the id of that one's call.
	Key, Call []byte
	// Sources take its place if the rule has any.
	Sources []command.Source
	// History is nil unless the rule is a rate limit of a file.
	History *History
	// Formers may still have counts from before the rule was edited. See FindFormers.
	Formers []Former
	stem    []byte // kept for as long as it is not known whether there are any
	// wholeStem is kept as long, if stem lacks long values that a removed rule may have named.
	wholeStem []byte
	// Trail is nil unless there is a History, and Key is too long to spell its descriptor.
	Trail *Trail
	// Label names the rule in metrics. Detail is the same with those of the
	// request's values that the rule asks to show, so callers must bound how
	// many different ones they keep. It is Label if those values are long, or not text.
	Label, Detail string
}

// Match finds the rule for a descriptor.
func (d *Domain) Match(entries []Entry) (Match, bool) {
	if d.HasAccounts {
		return d.matchStep(entries)
	}
	var room [8]*node
	path := room[:0]
	at := &d.root
	for _, entry := range entries {
		if at = at.child(entry); at == nil {
			return Match{}, false
		}
		path = append(path, at)
	}
	if at.rule == nil {
		return Match{}, false
	}
	stem := makeStem(d.Name, entries, path, at.rule)
	match := Match{Rule: at.rule, History: at.history, Key: keyOf(stem, at.rule)}
	match.Sources = at.rule.sourcesFor(match.Key, entries)
	if at.history != nil {
		if match.stem, match.Trail = stem, newTrail(d.Name, entries, path, stem, match.Key); match.Trail != nil {
			match.stem = match.Trail.Stem
			if at.history.removals != nil {
				match.wholeStem = stem
			}
		}
	}
	match.Label, match.Detail = labels(entries, path)
	return match, true
}

// Override applies a rule that came with the descriptor, and ignores the tree.
func (d *Domain) Override(entries []Entry, rule *Rule) Match {
	const label = "(override)"
	return Match{Rule: rule, Key: makeKey(d.Name, entries, nil, rule), Label: label, Detail: label}
}

func (n *node) child(entry Entry) *node {
	if exact := n.children[entry]; exact != nil && entry.Value != "" {
		return exact
	}
	for _, pattern := range n.patterns {
		if pattern.Key == entry.Key && fits(pattern, entry.Value) {
			return pattern
		}
	}
	return n.children[Entry{Key: entry.Key}]
}

// fits reports whether value matches a pattern with at least one star, where a star stands for any text.
func fits(pattern *node, value string) bool {
	f, begins := beginFitting(pattern, value)
	return begins && f.advance(value, 0)
}

// fitting is how far a value has been found to fit a pattern. Taking each literal part as
// early as possible is never wrong, so a hostile value cannot cause backtracking.
type fitting struct {
	pattern *node
	// The rest of the pattern follows a star, which begins so far into the value.
	rest string
	at   int
}

func beginFitting(pattern *node, head string) (f fitting, begins bool) {
	part, rest, _ := strings.Cut(pattern.Value, "*")
	return fitting{pattern, rest, len(part)}, strings.HasPrefix(head, part)
}

// advance looks at a stretch that begins at offset in the value. It reports whether the value fits, if it ends with that.
func (f *fitting) advance(stretch string, offset int) bool {
	for {
		from := max(f.at-offset, 0)
		part, rest, more := strings.Cut(f.rest, "*")
		if !more {
			return strings.HasSuffix(stretch[from:], part)
		}
		found := strings.Index(stretch[from:], part)
		if found < 0 {
			return false
		}
		f.rest, f.at = rest, offset+from+found+len(part)
	}
}

// labels spells a path as envoyproxy/ratelimit does in its statistics, such as
// "plan_free.user", so that dashboards are easy to port.
func labels(entries []Entry, path []*node) (label, detail string) {
	last := path[len(path)-1]
	var plainRoom, detailedRoom [128]byte
	plain, detailed := plainRoom[:0], detailedRoom[:0]
	for i, n := range path {
		plain = appendLabel(plain, n.Entry)
		if (n.labelled || last.detailed) && !n.pooled {
			detailed = appendLabel(detailed, entries[i])
		} else {
			detailed = appendLabel(detailed, n.Entry)
		}
	}
	if label = string(plain); label == string(detailed) || len(detailed) > maxDetailBytes || !utf8.Valid(detailed) {
		return label, label
	}
	return label, string(detailed)
}

// Labels yields each rule's domain and Match.Label.
func (s *Set) Labels(yield func(domain, label string) bool) {
	for name, d := range s.domains {
		for _, label := range d.root.labelsBelow(nil) {
			if !yield(name, label) {
				return
			}
		}
	}
}

func (n *node) labelsBelow(prefix []byte) (all []string) {
	for _, child := range n.children {
		label := appendLabel(prefix, child.Entry)
		if child.rule != nil {
			all = append(all, string(label))
		}
		all = append(all, child.labelsBelow(label)...)
	}
	return all
}

func appendLabel(label []byte, entry Entry) []byte {
	if len(label) > 0 {
		label = append(label, '.')
	}
	label = append(label, entry.Key...)
	if entry.Value != "" {
		label = append(append(label, '_'), entry.Value...)
	}
	return label
}
