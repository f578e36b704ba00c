package order

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func op(kind command.Kind, key string) command.Command {
	return command.Op{Kind: kind, Key: []byte(key), N: 1}.Append(nil)
}

func drawCommand(t *rapid.T) command.Command {
	key := rapid.SampledFrom([]string{"a", "b", "c", "d", "e", "f"})
	kinds := []command.Kind{command.KindGet, command.KindAdd, command.KindTTL, command.KindDebit, command.KindMGet, command.KindAll, command.KindOnce}
	kind := rapid.SampledFrom(kinds).Draw(t, "kind")
	switch kind {
	case command.KindOnce:
		id := "id-" + key.Draw(t, "id")
		return append(command.AppendOnce(nil, []byte(id), 1), op(command.KindAdd, key.Draw(t, "key"))...)
	case command.KindMGet, command.KindAll:
		keys := rapid.SliceOfN(key, 1, 3).Draw(t, "keys")
		cmd := command.AppendGroup(nil, kind, len(keys))
		for _, k := range keys {
			cmd = append(cmd, op(map[command.Kind]command.Kind{command.KindMGet: command.KindGet, command.KindAll: command.KindDebit}[kind], k)...)
		}
		return cmd
	case command.KindAdd:
		n := rapid.SampledFrom([]int64{0, 1, -2, math.MaxInt64, math.MinInt64}).Draw(t, "n")
		return command.Op{Kind: kind, Key: []byte(key.Draw(t, "key")), N: n}.Append(nil)
	}
	return op(kind, key.Draw(t, "key"))
}

// unanswered is a command as the plain oracle sees it.
type unanswered struct {
	tag    uint64
	cmd    command.Command
	ticket *Ticket // once it is sent
	// When it came, one of its keys was in use, or a write may have been waiting.
	behindKey, behindWrite bool
}

func shareAKey(a, b command.Command) bool { return command.Conflicts(a.Strict(), b) }

// mustWait is the rule, stated plainly, for the last of the commands.
func mustWait(commands []*unanswered, ordersWrites bool) bool {
	last := commands[len(commands)-1]
	return slices.ContainsFunc(commands[:len(commands)-1], func(earlier *unanswered) bool {
		sent := earlier.ticket != nil
		together := sent && earlier.ticket == last.ticket
		keptInOrder := sent && ordersWrites && earlier.cmd.Mode() == command.ModeWrite && earlier.ticket.state == single && earlier.cmd.Kind() != command.KindOnce
		return shareAKey(earlier.cmd, last.cmd) && !together && !keptInOrder
	})
}

// mayWait allows a command also to wait with a later one that must, if a chain
// of unsent commands that share keys leads from it to that one.
func mayWait(live []*unanswered, i int, ordersWrites bool) bool {
	chain := []*unanswered{live[i]}
	for j := i + 1; j < len(live); j++ {
		linked := func(u *unanswered) bool { return shareAKey(u.cmd, live[j].cmd) }
		if live[j].ticket == nil && slices.ContainsFunc(chain, linked) {
			chain = append(chain, live[j])
		}
	}
	others := slices.DeleteFunc(slices.Clone(live), func(u *unanswered) bool { return slices.Contains(chain, u) })
	return slices.ContainsFunc(chain, func(u *unanswered) bool {
		before := slices.DeleteFunc(slices.Clone(others), func(o *unanswered) bool { return o.tag > u.tag })
		return mustWait(append(before, u), ordersWrites)
	})
}

// awaitsAReply reports whether shared keys lead from a command to one in flight.
// Without it, mayWait would let unsent commands excuse each other for ever.
func awaitsAReply(live []*unanswered, from *unanswered) bool {
	linked := []*unanswered{from}
	for i := 0; i < len(linked); i++ {
		for _, u := range live {
			if shareAKey(linked[i].cmd, u.cmd) && !slices.Contains(linked, u) {
				linked = append(linked, u)
			}
		}
	}
	return slices.ContainsFunc(linked, func(u *unanswered) bool { return u.ticket != nil })
}

