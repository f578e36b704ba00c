package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

const tenantShareBytes = 128 << 10

// RunTenants is RunHostile in a full store that has tenants. A greedy one takes all that it can
// at every replica, amid faults and changes of the users file. It must stop near its share,
// the other must then get all of its own, and every replica must count the same room for each.
func RunTenants(seed uint64, trace io.Writer) Result {
	return ordeal{name: "tenants", play: (*storm).shareOut}.run(seed, rand.New(rand.NewPCG(seed, 2)), trace)
}

func (s *storm) shareOut() {
	s.configureTenants("greedy", "modest")
	for _, name := range []string{"greedy", "modest"} {
		s.runRaw(command.Op{Kind: command.KindSet, Key: []byte(name + ":budget"), N: 1e9}.Append(nil))
	}
	s.newBallast().fill()

	greedy := &grabber{world: s.world, tenant: "greedy"}
	for id := range s.replicas {
		greedy.grabAt(id)
	}
	s.after(s.upTo(100*ms), func() { s.configureTenants("idle", "modest", "greedy") })
	s.rage(300 * ms)
	s.over = true
	s.healMajority()
	s.healAll()
	greedy.finish()

	modest := &grabber{world: s.world, tenant: "modest"}
	modest.grabAt(s.rand.IntN(s.replicas))
	modest.finish()

	if m := pick(s.rand, s.machines...); s.mayDamage(m) {
		s.wipe(m)
		s.healAll()
	}
	for _, g := range []*grabber{greedy, modest} {
		// At worst each replica has filled the share before it learned anything from the others. In format 8, checkShares allows less.
		switch used := s.agreedRoom(g.tenant); {
		case used < tenantShareBytes-2*command.MaxKeyBytes || used > int64(s.replicas)*tenantShareBytes*17/16:
			s.failf("the %s tenant has %d bytes, and its share is %d", g.tenant, used, tenantShareBytes)
		default:
			s.reached[fmt.Sprintf("left the %s tenant at up to %d%% of its share", g.tenant, (used*10/tenantShareBytes+1)*10)]++
		}
	}
}

// configureTenants gives every replica a new users file. Only the last two have a share.
func (w *world) configureTenants(names ...string) {
	var all []tenant.Tenant
	for i, name := range names {
		if all = append(all, tenant.Tenant{Name: name, Prefixes: []string{name + ":"}}); i >= len(names)-2 {
			all[i].ShareBytes = tenantShareBytes
		}
	}
	w.tenants = must(tenant.NewSet(all))
}

// agreedRoom waits until all replicas count the same room for a tenant.
func (w *world) agreedRoom(name string) int64 {
	var used []int64
	if !w.runUntil(recoveryLimit, func() bool {
		used = used[:0]
		for _, m := range w.machines {
			if !m.ready() {
				return false
			}
			rooms := m.process.node.Status().TenantRoom
			used = append(used, rooms[slices.IndexFunc(rooms, func(r replica.TenantRoom) bool { return r.Name == name })].UsedBytes)
		}
		return slices.Min(used) == slices.Max(used)
	}) {
		w.failf("the replicas count %v bytes for the tenant %s:%s", used, name, w.describe())
		return tenantShareBytes
	}
	return used[0]
}

// grabber makes keys, holds and ids for a tenant, none of which ends during a run.
type grabber struct {
	*world
	tenant        string
	made, sending int
}

// grabAt sends volleys to one replica until all of one have got OOM.
func (g *grabber) grabAt(id int) {
	g.sending++
	volley := make([]command.Command, 1+g.rand.IntN(40))
	for i := range volley {
		volley[i] = g.next()
	}
	g.submitRaw(g.machines[id], volley, func(replies []command.Reply) {
		refused := 0
		for _, reply := range replies {
			if reply.Code() == command.CodeOOM {
				refused++
			} else if reply.IsHurried() {
				g.reached["told a tenant to slow down"]++
			}
		}
		g.after(g.upTo(ms), func() {
			if g.sending--; refused < len(volley) {
				g.grabAt(id)
			}
		})
	})
}

