package load

import (
	"fmt"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// editedRule is an Envoy rule for members, each of whom may come eight times in a lifetime. Every
// attempt gives it a period that it has never had, and any algorithm. Edges read the file again, or restart with it.
type editedRule struct {
	edits int
	// ending is how its keys end now.
	ending string
}

const visitsInALifetime = 8

// A member comes one call at a time. The doubtful ones may have been counted.
type member struct {
	name               string
	admitted, doubtful int
	refused            bool
}

func (r *editedRule) name() string { return fmt.Sprint("edit-", r.edits) }

func (r *editedRule) edit(c *cluster.Cluster) {
	r.edits++
	days, algorithm := 25_000+r.edits%10_000, Pick("window", "sliding", "bucket")
	r.ending = fmt.Sprint("#", algorithm[:1], days*86_400_000)
	c.WriteRules(fmt.Sprintf("  - key: member\n    rate_limit: {name: %s, algorithm: %s, unit: day, unit_multiplier: %d, requests_per_unit: %d, charge: admitted}\n",
		r.name(), algorithm, days, visitsInALifetime))
}

// try has some members come before an edit, while their edge takes it up, and then until they are refused.
// They go to the other edge only once that has the edit too.
func (r *editedRule) try(at attempt) {
	if r.edits == 0 {
		r.edit(at.cluster)
	}
	members, before := make([]member, 6), r.ending
	for i := range members {
		members[i].name = fmt.Sprint(strings.ReplaceAll(at.key, ":", "-"), "-", i)
	}
	scout := &member{name: members[0].name + "-scout"}
	hasEdit := func(edge int) bool { return scout.visit(at, edge) == r.name() }
	visitAll := func(edge, times int) {
		InParallel(len(members), len(members), func(i int) {
			for range times {
				members[i].visit(at, edge)
			}
		})
	}
	defer func() {
		for _, m := range append(members, *scout) {
			at.a.Do("DEL", "shop:member="+m.name+before, "shop:member="+m.name+r.ending)
		}
	}()

	edge := Pick(cluster.Edges...)
	if !hasEdit(edge) {
		return
	}
	visitAll(edge, 2)
	r.edit(at.cluster)
	for range 4 {
		time.Sleep(300 * time.Millisecond)
		visitAll(edge, 1)
	}
	if other := Pick(cluster.Edges...); hasEdit(other) {
		edge = other
	}
	visitAll(edge, visitsInALifetime)
	for _, m := range members {
		at.ledger.Of(77).Expect(m.admitted <= visitsInALifetime && (!m.refused || m.admitted+m.doubtful >= visitsInALifetime),
			"over %s of a limit of %d, a member had %+v", r.name(), visitsInALifetime, m)
	}
}

// visit returns the name of the rule that judged it, if one did.
func (m *member) visit(at attempt, edge int) (rule string) {
	reply, _, rule := at.fronts.askEnvoysRule(at.cluster.GRPC(edge).Within(at.a.Patience), 1, "member", m.name)
	switch {
	case reply == "1":
		m.admitted++
	case talk.Answered(reply):
		m.refused = true
	case history.OutcomeOf(reply) == history.Unknown:
		m.doubtful++
	}
	return rule
}
