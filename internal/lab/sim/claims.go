package sim

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// mostTenantBytes is the largest share that any run gives, with the sixteenth that the guide allows.
const mostTenantBytes = tenantShareBytes + tenantShareBytes/16

// checkShares is the oracle for shares. At every barrier, on every replica, the records that are alive must
// be within each tenant's. Format 7 does not promise that, nor do the commands that it has admitted.
func (p *process) checkShares(m *quota.Machine) {
	if p.w.tenants == nil || p.w.foundingFormat() < format.Eight {
		return
	}
	beyond := func() int {
		summary := m.Summary()
		return slices.IndexFunc(summary.Tenants(), func(t room.TenantUse) bool { return t.ShareBytes > 0 && t.UsedBytes > mostTenantBytes })
	}
	if beyond() < 0 {
		return
	}
	m.SweepAll() // other replicas may have swept, and given the room away
	if i, summary := beyond(), m.Summary(); i >= 0 {
		t := summary.Tenants()[i]
		p.w.failf("at replica %d the tenant %s has %d bytes, and its share is %d", p.id, t.Name, t.UsedBytes, t.ShareBytes)
	}
}

// conflicts is command.Conflicts for all that a log may hold.
func conflicts(a, b command.Command) bool {
	if a.Kind() == command.KindResizeFeed || b.Kind() == command.KindResizeFeed {
		return a.Kind() == b.Kind()
	}
	if a.Kind() == command.KindClaims || b.Kind() == command.KindClaims {
		return a.Kind() == b.Kind() && bytes.Equal(claim.ConflictKey(a), claim.ConflictKey(b))
	}
	return command.Conflicts(a, b)
}

// checkClaims lets a replica make up its own claims, in a format that has them.
func (o *oracle) checkClaims(c *proposal) {
	o.w.reached["applied a list of claims"]++
	if list, err := claim.ReadList(c.Command); err != nil || list.Proposer != c.lane.Replica || o.formatOfEra(c.era) < format.Eight {
		o.w.failf("%v was learned in format %d", c, o.formatOfEra(c.era))
	}
}

// RunClaims keeps a tenant at its limit. At every replica it makes, renews and removes keys of many sizes, while
// replicas are cut off for up to seven seconds, lag and restart, and while its share is halved and restored.
// checkShares judges that. Afterwards the tenant must get all of its share through one replica.
func RunClaims(seed uint64, trace io.Writer) Result {
	return ordeal{name: "claims", deadline: time.Second, play: (*storm).churnAtTheLimit}.run(seed, rand.New(rand.NewPCG(seed, 3)), trace)
}

func (s *storm) churnAtTheLimit() {
	s.clients.stopped = true
	s.outlastFounding()
	s.setShare(tenantShareBytes)
	s.awaitTenants()
	s.runRaw(command.Op{Kind: command.KindSet, Key: []byte("greedy:budget"), N: 1e9}.Append(nil))
	sending := s.replicas
	for id := range s.replicas {
		s.churnAt(id, func() { sending-- })
	}
	for range 3 {
		s.strandCommands(pick(s.rand, s.machines...))
	}
	s.rageWith(append([]func(*storm, *machine){(*storm).changeShare}, faults...), 500*ms)
	s.healMajority()
	s.healAll()
	if !s.runUntil(recoveryLimit, func() bool { return sending == 0 }) {
		s.failf("a command that waits for room is never answered:%s", s.describe())
	}

	s.setShare(tenantShareBytes)
	last, through := &grabber{world: s.world, tenant: "greedy"}, s.rand.IntN(s.replicas)
	for tries := 0; s.err == nil && s.agreedRoom("greedy") < tenantShareBytes-2*command.MaxKeyBytes || tries == 0; tries++ {
		if tries == 20 { // each makes up for what has ended since the last
			s.failf("the tenant is refused with %d bytes", s.agreedRoom("greedy"))
		}
		last.grabAt(through)
		last.finish()
	}
}

// outlastFounding leaves the shares to the claims alone. Replicas are in format 7 until their first Join,
// so for some seconds a new cluster also keeps the room that it would keep after an activation.
func (w *world) outlastFounding() {
	if w.foundingFormat() >= format.Eight {
		w.runFor(timeouts.GiveUp + 3*time.Second)
	}
}

// awaitTenants is for the first users file that has any. A replica knows of no share until it has counted their keys.
func (w *world) awaitTenants() {
	isCounting := func(m *machine) bool { return !m.ready() || len(m.process.node.Status().TenantRoom) == 0 }
	if !w.runUntil(recoveryLimit, func() bool { return !slices.ContainsFunc(w.machines, isCounting) }) {
		w.failf("the tenants are never counted:%s", w.describe())
	}
}