// aWriteWaits reports whether a write, or a transaction of the gate's own, may be waiting.
func aWriteWaits(live []*unanswered) bool {
	return slices.ContainsFunc(live, func(u *unanswered) bool {
		mixes := func(o *unanswered) bool {
			oneRead := u.cmd.IsRead() && bytes.Equal(u.cmd, o.cmd)
			return o != u && o.ticket == nil && shareAKey(u.cmd, o.cmd) && !oneRead
		}
		return u.ticket == nil && u.behindKey && (u.cmd.Mode() == command.ModeWrite || slices.ContainsFunc(live, mixes))
	})
}

// mayCoalesce allows a command to wait for strangers while something follows a
// waiting write, unless it came with nothing to wait for. Nothing waits for ever.
func mayCoalesce(live []*unanswered, u *unanswered) bool {
	follows := func(o *unanswered) bool { return o.ticket == nil && o.behindWrite }
	sent := func(o *unanswered) bool { return o.ticket != nil }
	return (u.behindKey || u.behindWrite) && slices.ContainsFunc(live, follows) && slices.ContainsFunc(live, sent)
}

// standsFor reports whether running sent is running all of parts.
func standsFor(sent command.Command, parts []command.Command) bool {
	if sent.Kind() == command.KindMulti { // its last parts are commands, and its first stands for the others
		shared := len(parts) - int(sent[1]) + 1
		if shared < 1 || sent.Validate() != nil {
			return false
		}
		first, ok := bytes.CutSuffix(sent[2:], slices.Concat(parts[shared:]...))
		return ok && standsFor(first, parts[:shared])
	}
	whole, _ := sent.Op()
	if whole.Kind != command.KindAdd || sent.Kind() != command.KindAdd {
		differs := func(part command.Command) bool { return !bytes.Equal(part, sent) }
		return !slices.ContainsFunc(parts, differs) && (len(parts) == 1 || sent.IsRead())
	}
	sum := new(big.Int)
	for _, part := range parts {
		add, _ := part.Op()
		if add.Kind != command.KindAdd || !bytes.Equal(add.Key, whole.Key) {
			return false
		}
		sum.Add(sum, big.NewInt(add.N))
	}
	return sum.Cmp(big.NewInt(whole.N)) == 0
}

func TestHoldsExactlyWhatMustWait(t *testing.T) {
	combined := map[command.Kind]int{}
	rapid.Check(t, func(t *rapid.T) {
		g := Gate{Backend: Backend{OrdersWrites: rapid.Bool().Draw(t, "ordersWrites")}}
		coalesces := !g.OrdersWrites && rapid.Bool().Draw(t, "coalesces")
		if !coalesces && !g.OrdersWrites {
			deepen(&g)
		}
		idleQueues := g.queues.count
		var live []*unanswered
		var tags uint64
		send := func(ticket *Ticket) {
			var parts []command.Command
			for _, tag := range ticket.Tags() {
				i := slices.IndexFunc(live, func(u *unanswered) bool { return u.tag == tag && u.ticket == nil })
				if live[i].ticket = ticket; mustWait(live[:i+1], g.OrdersWrites) {
					t.Fatalf("sent too early: %v", live[i].cmd)
				}
				parts = append(parts, live[i].cmd)
			}
			if !standsFor(ticket.Command(), parts) {
				t.Fatalf("%v was sent for %v", ticket.Command(), parts)
			}
			combined[parts[0].Kind()] += len(parts) - 1
		}
		t.Repeat(map[string]func(*rapid.T){
			"admit": func(t *rapid.T) {
				cmd := drawCommand(t)
				if len(live) > 0 && rapid.Bool().Draw(t, "repeat") {
					cmd = rapid.SampledFrom(live).Draw(t, "of").cmd
				}
				tags++
				u := &unanswered{tag: tags, cmd: cmd, behindWrite: coalesces && aWriteWaits(live)}
				u.behindKey = slices.ContainsFunc(live, func(o *unanswered) bool { return shareAKey(o.cmd, cmd) })
				live = append(live, u)
				g.Admit(tags, cmd)
			},
			"shrink": func(*rapid.T) { g.Shrink() },
			"answer": func(t *rapid.T) {
				if i := rapid.IntRange(0, len(live)).Draw(t, "which"); i < len(live) && live[i].ticket != nil {
					ticket := live[i].ticket
					live = slices.DeleteFunc(live, func(u *unanswered) bool { return u.ticket == ticket })
					g.Done(ticket)
				}
			},
			"release": func(t *rapid.T) {
				for ticket := g.Release(); ticket != nil; ticket = g.Release() {
					send(ticket)
				}
				for i, u := range live {
					if u.ticket == nil && !mayCoalesce(live, u) && !(mayWait(live, i, g.OrdersWrites) && awaitsAReply(live, u)) {
						t.Fatalf("held for nothing: %v", u.cmd)
					}
				}
				if len(live) == 0 && g.queues.count > idleQueues {
					t.Fatalf("%d queues outlive their commands", g.queues.count)
				}
			},
		})
	})
	// A ticket counts for its first command, and one seed in a hundred never draws a debit there.
	writes := combined[command.KindDebit] + combined[command.KindAll] + combined[command.KindOnce]
	if combined[command.KindAdd] == 0 || combined[command.KindGet] == 0 || writes == 0 {
		t.Errorf("adds, reads or writes were never combined: %v", combined)
	}
}

