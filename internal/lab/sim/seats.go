package sim

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// This file holds a cluster whose voters have changed to all that a new one promises. A replica that has come to its seat
// must be like one that starts there, whatever its flags say by then, and any minority of the disks may be old or lost.

// checkDuties opens a copy of each folder, which must take the duties that its replica has.
func (c *changes) checkDuties() {
	c.runFor(c.diskTime + 2*heartbeat) // a follower's log may lack the Stop until its next sync
	after := c.copyOfPool(c.all)
	for _, m := range c.all {
		twin := after.addressee(m.id)
		if twin.start(); after.err != nil {
			c.failf("on a copy of its folder, %w", after.err)
		} else if m.ready() && twin.process.node.Status().Base >= c.roster.Since {
			c.reached["compared a replica's duties with a copy's"]++
			if live, opened := m.process.settings.Handover.Duties(), twin.process.settings.Handover.Duties(); live != opened {
				c.failf("machine %d has the duties %+v, and would start with %+v", m.id, live, opened)
			}
		}
	}
}

// checkLoneVoter goes by what it does, since a part may have kept an earlier duty.
func (c *changes) checkLoneVoter() {
	if voters := c.voters(); len(voters) == 1 && c.err == nil && !c.syncsTwice(voters[0], 3) {
		c.failf("a lone voter has answered after one sync")
	}
}

// syncsTwice reports that each of so many writes has gone through the tail file, which only a write of two syncs does.
func (c *changes) syncsTwice(m *machine, writes int) bool {
	read := func() string {
		f := must(m.disk.Clone().Open("log-tail"))
		data := make([]byte, must(f.Size()))
		must(f.ReadAt(data, 0))
		return string(data)
	}
	for range writes {
		before := read()
		if c.requireAnswers([]*machine{m}); read() == before {
			return false
		}
	}
	return true
}

// copyOfPool returns an aftermath in which some machines have copies of their disks, and all have their flags.
func (w *world) copyOfPool(copied []*machine) *world {
	after := w.aftermath()
	after.roster = w.roster
	for _, m := range w.followers {
		after.addFollower().knowsOneVoter = m.knowsOneVoter
	}
	for _, m := range copied {
		twin := after.addressee(m.id)
		twin.disk, twin.spoiled, twin.peers, twin.follows = m.disk.Clone(), m.spoiled, m.peers, m.follows
	}
	return after
}

// rebootTwinsOf is for a copy of the pool that some machines are in.
func (w *world) rebootTwinsOf(machines []*machine) (twins []*machine) {
	for _, m := range machines {
		twin := w.addressee(m.id)
		twin.crash()
		twin.start()
		twins = append(twins, twin)
	}
	return twins
}

// updateFlags is an operator who brings those of some machines up to date. They count from the next start.
func (c *changes) updateFlags() {
	for _, m := range c.all {
		switch votes := slices.Contains(c.voters(), m); {
		case c.roster.Epoch == 0:
		case votes && c.chance(0.3):
			c.reach("had its flags brought up to date")
			m.peers, m.follows = c.roster.Addresses(), nil
		case !votes && (m.knowsNobody() || c.chance(0.1)):
			m.peers, m.follows = nil, c.roster.Addresses()
		}
	}
}

// knowsNobody reports flags with which an empty folder finds its cluster only if that calls it, as a voter.
func (m *machine) knowsNobody() bool {
	return len(m.peers) == 1 || m.peers == nil && m.follows == nil && m.id == 0 && m.w.replicas == 1
}

// forgetBesideAMinority has one voter forget what a bare majority has answered. It then meets those who never knew.
func (c *changes) forgetBesideAMinority(victim *machine) {
	c.reach("put back a disk from after a change")
	voters := slices.DeleteFunc(slices.Clone(c.voters()), func(m *machine) bool { return m == victim })
	c.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	voters = slices.Insert(voters, len(voters)/2, victim)
	absent, present := voters[:len(voters)/2], voters[len(voters)/2:]
	for _, m := range absent {
		m.kill()
	}
	c.runFor(100 * ms)
	old := victim.disk.Clone()
	c.requireAnswers(present)
	for _, m := range present {
		m.kill()
	}
	victim.crash()
	old.Crash(c.rand)
	victim.disk, victim.damaged, victim.spoiled = old, true, true
	for _, m := range voters[:len(absent)+1] {
		m.start()
	}
	if c.runUntil(time.Second, victim.ready) {
		c.failf("machine %d served from an old disk, in a bare majority", victim.id)
	}
	c.settle()
}

// noteCircle remembers voters that are in force, or may yet be.
func (w *world) noteCircle(r roster.Roster) {
	if w.circles != nil && r.Epoch != 0 {
		w.circles[r.Key()] = w.machinesOf(r)
	}
}

// rehearseInPool is a rehearsal (durability.go) at any moment of a change. It loses as many disks as leave
// a majority of the voters before, and of any that have been planned since. The rest lose their power.
func (w *world) rehearseInPool() {
	rng, all := w.rehearsals.rand, slices.Concat(w.machines, w.followers)
	kept := slices.DeleteFunc(slices.Clone(all), func(m *machine) bool { return m.damaged })
	if !w.holdsEveryMajority(kept) {
		return
	}
	for _, id := range rng.Perm(len(all)) {
		if fewer := slices.DeleteFunc(slices.Clone(kept), func(m *machine) bool { return m.id == id }); w.holdsEveryMajority(fewer) {
			kept = fewer
		}
	}
	w.reached["rehearsed the loss of a minority"]++
	after := w.copyOfPool(kept)
	twins := after.rebootTwinsOf(kept)
	var serving []*machine
	recovered := after.runUntil(recoveryLimit, func() bool {
		serving = slices.DeleteFunc(slices.Clone(after.voters()), func(m *machine) bool { return !slices.Contains(twins, m) })
		return !slices.ContainsFunc(serving, func(m *machine) bool { return !m.ready() || !m.process.votes() })
	})
	if !recovered {
		after.failf("the voters %v do not serve", addressesOf(serving))
	} else if after.requireRecovery(serving); after.err == nil {
		after.finish()
	}
	if after.err != nil {
		w.failf("had only the disks %v survived, then %w", addressesOf(kept), after.err)
	}
}

func (w *world) holdsEveryMajority(kept []*machine) bool {
	for _, voters := range w.circles {
		if lost := slices.DeleteFunc(slices.Clone(voters), func(m *machine) bool { return slices.Contains(kept, m) }); len(lost) > len(voters)/2 {
			return false
		}
	}
	return true
}
