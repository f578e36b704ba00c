package sim

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// This file changes a group's voters before, between and after its splits. So a child may be made of retired voters,
// and a group's first addresses may lead to its followers, or to another group.

// changeVoters chooses a group's from among them and some followers, and returns those of both who then follow.
func (s *splits) changeVoters(group int, followers []*machine) []*machine {
	pool := slices.Concat(s.groups[group], followers)
	var chosen []int
	for _, i := range s.rand.Perm(len(pool)) {
		chosen = append(chosen, pool[i].id)
	}
	size := pick(s.rand, 1, 3, 3)
	if size >= len(pool) {
		size = 1
	}
	if s.trap = nil; !s.calm {
		s.aimAtRandom()
	}
	o := s.set(pick(s.rand, s.groups[group]...), 2*time.Second, chosen[:size]...)
	if s.runUntil(recoveryLimit, func() bool { return o.ended }); o.outcome == nil {
		s.reach("changed a group's voters")
	}
	s.trap = nil
	s.mendAll()
	s.awaitFollowers("a group's machines do not take their places", 2*time.Second, func() bool {
		return !slices.ContainsFunc(pool, func(m *machine) bool {
			return !m.ready() || m.process.ties.Voters.Epoch != pool[0].process.ties.Voters.Epoch || m.process.ties.Planned.Epoch != 0
		})
	})
	if s.err != nil {
		return nil
	}
	s.groups[group] = s.machinesOf(pool[0].process.ties.Voters)
	return slices.DeleteFunc(pool, func(m *machine) bool { return slices.Contains(s.groups[group], m) })
}

// listOfNewEdges is the first voters, for as long as an operator may leave it so: while most of them are still the parent's.
func (s *splits) listOfNewEdges() []*machine {
	if s.mostAreGivenAway(addressesOf(s.machines)) {
		return s.groups[0]
	}
	return s.machines
}

func (e *edge) tiesOf(p *process) *shared.Ties {
	if e.store == nil || !e.store.followsVoters || p.ties.Voters.Epoch+p.ties.Planned.Epoch == 0 {
		return nil
	}
	return new(p.ties)
}

// hearVoters adds links to those that the cluster in use names, as edge/members.go does.
func (e *edge) hearVoters(t *shared.Ties) {
	if t == nil || t.Cluster != e.cluster.Cluster() || t.Voters.Epoch < e.epoch {
		return
	}
	for _, address := range slices.Concat(t.Voters.Addresses(), t.Planned.Addresses()) {
		if index := len(e.machines); !slices.Contains(e.machines, machineAt(address)) {
			e.machines, e.links = append(e.machines, machineAt(address)), append(e.links, nil)
			e.group.Repoint(index, address)
			e.w.after(e.w.delay, e.connectAll)
		}
	}
	if t.Voters.Epoch == e.epoch {
		return
	}
	e.voters, e.epoch = t.Voters.Addresses(), t.Voters.Epoch
	e.cluster.List(func(index int) bool { return slices.Contains(e.voters, address(e.machines[index])) })
	for index := range e.links {
		e.cluster.AskAgain(e.w.now, index)
	}
}

// serve has a process take a frame. As in native/presence.go, it hangs up instead if it has left the cluster that it has served as.
func (e *edge) serve(l *edgeLink, take func()) {
	l.process.do(func() {
		if name := l.process.node.Name().Cluster; l.servedAs != 0 && l.servedAs != name && e.w.children[name] != nil {
			e.drop(l)
			return
		}
		l.noteRole()
		take()
	})
}

func (l *edgeLink) noteRole() {
	if l.process.votes() {
		l.servedAs = l.process.node.Name().Cluster
	}
}

// isStranded reports an edge that has missed a change of the parent's voters, and most of the old ones are a child's by now.
// It rightly refuses every command, since it finds only a part of the store.
func (s *storeEdge) isStranded() bool { return s.w.mostAreGivenAway(s.ways[0].voters) }

func (w *world) mostAreGivenAway(addresses []string) bool {
	kept := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return w.addressee(machineAt(address)).givenAway })
	return 2*len(kept) < len(addresses)
}
