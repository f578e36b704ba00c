package accountcheck

import (
	"maps"
	"slices"
	"strings"
)

// Model is the rules, written to be read and not to be fast. It frees nothing.
type Model struct {
	tiers     map[string]options
	customers map[string]*customer
}

// NewModel returns the model of an empty store.
func NewModel() *Model { return &Model{map[string]options{}, map[string]*customer{}} }

// Do returns what a command must answer at a time in Unix milliseconds.
// A TH.ACCOUNT LIST answers as if one page held every path, sorted.
func (m *Model) Do(now int64, words ...string) any {
	o, ok := parse(words)
	if !ok {
		return Err
	}
	return m.do(now, o)
}

func (m *Model) do(now int64, o order) any {
	if m.lacksTier(o, "tier") || m.lacksTier(o, "members") {
		return Err
	}
	switch o.verb {
	case "TIER SET":
		if m.tiers[o.path] == nil && len(m.tiers) == 1000 {
			return Err
		}
		m.tiers[o.path] = m.tiers[o.path].with(o.options)
		return "OK"
	case "TIER GET":
		if m.tiers[o.path] == nil {
			return nil
		}
		return plainMap(m.tiers[o.path])
	case "TIER LIST":
		return plainList(slices.Sorted(maps.Keys(m.tiers)), itself)
	case "ACCOUNT LIST":
		return []any{"0", plainList(m.list(o, now), itself)}
	}
	c := m.copyAt(levels(o.path)[0], now)
	reply := c.do(o)
	if reply == Err || c.overflows() {
		return Err
	}
	if c.exists() || reply == int64(1) { // or it has just been deleted
		m.customers[c.name] = c
	}
	return reply
}

// fork returns a model that goes its own way. The two share customers, which a command replaces and never changes.
func (m *Model) fork() *Model { return &Model{maps.Clone(m.tiers), maps.Clone(m.customers)} }

func (m *Model) lacksTier(o order, option string) bool {
	name := o.options[option]
	return name != "" && name != removed && m.tiers[name] == nil
}

// copyAt returns a customer as it is at that time. Changing it leaves the model alone.
func (m *Model) copyAt(name string, now int64) *customer {
	c := newCustomer(name, m.tiers)
	if old := m.customers[name]; old != nil {
		c = old.clone()
		c.tiers = m.tiers
	}
	c.advance(now)
	c.refill(name)
	return c
}

func (m *Model) list(o order, now int64) (paths []string) {
	for name := range m.customers {
		c := m.copyAt(name, now)
		for path := range c.recorded() {
			if c.exists() && strings.HasPrefix(path+"/", o.path) && (o.word == "" || path == name && c.passes(o)) {
				paths = append(paths, path)
			}
		}
	}
	slices.Sort(paths)
	return paths
}
