package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// admins change a plan and forget ids while a store splits. They go through the edges of the gateways, and through
// others that start at any moment. No group may go on with a plan or an id once it has been acknowledged to be gone.
type admins struct {
	*splits
	ways []*storeEdge
	// planChanges begin with the plan's absence. Each that sets it gives its own index as the allowance.
	planChanges []*planChange
	listers     *listers
	ids         int
	over        bool
}

type planChange struct {
	deletes                bool
	sentAt, acknowledgedAt time.Duration
}

func (s *splits) startAdmins() *admins {
	a := &admins{splits: s, ways: slices.Clone(s.edges), planChanges: []*planChange{{deletes: true}}}
	for _, e := range s.edges {
		a.equip(e)
	}
	a.listers = &listers{admins: a}
	var again func()
	again = func() {
		if !a.over && !s.clients.stopped {
			pick(s.rand, a.listers.write, a.listers.begin, func() {}, func() {})()
			pick(s.rand, a.changePlanTwice, a.lookAtPlan, a.lookAtPlan, a.forgetAnID, a.disturbAnEdge)()
		}
		s.after(s.upTo(60*ms), again)
	}
	a.stallThroughTheSplit()
	again()
	return a
}

func (a *admins) equip(e *storeEdge) {
	e.followsVoters, e.hearsOldReplicas = true, !a.calm && a.chance(0.5)
	e.wake(0)
}

// stallThroughTheSplit has changes on their way through an edge that may hear nothing until the first split is over.
func (a *admins) stallThroughTheSplit() {
	e, others := a.newStoreEdge(0), a.ways
	a.equip(e)
	a.runFor(50 * ms)
	way := e.ways[0]
	way.heldUntil = a.now + a.upTo(time.Second)
	for _, l := range way.links {
		if l != nil {
			l.arrivesAt = way.heldUntil
		}
	}
	a.ways = []*storeEdge{e}
	a.changePlanTwice()
	a.ways = append(others, e)
}

// ask calls then only with an outcome.
func (a *admins) ask(cmd command.Command, then func(command.Reply)) {
	e := pick(a.rand, a.ways...)
	a.oracle.submitted[identity(cmd)] = true
	e.router.Submit(a.now, e.source(func(replies submit.Pack) {
		_, reply, _, _ := replies.Next()
		a.tracef("an admin's %v got %v", cmd, command.Reply(reply))
		if command.Reply(reply).Code().IsOutcome() {
			then(reply)
		}
	}), submit.Pack(nil).Append(0, cmd), submit.Terms{})
	e.wake(0)
}

func (a *admins) disturbAnEdge() {
	const mostEdges = 5
	switch {
	case a.chance(0.1) && len(a.ways) < mostEdges:
		a.ways = append(a.ways, a.startEdge())
	case a.chance(0.2) && !a.calm:
		pick(a.rand, pick(a.rand, a.ways...).ways...).heldUntil = a.now + a.upTo(300*ms)
	}
}

func (a *admins) changePlanTwice() {
	for range 2 {
		c, cmd := &planChange{a.chance(0.2), a.now, math.MaxInt64}, setPlan("pro", int64(len(a.planChanges)), 0, command.MaxPeriodMs).command
		if c.deletes {
			cmd = command.DeletePlan([]byte("pro")).Append(nil)
		}
		a.planChanges = append(a.planChanges, c)
		a.ask(cmd, func(command.Reply) {
			c.acknowledgedAt = a.now
			if len(a.groups) > 1 {
				a.reach("changed a plan in several groups")
			}
			a.lookAtPlan()
		})
	}
}

// someKey is in the slot of one that a split may move.
func (a *admins) someKey() string {
	return fmt.Sprintf("{%s}", pick(a.rand, slices.Concat(plainKeys, []string{richPrefix})...))
}

func (a *admins) lookAtPlan() {
	key, askedAt := a.someKey(), a.now
	a.ask(typed("TH.SPEND %s 0 PLAN pro", key).command, func(reply command.Reply) {
		_, fields, found := reply.CutArray()
		_, fields, _ = fields.CutInt()
		allowance, _, _ := fields.CutInt()
		for i, c := range a.planChanges {
			if (found && int64(i) == allowance || !found && c.deletes) && !a.wasReplaced(c, askedAt) {
				return
			}
		}
		a.failf("the group of %s answered %v, by a plan that had been replaced", key, reply)
	})
}

func (a *admins) wasReplaced(c *planChange, by time.Duration) bool {
	return slices.ContainsFunc(a.planChanges, func(later *planChange) bool { return c.acknowledgedAt < later.sentAt && later.acknowledgedAt < by })
}

func (a *admins) forgetAnID() {
	a.ids++
	id, key := fmt.Sprint("admin", a.ids), a.someKey()
	a.ask(typed("TH.ONCE %s 500 TH.DEBIT %s 1", id, key).command, func(command.Reply) {
		a.ask(command.Op{Kind: command.KindForget, Key: []byte(id)}.Append(nil), func(command.Reply) {
			a.ask(typed("TH.ONCE %s 1 TH.DEBIT %s 2", id, key).command, func(reply command.Reply) {
				if a.reach("used a forgotten id again"); reply.Code() == command.CodeErr {
					a.failf("the group of %s has not forgotten %s: %v", key, id, reply)
				}
			})
		})
	})
}

// conclude repairs as an edge would, if some change was interrupted. Otherwise the groups must be alike already.
func (a *admins) conclude() {
	a.over = true
	a.startBesideASilentSuccessor()
	interrupted := slices.ContainsFunc(a.planChanges, func(c *planChange) bool { return c.acknowledgedAt > a.now })
	e, levelling := a.startEdge(), false
	a.await("the groups keep different plans", func() bool {
		if interrupted && !levelling && e.router.PlanDifferences() != nil {
			levelling = true
			e.router.BeginRepair().Level(a.now, []byte("pro"), func(bool) { levelling = false })
			e.wake(0)
		}
		plansOf := func(group []*machine) uint64 { return group[0].process.node.Plans() }
		return !slices.ContainsFunc(a.groups, func(group []*machine) bool { return plansOf(group) != plansOf(a.groups[0]) })
	})
}