func TestWhatCombines(t *testing.T) {
	add := func(n int64) command.Command {
		return command.Op{Kind: command.KindAdd, Key: []byte("a"), N: n}.Append(nil)
	}
	both := slices.Concat(command.AppendGroup(nil, command.KindMGet, 2), op(command.KindGet, "a"), op(command.KindGet, "b"))
	for want, commands := range map[string][]command.Command{
		"[0 1 2]":      {add(1), add(-1), add(0)},
		"[0 1][2]":     {add(math.MaxInt64 - 1), add(1), add(1)},
		"[0][1 2]":     {add(math.MinInt64), add(-1), add(1)},
		"[0][1 2 3]":   {add(1), op(command.KindGet, "a"), add(1), op(command.KindDebit, "a")},
		"[0][1 2 3 4]": slices.Repeat([]command.Command{op(command.KindDebit, "a")}, 5),
		"[0 1][2 3 4]": {both, both, op(command.KindDebit, "b"), both, both},
	} {
		var g Gate
		for tag, cmd := range commands {
			g.Admit(uint64(tag), cmd)
		}
		got := ""
		for ticket := g.Release(); ticket != nil; ticket = g.Release() {
			got += fmt.Sprint(ticket.Tags())
			var parts []command.Command
			for _, tag := range ticket.Tags() {
				parts = append(parts, commands[tag])
			}
			if !standsFor(ticket.Command(), parts) {
				t.Errorf("%v was sent for %v", ticket.Command(), parts)
			}
			g.Done(ticket)
		}
		if got != want {
			t.Errorf("%v went as %s, want %s", commands, got, want)
		}
	}
}

// In a full store, a command on an old key must not share a new key's refusal.
// A backend keeps writes in order, but not behind one that goes to a runner first.
func TestNoWritePassesATransactionWithAScriptWithoutKeys(t *testing.T) {
	g := Gate{Backend: Backend{OrdersWrites: true}}
	script := command.Call{Program: []byte("any")}.Append(nil, nil)
	g.Admit(0, slices.Concat(command.AppendGroup(nil, command.KindMulti, 2), op(command.KindSet, "k"), script))
	transaction := g.Release()
	if g.Admit(1, op(command.KindSet, "k")); g.Release() != nil {
		t.Fatal("the later write was sent before the transaction was answered")
	}
	if g.Done(transaction); g.Release() == nil {
		t.Error("the later write was never sent")
	}
}

func TestATransactionThatGetsOOMGoesAgainInParts(t *testing.T) {
	expectRefusalOfOnePart(t, command.AppendError(nil, command.CodeOOM, "full"))
	expectRefusalOfOnePart(t, command.TenantHurried)
}