func (w *world) setShare(bytes int64) {
	w.tenants = must(tenant.NewSet([]tenant.Tenant{{Name: "greedy", Prefixes: []string{"greedy:"}, ShareBytes: bytes}}))
}

func (s *storm) changeShare(*machine) {
	s.setShare(pick[int64](s.rand, tenantShareBytes/2, tenantShareBytes))
}

// strandCommands empties the share, and has one replica begin to fill it. It then holds what that one sends, and perhaps what it is
// sent, while the others go on filling. One of those may restart meanwhile, and so forget all that it has heard.
func (s *storm) strandCommands(m *machine) {
	s.runFor(s.upTo(200 * ms))
	for group := range churnGroups {
		s.submitRaw(m, []command.Command{onGroup(command.KindMDel, command.Op{Kind: command.KindDel}, group, churnGroupKeys)}, func([]command.Reply) {})
	}
	s.runFor(300 * ms)
	s.setGroups(m)
	s.runFor(s.upTo(8 * (s.delay + s.jitter + s.diskTime)))
	deaf := s.chance(0.5)
	s.eachLink(func(from, to int) {
		if from == m.id || deaf && to == m.id {
			s.links[from][to].held = true
		}
	})
	if other := pick(s.rand, s.machines...); other != m && s.chance(0.5) {
		s.runFor(s.upTo(100 * ms))
		other.kill()
		other.start()
	}
	for _, each := range s.machines {
		s.setGroups(each)
	}
	s.runFor(s.upTo(pick(s.rand, 500*ms, 2*time.Second, 7*time.Second)))
	s.eachLink(s.mend)
}

// setGroups sends a replica about half a share of keys.
func (s *storm) setGroups(m *machine) {
	for range 4 {
		set := onGroup(command.KindMSet, command.Op{Kind: command.KindSet, N: 1}, s.rand.IntN(churnGroups), churnGroupKeys)
		s.submitRaw(m, []command.Command{set}, func([]command.Reply) {})
	}
}

// churnAt sends volleys to one replica until the storm is over, and does not wait for their replies.
func (s *storm) churnAt(id int, done func()) {
	volley := make([]command.Command, 1+s.rand.IntN(4))
	for i := range volley {
		volley[i] = s.churningCommand()
	}
	last := s.over
	s.submitRaw(s.machines[id], volley, func(replies []command.Reply) {
		for _, reply := range replies {
			if reply.Code() == command.CodeOOM {
				s.reached["refused a tenant at its limit"]++
			}
		}
		if last {
			done()
		}
	})
	if !last {
		s.after(s.upTo(60*ms), func() { s.churnAt(id, done) })
	}
}

// The keys are in a few groups, which together take several shares.
const churnGroups, churnGroupKeys = 24, 40

func churnKey(group, i int) []byte { return largeKey(fmt.Sprintf("greedy:%d:", group), i) }

// onGroup is one command that does an op to the first so many keys of a group.
func onGroup(kind command.Kind, op command.Op, group, count int) command.Command {
	cmd := command.AppendGroup(nil, kind, count)
	for i := range count {
		op.Key = churnKey(group, i)
		cmd = op.Append(cmd)
	}
	return cmd
}

func (s *storm) churningCommand() command.Command {
	group, count := s.rand.IntN(churnGroups), pick(s.rand, 1, 5, churnGroupKeys, churnGroupKeys)
	name, budget, lifeMs := churnKey(group, s.rand.IntN(churnGroupKeys)), []byte("greedy:budget"), 1+s.rand.Int64N(500)
	switch s.rand.IntN(10) {
	case 0:
		return onGroup(command.KindMDel, command.Op{Kind: command.KindDel}, group, count)
	case 1:
		return onGroup(command.KindMulti, command.Op{Kind: command.KindSet, N: 1, TTLMs: lifeMs}, group, count)
	case 2:
		return command.Op{Kind: command.KindAdd, Key: name, N: 1}.Append(nil)
	case 3:
		return command.Op{Kind: command.KindReserve, Key: budget, Hold: name, N: 1, TTLMs: lifeMs}.Append(nil)
	case 4:
		return command.Op{Kind: command.KindDebit, Key: budget, N: 1}.Append(command.AppendOnce(nil, name, lifeMs))
	}
	return onGroup(command.KindMSet, command.Op{Kind: command.KindSet, N: 1}, group, count)
}
