package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// neighbours is a lone replica with two tenants. The rival has one key, and room for no other.
// The executor's worker is busy with a write of the neighbour's, until finish is called.
type neighbours struct {
	*lockstep
	node    *Node
	replies map[string]string // by the name of the command
	names   []string          // by tag
}

func newNeighbours(t *testing.T) *neighbours {
	tenants, err := tenant.NewSet([]tenant.Tenant{
		{Name: "rival", Prefixes: []string{"rival:"}, ShareBytes: 100},
		{Name: "neighbour", Prefixes: []string{"neighbour:"}, ShareBytes: mib},
	})
	c := &neighbours{lockstep: newLockstep(t, 1, tenants), replies: map[string]string{}}
	c.check(err)
	c.node = c.nodes[0]
	c.send(c.connect(), submit.Terms{}, "first", set("rival:old", 1))
	c.run(100)
	c.holdsMachine = true
	c.send(c.connect(), submit.Terms{}, "busy", set("neighbour:busy", 1))
	if c.run(100); c.node.executor.Borrow() != nil || c.replies["first"] != "OK" {
		t.Fatalf("the executor is not busy, after %v", c.replies)
	}
	return c
}

func set(key string, n int64) command.Command {
	return command.Op{Kind: command.KindSet, Key: []byte(key), N: n}.Append(nil)
}

func (c *neighbours) connect() *propose.Source {
	return &propose.Source{Deliver: func(replies submit.Pack) {
		for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
			if _, twice := c.replies[c.names[tag]]; twice {
				c.Errorf("%s is answered twice", c.names[tag])
			}
			c.replies[c.names[tag]] = command.Reply(reply).String()
		}
	}}
}

func (c *neighbours) send(source *propose.Source, terms submit.Terms, name string, cmd command.Command) {
	c.node.Submit(source, submit.Pack(nil).Append(uint64(len(c.names)), cmd), terms)
	c.names = append(c.names, name)
}

func (c *neighbours) run(steps int) {
	for range steps {
		c.step()
	}
}

// proposed counts the commands that have been sent to the acceptors and are not applied yet, but for the first.
func (c *neighbours) proposed() int { return c.node.path.Backlog().Unapplied - 1 }

// finish lets the executor go on, and checks how each named reply starts.
func (c *neighbours) finish(want map[string]string) {
	c.Helper()
	c.holdsMachine = false
	c.run(200)
	for name, start := range want {
		if got, ok := c.replies[name]; !ok || !strings.HasPrefix(got, start) {
			c.Errorf("%s got %q, and not %q", name, got, start)
		}
	}
	if l := c.node.path.Backlog(); l.SetAsideBytes != 0 || l.BehindLookups > 0 || l.CostInFlight != 0 || c.node.Waiting() {
		c.Errorf("%d bytes of %d sources are left aside, and %d is in flight", l.SetAsideBytes, l.BehindLookups, l.CostInFlight)
	}
}

func TestATenantAtItsLimitHoldsUpNobodyElse(t *testing.T) {
	t.Parallel()
	for _, throughAnEdge := range []bool{false, true} {
		t.Run(fmt.Sprint("edge=", throughAnEdge), func(t *testing.T) {
			c := newNeighbours(t)
			rival, neighbour, number := c.connect(), c.connect(), uint64(0)
			session := command.NewSessionID(c.node.Stamp(), 1)
			want := map[string]string{}
			send := func(source *propose.Source, key, reply string) {
				number++
				name, cmd := fmt.Sprint(key, " as number ", number), set(key, 2)
				if want[name] = reply; throughAnEdge { // on one connection
					source, cmd = rival, command.AppendNumbered(nil, cmd, session, number, 0)
				}
				c.send(source, submit.Terms{}, name, cmd)
			}
			for i := range 20 {
				send(rival, fmt.Sprint("rival:", i), "OOM")
				send(rival, "rival:old", "OK")
				send(neighbour, fmt.Sprint("neighbour:", i), "OK")
				if c.step(); c.proposed() != i+1 || c.node.path.AwaitsMachine() {
					t.Fatalf("%d of the neighbour's %d commands have been proposed", c.proposed(), i+1)
				}
			}
			c.finish(want)
		})
	}
}

func TestAConnectionsCommandsStayBehindOneThatIsSetAside(t *testing.T) {
	t.Parallel()
	c := newNeighbours(t)
	source, key := c.connect(), []byte("rival:old")
	get := command.Op{Kind: command.KindGet, Key: key}.Append(nil)
	c.send(source, submit.Terms{}, "set", set("rival:old", 50))
	c.send(source, submit.Terms{}, "debit", command.Op{Kind: command.KindDebit, Key: key, N: 8}.Append(nil))
	c.send(source, submit.Terms{}, "get", get)
	if c.run(10); c.proposed() > 0 {
		t.Errorf("%d commands have passed the first", c.proposed())
	}
	c.finish(map[string]string{"set": "OK", "get": `"42"`})
}

func TestACommandThatIsSetAsideDoesNotRunOnceNobodyWaits(t *testing.T) {
	t.Parallel()
	for name, happen := range map[string]func(*neighbours, *propose.Source){
		"TRYAGAIN": func(c *neighbours, _ *propose.Source) { c.run(600) },
		"LOADING":  func(c *neighbours, _ *propose.Source) { c.node.Drain() },
		"":         func(c *neighbours, source *propose.Source) { c.node.CloseSource(source) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newNeighbours(t)
			source, want := c.connect(), map[string]string{"set": name}
			c.send(source, submit.Terms{Timeout: 50 * time.Millisecond}, "set", set("rival:old", 50))
			if c.step(); c.node.path.Backlog().SetAsideBytes == 0 {
				t.Fatal("it was not set aside")
			}
			if happen(c, source); name == "" {
				want = nil
			}
			c.finish(want)
			if ran := c.node.shared.Totals.Path.Fast + c.node.shared.Totals.Path.Classic; ran != 2 {
				t.Errorf("%d commands have run", ran)
			}
		})
	}
}

func TestWhatIsSetAsideStaysInsideItsMemory(t *testing.T) {
	t.Parallel()
	c := newNeighbours(t)
	c.node.shared.Bounds.QueueBytes = 64 * kib
	source, want := c.connect(), map[string]string{}
	for i := range 1000 {
		key := fmt.Sprintf("rival:%0300d", i)
		c.send(source, submit.Terms{Patient: true}, key, set(key, 1))
		want[key] = "OOM"
	}
	c.run(10)
	if bytes, most := c.node.path.Backlog().SetAsideBytes, c.node.shared.Bounds.LookupBytes(); bytes > most || bytes < most/2 {
		t.Errorf("%d bytes are set aside, and there is room for %d", bytes, most)
	}
	c.finish(want)
}