func TestAKeyThatTheEdgesUserLacksFailsOnlyItsOwnCommand(t *testing.T) {
	expectRefusalOfOnePart(t, command.AppendError(nil, command.CodeNoPerm, "not that key"))
}

func expectRefusalOfOnePart(t *testing.T, refusal command.Reply) {
	g := Gate{Backend: Backend{OrdersWrites: true}}
	commands := []command.Command{op(command.KindGet, "old"), op(command.KindDebit, "old"),
		slices.Concat(command.AppendGroup(nil, command.KindAll, 2), op(command.KindDebit, "old"), op(command.KindDebit, "new")),
		op(command.KindGet, "old")}
	for tag, cmd := range commands {
		g.Admit(uint64(tag), cmd)
	}
	var got []string
	for ticket := g.Release(); ticket != nil; ticket = g.Release() {
		reply := command.AppendOK(nil)
		if bytes.Contains(ticket.Command(), []byte("new")) {
			reply = refusal
		}
		if ticket.Command().Validate() != nil || g.Release() != nil {
			t.Fatalf("%q is invalid, or not alone in flight", ticket.Command())
		}
		for tag, reply := range ticket.Replies(reply) {
			got = append(got, fmt.Sprint(tag, " ", reply))
		}
		g.Done(ticket)
	}
	if want := []string{"0 OK", "1 OK", "2 " + refusal.String(), "3 OK"}; !slices.Equal(got, want) || g.queues.count != 0 {
		t.Errorf("got %q with %d queues left, want %q", got, g.queues.count, want)
	}
}

// BenchmarkGate keeps a pipeline full of commands on Zipf keys, and answers
// them in the order sent.
func BenchmarkGate(b *testing.B) {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 1<<20)
	commands := make([]command.Command, 1<<14)
	for i := range commands {
		commands[i] = op([]command.Kind{command.KindGet, command.KindAdd, command.KindDebit, command.KindDebit}[i%4], fmt.Sprint("tenant:", zipf.Uint64()))
	}
	for _, ordersWrites := range []bool{true, false} {
		for _, depth := range []int{16, 4096} {
			b.Run(fmt.Sprintf("ordersWrites=%v/depth=%d", ordersWrites, depth), func(b *testing.B) {
				g := Gate{Backend: Backend{OrdersWrites: ordersWrites}}
				sent := make([]*Ticket, depth)
				var head, tail, unanswered int
				b.ReportAllocs()
				for next := 0; b.Loop(); next++ {
					if unanswered == depth {
						unanswered -= len(sent[head%depth].Tags())
						g.Done(sent[head%depth])
						head++
					}
					g.Admit(uint64(next), commands[next%len(commands)])
					unanswered++
					for ticket := g.Release(); ticket != nil; ticket = g.Release() {
						sent[tail%depth], tail = ticket, tail+1
					}
				}
			})
		}
	}
}

// A replica may pass any of them to its runner, if it is a repeat for which there is no room.
func TestNoWritePassesWhatMayBeARepeat(t *testing.T) {
	debit := op(command.KindDebit, "a")
	once := slices.Concat(command.AppendOnce(nil, []byte("id"), 1000), debit)
	reserve := command.Op{Kind: command.KindReserve, Key: []byte("a"), N: 1, Hold: []byte("hold"), TTLMs: 1000}.Append(nil)
	group := func(kind command.Kind, part command.Command) command.Command {
		return slices.Concat(command.AppendGroup(nil, kind, 2), op(command.KindDebit, "b"), part)
	}
	for _, c := range []struct {
		first command.Command
		waits bool
	}{
		{once, true}, {reserve, true}, {group(command.KindAll, reserve), true}, {group(command.KindMulti, once), true},
		{group(command.KindMulti, group(command.KindAll, reserve)), true},
		{debit, false}, {group(command.KindAll, debit), false}, {group(command.KindMulti, debit), false},
	} {
		g := Gate{Backend: Backend{OrdersWrites: true}}
		g.Admit(0, c.first)
		if g.Release(); g.Admit(1, debit) != c.waits {
			t.Errorf("whether a debit waits for %q should be %v", c.first, c.waits)
		}
	}
}
