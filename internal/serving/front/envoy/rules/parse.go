package rules

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/types/known/structpb"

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
	for _, domain := range set.domains {
		set.noteRules(&domain.root)
		domain.noteValues(&domain.root)
	}
	return set, nil
}

func (s *Set) add(file File) error {
	p := &parser{file: file.Name}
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
			return syntaxError(file.Name, err)
		case document.Content[0].ShortTag() != "!!null":
			p.domain(s, document.Content[0])
		}
	}
	return p.err
}

// syntaxError gives the library's errors the same file:line form as ours.
func syntaxError(file string, err error) error {
	if rest, ok := strings.CutPrefix(err.Error(), "yaml: line "); ok {
		return fmt.Errorf("%s:%s", file, rest)
	}
	return fmt.Errorf("%s: %w", file, err)
}

func (p *parser) domain(set *Set, n *yaml.Node) {
	p.nodes++
	m := p.mapping(n, "domain", "descriptors", "response_headers")
	name := m.text("domain")
	if name == "" {
		m.refuse("domain", "is required")
	}
	domain := set.domains[name]
	if domain == nil {
		domain = &Domain{Name: name}
		set.domains[name] = domain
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
		if parent.children[child.Entry] != nil {
			p.fail(n.Line, "key %q with value %q appears twice at this level", child.Key, child.Value)
		}
		parent.adopt(child)
	}
}

func (n *node) adopt(child *node) {
	if n.children == nil {
		n.children = map[Entry]*node{}
	}
	n.children[child.Entry] = child
	if strings.Contains(child.Value, "*") {
		n.patterns = append(n.patterns, child)
	}
}

func (p *parser) descriptor(n *yaml.Node, depth int) *node {
	m := p.mapping(n, "key", "value", "descriptors", "rate_limit", "shadow_mode", "quota_mode",
		"detailed_metric", "value_to_metric", "share_threshold", "metadata")
	child := &node{
		Entry: Entry{Key: m.text("key"), Value: m.text("value")},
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
	if child.pooled && !strings.Contains(child.Value, "*") {
		m.refuse("share_threshold", "needs a value with a * in it")
	}
	// Shadow mode counts and never refuses, and quota mode makes rules alternatives. Both are off because they admit what a
	// plain rule would refuse. Turn the first on to try a new limit, and the second where any of several budgets may pay.
	// There is no gain to measure (journal/51 and journal/168).
	rule := &Rule{Shadow: m.flag("shadow_mode"), Quota: m.flag("quota_mode"), Metadata: metadata(m)}
	if limit := m.get("rate_limit"); limit != nil {
		p.rateLimit(rule, limit)
		child.rule = rule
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
	m := p.mapping(n, "unit", "requests_per_unit", "unlimited", "name", "replaces",
		"algorithm", "period", "burst", "charge")
	rule.Name = m.text("name")
	rule.Replaces = replaces(m, rule.Name)
	// This spares a rule its command. It is off because the rule then limits nobody; turn it on to exempt a value from a wider
	// rule. The gain was not measured (journal/168).
	if rule.Unlimited = m.flag("unlimited"); rule.Unlimited {
		if Units[strings.ToUpper(m.text("unit"))] != 0 {
			m.refuse("unit", "has no meaning in an unlimited rule")
		}
		m.forbid("an unlimited rule", "algorithm", "period", "burst", "charge")
		return
	}
	switch algorithm := m.text("algorithm"); algorithm {
	case "", "window":
		window(rule, m)
	case "bucket":
		bucket(rule, m)
	case "budget":
		budget(rule, m)
	default:
		m.refuse("algorithm", "must be window, bucket or budget, not %q", algorithm)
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

func window(rule *Rule, m mapping) {
	m.forbid("a window; add algorithm: bucket", "burst")
	rule.Algorithm, rule.Charge = Window, charge(m, Always)
	rule.Limit, rule.Period = m.count("requests_per_unit"), period(m)
}

// A bucket that charged refusals would never refill for a client that keeps
// knocking, so its default differs from a window's.
func bucket(rule *Rule, m mapping) {
	rule.Algorithm, rule.Charge = Bucket, charge(m, Admitted)
	rule.Limit, rule.Period = m.count("requests_per_unit"), period(m)
	if rule.Limit == 0 {
		m.refuse("requests_per_unit", "must be at least 1 in a bucket")
	}
	rule.Burst = rule.Limit
	if m.has("burst") {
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
	m.forbid("a budget, whose balance is set with TH.ADD", "unit", "period", "requests_per_unit", "burst")
	if !m.has("charge") {
		m.refuse("charge", "is required in a budget: always if usage is reported after the response, else admitted")
	}
	rule.Algorithm, rule.Charge = Budget, charge(m, Admitted)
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

func period(m mapping) time.Duration {
	if !m.has("period") {
		length := Units[strings.ToUpper(m.text("unit"))]
		if length == 0 {
			m.refuse("unit", "must be second, minute, hour, day, week, month or year, unless period is given")
		}
		return length
	}
	m.forbid("a rule with a period", "unit")
	length, err := time.ParseDuration(m.text("period"))
	if err != nil || length <= 0 || length%time.Millisecond != 0 || length > Units["YEAR"] {
		m.refuse("period", "must be whole milliseconds, up to a year, written like 250ms, 90s or 5h")
	}
	return length
}
