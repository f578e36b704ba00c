package rules

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/tallyhouse/tallyhouse/internal/process/settings/form"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// YAML aliases can make a small file describe an endless or enormous tree.
const (
	maxDepth        = 32
	maxNodesPerFile = 250_000
)

// File is the text of one rules file.
type File struct {
	Name string
	Text []byte
}

// Parse builds a set from files, which may share a domain. An error names the
// file and the line.
func Parse(files ...File) (*Set, error) {
	set := &Set{domains: map[string]*Domain{}}
	for _, file := range files {
		if err := set.add(file); err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(set.domains)) {
		domain := set.domains[name]
		if err := domain.noteAccounts(); err != nil {
			return nil, err
		}
		set.Warnings = append(set.Warnings, domain.idleReplaces()...)
		set.noteRules(&domain.root)
		domain.root.addHistories(name, nil, nil)
		domain.longest = max(domain.root.longestText(), len(HitsKey))
	}
	return set, nil
}

// ruled returns the nodes that have a rule, in the same order at each load.
func (d *Domain) ruled() (ruled []*node) {
	for next := []*node{&d.root}; len(next) > 0; next = slices.AppendSeq(next[1:], maps.Values(next[0].children)) {
		if next[0].rule != nil {
			ruled = append(ruled, next[0])
		}
	}
	slices.SortFunc(ruled, func(a, b *node) int { return strings.Compare(a.place, b.place) })
	return ruled
}

// idleReplaces warns of each name in a replaces that no rule has.
func (d *Domain) idleReplaces() (warnings []string) {
	ruled, names := d.ruled(), map[string]bool{}
	for _, n := range ruled {
		names[n.rule.Name] = true
	}
	for _, n := range ruled {
		for _, name := range n.rule.Replaces {
			if !names[name] {
				warnings = append(warnings, fmt.Sprintf("%s: replaces has no effect, since no rule of this domain has the name %q", n.place, name))
			}
		}
	}
	slices.Sort(warnings)
	return warnings
}

func (s *Set) add(file File) error {
	p := &parser{set: s, file: file.Name}
	decoder := yaml.NewDecoder(bytes.NewReader(file.Text))
	for p.err == nil {
		var document yaml.Node
		err := decoder.Decode(&document)
		switch {
		case errors.Is(err, io.EOF) && p.nodes == 0:
			p.fail(1, "the file is empty; it needs at least a domain")
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return syntaxError(file, err)
		case document.Content[0].ShortTag() != "!!null":
			p.domain(document.Content[0])
		}
	}
	return p.err
}

// syntaxError gives the library's errors the same file:line form as ours.
func syntaxError(file File, err error) error {
	message := fmt.Sprintf("%s: %v", file.Name, err)
	if rest, ok := strings.CutPrefix(err.Error(), "yaml: line "); ok {
		message = file.Name + ":" + rest
	}
	return errors.New(message + form.Slips(file.Text))
}

func (p *parser) domain(n *yaml.Node) {
	p.nodes++
	m := p.mapping(n, "domain", "descriptors", "response_headers")
	name := m.text("domain")
	if name == "" {
		m.refuse("domain", "is required")
	}
	domain := p.set.domains[name]
	if domain == nil {
		domain = &Domain{Name: name}
		p.set.domains[name] = domain
	}
	domain.Headers = m.flag("response_headers") || domain.Headers
	p.children(&domain.root, m, 1)
}

func (p *parser) children(parent *node, m mapping, depth int) {
	for _, n := range m.list("descriptors") {
		if p.nodes++; depth > maxDepth || p.nodes > maxNodesPerFile {
			p.fail(n.Line, "a file may hold %d descriptors, nested %d deep", maxNodesPerFile, maxDepth)
		}
		if p.err != nil {
			return
		}
		child := p.descriptor(n, depth)
		if first := parent.children[child.Entry]; first != nil {
			p.fail(n.Line, "key %q with value %q appears twice at this level, first at %s", child.Key, child.Value, first.place)
		}
		parent.adopt(child)
	}
}