func (g *grabber) next() command.Command {
	const hourMs = int64(time.Hour / ms)
	g.made++
	name, budget := fmt.Appendf(nil, "%s:%0*d", g.tenant, g.rand.IntN(400), g.made), []byte(g.tenant+":budget")
	return pick(g.rand,
		command.Op{Kind: command.KindAdd, Key: name, N: 1}.Append(nil),
		command.Op{Kind: command.KindSet, Key: append(command.DatabasePrefix(1), name...), N: 1}.Append(nil),
		command.Op{Kind: command.KindReserve, Key: budget, Hold: name, N: 1, TTLMs: hourMs}.Append(nil),
		command.Op{Kind: command.KindDebit, Key: budget, N: 1}.Append(command.AppendOnce(nil, name, hourMs)),
	)
}

func (g *grabber) finish() {
	if !g.runUntil(recoveryLimit, func() bool { return g.sending == 0 }) {
		g.failf("the %s tenant is never refused, after %d commands:%s", g.tenant, g.made, g.describe())
	}
}

// RunLargeCommands has a tenant with a small share send commands that each take much of it, to every
// replica and amid faults. Each connection's commands must keep their order, and afterwards one that fits must be taken.
func RunLargeCommands(seed uint64, trace io.Writer) Result {
	return ordeal{name: "large commands", deadline: time.Second, play: (*storm).sendLargeCommands}.run(seed, rand.New(rand.NewPCG(seed, 2)), trace)
}

func (s *storm) sendLargeCommands() {
	s.configureTenants("greedy", "modest")
	s.awaitTenants()
	sending := s.replicas
	for id := range s.replicas {
		s.sendLargeAt(id, 0, func() { sending-- })
	}
	s.rage(1500 * ms)
	s.over = true
	s.healMajority()
	s.healAll()
	if !s.runUntil(recoveryLimit, func() bool { return sending == 0 }) {
		s.failf("a large command is never answered:%s", s.describe())
	}
	s.agreedRoom("greedy")
	var last []command.Reply
	isTaken := func() bool { return len(last) == 1 && last[0].Code() == 0 }
	var try func()
	try = func() {
		s.submitRaw(pick(s.rand, s.machines...), []command.Command{largeSet("modest:")}, func(replies []command.Reply) {
			if last = replies; !isTaken() {
				s.after(100*ms, try)
			}
		})
	}
	if try(); !s.runUntil(recoveryLimit, isTaken) {
		s.failf("in an empty share, a large command keeps getting %v:%s", last, s.describe())
	}
}

// sendLargeAt makes keys and deletes them again, until the storm is over.
func (s *storm) sendLargeAt(id, round int, done func()) {
	prefix := fmt.Sprintf("greedy:%d:%d:", id, round)
	increment := command.Op{Kind: command.KindIncrBy, Key: largeKey(prefix, 0), N: 1}.Append(nil)
	volley := []command.Command{largeSet(prefix), increment}
	for i := range largeSetKeys {
		volley = append(volley, command.Op{Kind: command.KindDel, Key: largeKey(prefix, i)}.Append(nil))
	}
	s.submitRaw(s.machines[id], volley, func(replies []command.Reply) {
		// Replies come in any order. Only the first command says OK, and only the second can say 8.
		says := func(text string) bool {
			return slices.ContainsFunc(replies, func(r command.Reply) bool { return r.String() == text })
		}
		failed := slices.ContainsFunc(replies, func(r command.Reply) bool { return r.Code() != 0 })
		if says("OK") {
			s.reached["took a large command into a share"]++
			if len(replies) == len(volley) && !failed && !says("8") {
				s.failf("an increment has passed a large command: %v", replies)
			}
		}
		if s.over {
			done()
		} else {
			s.after(s.upTo(50*ms), func() { s.sendLargeAt(id, round+1, done) })
		}
	})
}

// largeSetKeys take over a third of a share.
const largeSetKeys = 100

func largeKey(prefix string, i int) []byte { return fmt.Appendf(nil, "%s%0400d", prefix, i) }

func largeSet(prefix string) command.Command {
	cmd := command.AppendGroup(nil, command.KindMSet, largeSetKeys)
	for i := range largeSetKeys {
		cmd = command.Op{Kind: command.KindSet, Key: largeKey(prefix, i), N: 7}.Append(cmd)
	}
	return cmd
}
