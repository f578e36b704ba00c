package rules

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Source is one of the counters that a budget draws on, in order.
type Source struct {
	// Name follows the descriptor's key, behind a colon. Without one the source is that key itself.
	Name string
	// Plan names its plan. Or else PlanFrom is the key of the descriptor's entry whose value does.
	Plan, PlanFrom string
}

// sources reads what makes a budget more than one plain counter.
func sources(rule *Rule, m mapping) {
	if m.has("sources") {
		m.forbid("a budget with sources; give it in one of them", "plan", "plan_from")
	} else if m.has("plan") || m.has("plan_from") {
		rule.Sources = []Source{source(m, "")}
	}
	for _, n := range m.list("sources") {
		item := m.mapping(n, "name", "plan", "plan_from")
		s := source(item, item.text("name"))
		if slices.ContainsFunc(rule.Sources, func(earlier Source) bool { return earlier.Name == s.Name }) {
			item.refuse("name", "must differ from those of the other sources")
		}
		rule.Sources = append(rule.Sources, s)
	}
	if count := len(rule.Sources); m.has("sources") && (count < 1 || count > command.MaxSources) {
		m.refuse("sources", "must list 1 to %d counters", command.MaxSources)
	}
	// This admits a request that costs more than is left, and takes the rest. It is off because that gives some usage away; turn
	// it on where a customer's last credit must not be stranded. There is no gain to measure (journal/1931).
	if rule.UpTo = m.flag("up_to"); rule.UpTo && rule.Sources == nil {
		rule.Sources = []Source{{}}
	}
	if rule.UpTo && rule.Charge == Always {
		m.refuse("up_to", "needs charge: admitted")
	}
}

func source(m mapping, name string) Source {
	s := Source{Name: name, Plan: m.text("plan"), PlanFrom: m.text("plan_from")}
	if m.has("plan") && !namesAPlan(s.Plan) {
		m.refuse("plan", "must be name or name@calendar, each 1 to %d bytes long", command.MaxPlanNameBytes)
	}
	if m.has("plan_from") && (s.PlanFrom == "" || m.has("plan")) {
		m.refuse("plan_from", "must be the key of an entry, and takes the place of plan")
	}
	return s
}

func namesAPlan(name string) bool {
	return command.Spend{Sources: []command.Source{{Key: []byte("k"), Plan: []byte(name)}}}.Append(nil).Validate() == nil
}

// takesPlanFrom reports whether an entry names a plan. It is then no part of the key, so an account that changes plans keeps its credits and books.
func (r *Rule) takesPlanFrom(entry Entry) bool {
	return slices.ContainsFunc(r.Sources, func(s Source) bool { return s.PlanFrom != "" && s.PlanFrom == entry.Key })
}

// sourcesFor names the counters of one descriptor.
func (r *Rule) sourcesFor(key []byte, entries []Entry) (sources []command.Source) {
	for _, s := range r.Sources {
		own := slices.Clip(key)
		if s.Name != "" {
			own = appendEscaped(append(own, ':'), s.Name)
		}
		sources = append(sources, command.Source{Key: shorten(own, command.MaxAccountBytes), Plan: s.planFor(entries)})
	}
	return sources
}

// planFor never returns a name that would fail the whole call, since Envoy would then admit the request.
func (s Source) planFor(entries []Entry) []byte {
	at := slices.IndexFunc(entries, func(e Entry) bool { return e.Key == s.PlanFrom })
	switch {
	case s.Plan != "":
		return []byte(s.Plan)
	case s.PlanFrom == "":
		return nil
	case at >= 0 && namesAPlan(entries[at].Value):
		return []byte(entries[at].Value)
	}
	return []byte("(no plan in the descriptor)")
}