func (n *node) adopt(child *node) {
	if n.children == nil {
		n.children = map[Entry]*node{}
	}
	n.children[child.Entry] = child
	n.picksLevel, n.picksCall = n.picksLevel || child.Key == LevelKey, n.picksCall || child.Key == CallKey
	if strings.Contains(child.Value, "*") {
		n.patterns = append(n.patterns, child)
	}
}

func (p *parser) descriptor(n *yaml.Node, depth int) *node {
	m := p.mapping(n, "key", "value", "descriptors", "rate_limit", "shadow_mode", "quota_mode",
		"detailed_metric", "value_to_metric", "share_threshold", "metadata")
	child := &node{
		Entry: Entry{Key: m.text("key"), Value: m.text("value")},
		place: p.place(n.Line),
		// This gives all values of a pattern one count. It is off, as in Envoy's own service, so that each has its own; turn
		// it on for a limit on all together. There is no gain to measure, and no journal entry.
		pooled: m.flag("share_threshold"),
		// The next two show in the metrics which values are limited. They are off because visitors then choose the labels;
		// turn them on where the values are few. There is no gain to measure; journal/51 says who may see them.
		detailed: m.flag("detailed_metric"),
		labelled: m.flag("value_to_metric"),
	}
	if child.Key == "" {
		m.refuse("key", "is required")
	}
	if child.Key == HitsKey {
		m.refuse("key", "must not be %s: such an entry gives a descriptor's hits, and picks no rule", HitsKey)
	}
	if strings.Contains(child.Key, "*") {
		m.warn("key", "is matched as it is written; a * is a pattern only in a value")
	}
	if child.pooled && !strings.Contains(child.Value, "*") {
		m.refuse("share_threshold", "needs a value with a * in it")
	}
	// Shadow mode counts and never refuses, and quota mode makes rules alternatives. Both are off because they admit what a
	// plain rule would refuse. Turn the first on to try a new limit, and the second where any of several budgets may pay.
	// There is no gain to measure (journal/51 and journal/bugs/168).
	rule := &Rule{Shadow: m.flag("shadow_mode"), Quota: m.flag("quota_mode"), Metadata: metadata(m)}
	if limit := m.get("rate_limit"); limit != nil {
		p.rateLimit(rule, limit)
		child.rule = rule
	} else {
		m.ignore("without a rate_limit beside it; the descriptors below do not inherit it", "shadow_mode", "quota_mode", "metadata", "detailed_metric")
	}
	p.children(child, m, depth+1)
	return child
}

func metadata(m mapping) *structpb.Struct {
	fields := field[map[string]any](m, "metadata", "a mapping")
	if len(fields) == 0 {
		return nil
	}
	converted, err := structpb.NewStruct(fields)
	if err != nil {
		m.refuse("metadata", "may hold only what JSON can: %v", err)
	}
	return converted
}

func (p *parser) rateLimit(rule *Rule, n *yaml.Node) {
	m := p.mapping(n, "unit", "unit_multiplier", "requests_per_unit", "unlimited", "name", "replaces",
		"algorithm", "period", "burst", "charge", "plan", "plan_from", "sources", "up_to", "step", "meter", "price")
	if m.text("algorithm") != "account" {
		m.forbid("this rule; add algorithm: account", "step", "meter", "price")
	}
	if m.text("algorithm") != "budget" {
		m.forbid("this rule; add algorithm: budget", "plan", "plan_from", "sources", "up_to")
	}
	rule.Name = m.text("name")
	rule.Replaces = replaces(m, rule.Name)
	// This spares a rule its command. It is off because the rule then limits nobody; turn it on to exempt a value from a wider
	// rule. The gain was not measured (journal/bugs/168).
	if rule.Unlimited = m.flag("unlimited"); rule.Unlimited {
		if Units[strings.ToUpper(m.text("unit"))] != 0 {
			m.refuse("unit", "has no meaning in an unlimited rule")
		}
		m.forbid("an unlimited rule", "algorithm", "period", "burst", "charge")
		m.ignore("in an unlimited rule", "unit", "unit_multiplier", "requests_per_unit")
		return
	}
	rule.StatesCharge = m.has("charge")
	switch algorithm := m.text("algorithm"); algorithm {
	case "", "window":
		window(rule, m, Window, Always)
	case "sliding":
		window(rule, m, Sliding, Admitted) // for a bucket's reason
	case "bucket":
		bucket(rule, m)
	case "budget":
		budget(rule, m)
	case "account":
		accountStep(rule, m)
	default:
		m.refuse("algorithm", "must be window, sliding, bucket, budget or account, not %q", algorithm)
	}
}

