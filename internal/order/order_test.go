package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/quota"
)

func op(kind quota.Kind, key string) quota.Command {
	return quota.Op{Kind: kind, Key: []byte(key), N: 1}.Append(nil)
}

func drawCommand(t *rapid.T) quota.Command {
	key := rapid.SampledFrom([]string{"a", "b", "c", "d", "e", "f"})
	kinds := []quota.Kind{quota.KindGet, quota.KindAdd, quota.KindDebit, quota.KindMGet, quota.KindAll, quota.KindOnce}
	kind := rapid.SampledFrom(kinds).Draw(t, "kind")
	switch kind {
	case quota.KindOnce:
		id := "id-" + key.Draw(t, "id")
		return append(quota.AppendOnce(nil, []byte(id), 1), op(quota.KindAdd, key.Draw(t, "key"))...)
	case quota.KindMGet, quota.KindAll:
		keys := rapid.SliceOfN(key, 1, 3).Draw(t, "keys")
		cmd := quota.AppendGroup(nil, kind, len(keys))
		for _, k := range keys {
			cmd = append(cmd, op(map[quota.Kind]quota.Kind{quota.KindMGet: quota.KindGet, quota.KindAll: quota.KindDebit}[kind], k)...)
		}
		return cmd
	}
	return op(kind, key.Draw(t, "key"))
}

// unanswered is a command as the plain oracle sees it.
type unanswered struct {
	tag    uint64
	cmd    quota.Command
	ticket *Ticket
	sent   bool
}

// mustWait is the rule, stated plainly, for the last of the commands.
func mustWait(commands []*unanswered, ordersWrites bool) bool {
	last := commands[len(commands)-1]
	return slices.ContainsFunc(commands[:len(commands)-1], func(earlier *unanswered) bool {
		keptInOrder := ordersWrites && earlier.sent && earlier.cmd.Mode() == quota.ModeWrite
		return quota.Conflicts(earlier.cmd, last.cmd) && !keptInOrder
	})
}

func TestHoldsExactlyWhatMustWait(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := Gate{OrdersWrites: rapid.Bool().Draw(t, "ordersWrites")}
		var live []*unanswered
		var tags uint64
		send := func(tag uint64) {
			i := slices.IndexFunc(live, func(u *unanswered) bool { return u.tag == tag })
			if live[i].sent || mustWait(live[:i+1], g.OrdersWrites) {
				t.Fatalf("sent too early, or twice: %v", live[i].cmd)
			}
			live[i].sent = true
		}
		t.Repeat(map[string]func(*rapid.T){
			"admit": func(t *rapid.T) {
				tags++
				u := &unanswered{tag: tags, cmd: drawCommand(t)}
				live = append(live, u)
				var now bool
				if u.ticket, now = g.Admit(u.tag, u.cmd); now {
					send(u.tag)
				}
			},
			"answer": func(t *rapid.T) {
				i := rapid.IntRange(0, len(live)).Draw(t, "which")
				if i == len(live) || !live[i].sent {
					return
				}
				g.Done(live[i].ticket)
				live = slices.Delete(live, i, i+1)
				for tag, ok := g.Release(); ok; tag, ok = g.Release() {
					send(tag)
				}
			},
			"": func(t *rapid.T) {
				for i, u := range live {
					if !u.sent && !mustWait(live[:i+1], g.OrdersWrites) {
						t.Fatalf("held for nothing: %v", u.cmd)
					}
				}
				if len(live) == 0 && g.locks.count > 0 {
					t.Fatalf("%d locks outlive their commands", g.locks.count)
				}
			},
		})
	})
}

// BenchmarkGate keeps a pipeline full of commands on Zipf keys, and answers
// them in the order sent.
func BenchmarkGate(b *testing.B) {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 1<<20)
	commands := make([]quota.Command, 1<<14)
	for i := range commands {
		commands[i] = op([]quota.Kind{quota.KindGet, quota.KindAdd, quota.KindDebit, quota.KindDebit}[i%4], fmt.Sprint("tenant:", zipf.Uint64()))
	}
	for _, ordersWrites := range []bool{true, false} {
		for _, depth := range []int{16, 4096} {
			b.Run(fmt.Sprintf("ordersWrites=%v/depth=%d", ordersWrites, depth), func(b *testing.B) {
				g := Gate{OrdersWrites: ordersWrites}
				tickets, sent := make([]*Ticket, depth), make([]uint64, depth)
				var head, tail, next int
				admit := func(tag uint64) {
					var now bool
					if tickets[tag], now = g.Admit(tag, commands[next%len(commands)]); now {
						sent[tail%depth], tail = tag, tail+1
					}
					next++
				}
				for tag := range uint64(depth) {
					admit(tag)
				}
				b.ReportAllocs()
				for ; b.Loop(); head++ {
					answered := sent[head%depth]
					g.Done(tickets[answered])
					for tag, ok := g.Release(); ok; tag, ok = g.Release() {
						sent[tail%depth], tail = tag, tail+1
					}
					admit(answered)
				}
			})
		}
	}
}
