package status

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// Group is one group's place in the View of a store.
type Group struct {
	// Group is nil if none of its replicas has said.
	*replica.Group
	Keys int64 `json:"keys"`
	View
}

// Addresses lists the replicas' --http addresses.
func (v View) Addresses() (addrs []string) {
	for _, m := range v.Replicas {
		if m.HTTP != "" {
			addrs = append(addrs, m.HTTP)
		}
	}
	return addrs
}

// Clusters returns the view of each group, or else the view itself.
func (v View) Clusters() (views []View) {
	for _, g := range v.Groups {
		views = append(views, g.View)
	}
	if len(views) == 0 {
		return []View{v}
	}
	return views
}

// GatherView makes the view of a cluster, or of a store if the addresses are of several groups.
func (c Client) GatherView(ctx context.Context, addrs []string, seconds func(group int) int) (View, []Answer, error) {
	lists, err := route.Groups(addrs)
	if err != nil {
		return View{}, nil, mistake{err}
	}
	answers := make([][]Answer, len(lists))
	var asking sync.WaitGroup
	for i, list := range lists {
		asking.Go(func() { answers[i] = c.gatherVoters(ctx, list, seconds(i)) })
	}
	if asking.Wait(); len(lists) == 1 {
		return combineAlone(answers[0]), answers[0], nil
	}
	asListed := slices.Clone(answers)
	for number, i := range orderOf(asListed) {
		if answers[number] = asListed[i]; seconds(number) > seconds(i) {
			answers[number] = c.gatherVoters(ctx, lists[i], seconds(number))
		}
	}
	return combineGroups(answers), slices.Concat(answers...), nil
}

// orderOf is slot.Map's Order. It is nil unless every group has told its rank.
func orderOf(answers [][]Answer) (order []int) {
	ranks := make([]uint64, len(answers))
	for i, own := range answers {
		g, _ := combineGroup(own)
		if g.Group == nil || g.Rank == 0 {
			return nil
		}
		order, ranks[i] = append(order, i), g.Rank
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(ranks[a], ranks[b]) })
	return order
}

// combineAlone says so if a cluster is only a part of its store, as after a split that the list has yet to follow.
func combineAlone(answers []Answer) View {
	g, _ := combineGroup(answers)
	if g.Group != nil && g.Slots != slot.Part(0, 1).String() {
		g.Summary += fmt.Sprintf("; this is only the group with slots %s of store %s", g.Slots, g.Store)
	}
	return g.View
}

// combineGroups makes a store as well as its worst group.
func combineGroups(answers [][]Answer) View {
	store := View{Health: Healthy, Replicas: []Member{}}
	var claims []slot.Claim
	for _, own := range answers {
		g, claim := combineGroup(own)
		store.Groups, claims = append(store.Groups, g), append(claims, claim)
	}
	var troubles []string
	if one, other, differ := findOtherPlans(store.Groups); differ {
		store.Health, troubles = Degraded, []string{fmt.Sprintf("groups %d and %d have different plans: if that lasts, set or delete again each for which TH.PLAN GET fails", one, other)}
	}
	for i, g := range store.Groups {
		if g.Health != Healthy {
			troubles = append(troubles, fmt.Sprintf("group %d is %s", i, g.Health))
		}
		if g.Health != Healthy && store.Health != Unavailable {
			store.Health = g.Health
		}
	}
	store.Tenants = takeTenants(store.Groups)
	store.Summary = cmp.Or(strings.Join(troubles, "; "), fmt.Sprintf("all %d groups are healthy", len(answers)))
	if orderOf(answers) == nil {
		store.Summary += "; the groups are numbered as they were listed, since not all have told their place"
	}
	if _, err := slot.NewMap(claims); err != nil {
		store.Health, store.Summary = Unavailable, err.Error()
	}
	return store
}

// findOtherPlans returns two groups of which no two ready replicas have the same plans.
func findOtherPlans(groups []Group) (one, other int, differ bool) {
	var first []uint64
	for i, g := range groups {
		var sums []uint64
		for _, m := range g.Replicas {
			if r := m.Report; r != nil && r.Ready {
				sums = append(sums, r.Plans)
			}
		}
		if first == nil {
			one, first = i, sums
		} else if sums != nil && !slices.ContainsFunc(sums, func(sum uint64) bool { return slices.Contains(first, sum) }) {
			return one, i, true
		}
	}
	return 0, 0, false
}

func combineGroup(answers []Answer) (Group, slot.Claim) {
	g, claim := Group{View: Combine(answers)}, slot.Claim{Who: route.Name([]string{answers[0].HTTP})}
	for _, m := range g.Replicas {
		if r := m.Report; r != nil && (r.Ready || r.Group != nil && g.Group == nil) {
			g.Group, g.Keys, claim = r.Group, r.Keys, r.Group.Claim(claim.Who)
		}
	}
	return g, claim
}

// takeTenants moves the tenants' figures out of the groups. Each group grants a whole share, so the room is that in the fullest.
func takeTenants(groups []Group) (sum Tenants) {
	places := map[string]int{}
	for i := range groups {
		own := groups[i].Tenants
		for _, part := range own.All {
			if _, known := places[part.Name]; !known {
				places[part.Name], sum.All = len(sum.All), append(sum.All, Tenant{Figures: usage.Figures{Name: part.Name}})
			}
			t := &sum.All[places[part.Name]]
			t.Total, t.PerSecond = t.Total.Plus(part.Total), t.PerSecond.Plus(part.PerSecond)
			t.UsedBytes, t.ShareBytes, t.NoRoom = max(t.UsedBytes, part.UsedBytes), max(t.ShareBytes, part.ShareBytes), t.NoRoom+part.NoRoom
		}
		for _, note := range own.Notes {
			sum.Notes = append(sum.Notes, fmt.Sprintf("group %d: %s", i, note))
		}
		sum.MostRefused, groups[i].Tenants = append(sum.MostRefused, own.MostRefused...), Tenants{}
	}
	if len(sum.All) == 0 {
		return Tenants{}
	}
	slices.SortFunc(sum.All, worstFirst)
	sum.MostRefused = usage.MostRefused(usage.ShownKeys, sum.MostRefused)
	return sum
}

// writeGroups is WriteTable for a store.
func (v View) writeGroups(w io.Writer) (err error) {
	for i, g := range v.Groups {
		if fmt.Fprint(w, "GROUP ", i); g.Group != nil {
			fmt.Fprintf(w, " of store %s, slots %s", g.Store, g.Slots)
		}
		fmt.Fprintln(w)
		err = errors.Join(err, g.WriteTable(w))
		fmt.Fprintln(w)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	v.Tenants.writeTables(table)
	fmt.Fprintf(table, "%s: %s\n", v.Health, v.Summary)
	return errors.Join(err, table.Flush())
}