func replaces(m mapping, self string) (names []string) {
	for _, n := range m.list("replaces") {
		item := m.mapping(n, "name")
		name := item.text("name")
		if name == "" || name == self {
			item.refuse("name", "must be that of another rule")
		}
		names = append(names, name)
	}
	return names
}

func window(rule *Rule, m mapping, algorithm Algorithm, byDefault Charge) {
	m.forbid("a window; add algorithm: bucket", "burst")
	rule.Algorithm, rule.Charge = algorithm, charge(m, byDefault)
	rule.Limit, rule.Period = m.count("requests_per_unit"), period(m)
	multiply(rule, m)
	if !m.has("requests_per_unit") {
		m.warn("requests_per_unit", "is missing, so this rule refuses every request; write 0 if that is meant")
	}
}

// A bucket that charged refusals would never refill for a client that keeps
// knocking, so its default differs from a window's.
func bucket(rule *Rule, m mapping) {
	rule.Algorithm, rule.Charge = Bucket, charge(m, Admitted)
	rule.Limit, rule.Period = m.count("requests_per_unit"), period(m)
	multiply(rule, m)
	if rule.Limit == 0 {
		m.refuse("requests_per_unit", "must be at least 1 in a bucket")
	}
	rule.Burst = rule.Limit
	if _, present := m.fields["burst"]; present {
		rule.Burst = m.count("burst")
	}
	if rule.Burst == 0 {
		m.refuse("burst", "must be at least 1")
	}
	// Every call that matched such a rule would fail, and Envoy would admit it.
	take := command.Op{Kind: command.KindTake, Key: []byte("k"), Limit: int64(rule.Limit), PeriodMs: rule.Period.Milliseconds(), Burst: int64(rule.Burst)}
	if err := take.Append(nil).Validate(); err != nil {
		m.refuse("burst", "is too large: %v", err)
	}
}

// A budget has no default charge, because either would lose somebody's money:
// one bills refused requests, the other forgets usage reported too late.
func budget(rule *Rule, m mapping) {
	m.forbid("a budget, whose balance is set with TH.ADD", "unit", "unit_multiplier", "period", "requests_per_unit", "burst")
	if !m.has("charge") {
		m.refuse("charge", "is required in a budget: always if usage is reported after the response, else admitted")
	}
	rule.Algorithm, rule.Charge = Budget, charge(m, Admitted)
	sources(rule, m)
}

func charge(m mapping, usual Charge) Charge {
	switch text := m.text("charge"); text {
	case "":
	case "always":
		return Always
	case "admitted":
		return Admitted
	default:
		m.refuse("charge", "must be always or admitted, not %q", text)
	}
	return usual
}

func multiply(rule *Rule, m mapping) {
	if _, present := m.fields["unit_multiplier"]; !present {
		return
	}
	if err := rule.Multiply(m.count("unit_multiplier")); err != nil {
		m.refuse("unit_multiplier", "%v", err)
	}
}

func period(m mapping) time.Duration {
	if !m.has("period") {
		length := Units[strings.ToUpper(m.text("unit"))]
		if length == 0 {
			m.refuse("unit", "must be second, minute, hour, day, week, month or year, unless period is given")
		}
		return length
	}
	m.forbid("a rule with a period", "unit", "unit_multiplier")
	length, err := time.ParseDuration(m.text("period"))
	if err != nil || length <= 0 || length%time.Millisecond != 0 || length > Units["YEAR"] {
		m.refuse("period", "must be whole milliseconds, up to a year, written like 250ms, 90s or 5h")
	}
	return length
}
