package resp

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

// fixedBudget has so many bytes for a pipeline, whose client takes its output only when the test says so.
type fixedBudget struct {
	pipe  *pipeline
	bytes int
}

func (b *fixedBudget) held() int {
	bytes := b.pipe.setAside + len(b.pipe.out)
	for tag := b.pipe.head; tag < b.pipe.tail; tag++ {
		if s := b.pipe.slot(tag); s.room.long {
			bytes += len(s.reply)
		}
	}
	return bytes
}

func (b *fixedBudget) canAfford(bytes int) bool { return b.held()+bytes <= b.bytes }
func (b *fixedBudget) keepsUp() bool            { return len(b.pipe.out) == 0 }

func words(text string) [][]byte { return bytes.Fields([]byte(text)) }

func valueCommand(text string) command.Command {
	args := words(text)
	return new(script.Builder).Command(values.Lookup(args[0]), args)
}

// drawCommand chooses among commands whose replies show in what order they ran.
func drawCommand(t *rapid.T) command.Command {
	keys := rapid.SampledFrom([]string{"a", "b", "c", "d"})
	key, other := keys.Draw(t, "key"), keys.Draw(t, "other")
	op := func(kind command.Kind, key string) command.Command {
		return command.Op{Kind: kind, Key: []byte(key), N: 1, TTLMs: 1e9}.Append(nil)
	}
	eval := func(source string) command.Command {
		return new(script.Builder).Eval([]byte(source), words(key+" "+other), nil, false)
	}
	get := op(command.KindGet, key)
	return rapid.SampledFrom([]command.Command{
		get, get, get, op(command.KindAdd, key), op(command.KindIncrBy, key), op(command.KindGetDel, key), op(command.KindExpire, key),
		slices.Concat(command.AppendGroup(nil, command.KindMGet, 2), get, op(command.KindGet, other)),
		valueCommand("set " + key + " " + strings.Repeat(other, 3000)),
		valueCommand("getset " + key + " " + strings.Repeat(other, 2000)),
		eval(`return string.rep(redis.call('APPEND', KEYS[1], '1') % 10, 50000)`),
		new(script.Builder).Eval([]byte(`return string.rep(redis.call('STRLEN', KEYS[1]) % 10, 50000)`), words(key), nil, true),
		new(script.Builder).Eval([]byte(`return string.rep(0, 50000)`), nil, nil, true),
	}).Draw(t, "command")
}

func TestLongRepliesComeAsIfOneByOneWithinAnyBudget(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		moment := time.Now()
		options := submittest.Options{Now: func() time.Time { return moment }}
		backend, reference := submittest.New(options), submittest.New(options)
		p := &pipeline{sawError: func(command.Command, command.Reply) {}}
		budget := &fixedBudget{p, rapid.SampledFrom([]int{0, 5000, 2 * maxReplyBytes, 10 * maxReplyBytes}).Draw(t, "budget")}
		p.budget, p.gate.KeepsOrder = budget, rapid.Bool().Draw(t, "keepsOrder")

		var want, got []byte
		var inFlight []submit.Pack
		for unread := rapid.IntRange(1, 120).Draw(t, "commands"); unread > 0 || p.depth() > 0; {
			for burst := rapid.IntRange(0, 40).Draw(t, "burst"); burst >= 0 && unread > 0 && !p.waitsForRoom(); burst, unread = burst-1, unread-1 {
				cmd := drawCommand(t)
				want = appendReply(want, reference.Do(cmd), false)
				p.add(cmd, false, dates{})
			}
			ready, _ := p.takeReady()
			for tag, cmd, rest, ok := ready.Next(); ok; tag, cmd, rest, ok = rest.Next() {
				if p.gate.KeepsOrder { // it runs at once, and only its reply is late
					cmd = backend.Do(cmd)
				}
				inFlight = append(inFlight, submit.Pack{}.Append(tag, cmd))
			}
			if len(inFlight) > 0 {
				i := rapid.IntRange(0, len(inFlight)-1).Draw(t, "answered")
				tag, item, _, _ := inFlight[i].Next()
				if inFlight = slices.Delete(inFlight, i, i+1); !p.gate.KeepsOrder {
					item = backend.Do(item)
				}
				p.complete(tag, item)
			} else if len(p.out) == 0 {
				t.Fatalf("%d commands are stuck", p.depth())
			}
			if held := budget.held(); held > budget.bytes+2*maxReplyBytes {
				t.Fatalf("the replies hold %d bytes", held)
			}
			if len(inFlight) == 0 || rapid.IntRange(0, 9).Draw(t, "reads") == 0 {
				got, p.out = append(got, p.out...), p.out[:0]
			}
		}
		if !bytes.Equal(append(got, p.out...), want) {
			t.Fatal("the replies differ")
		}
		if p.setAside != 0 || p.unpaid || p.kept != 0 || p.waitsForRoom() {
			t.Fatalf("at the end there is %+v", p.longReplies)
		}
	})
}

var longestValue = constant(command.AppendBulk(nil, bytes.Repeat([]byte("x"), command.MaxValueBytes)))

func TestRepliesOfScriptsWithoutKeysStayWithinTheBudget(t *testing.T) {
	p := &pipeline{sawError: func(command.Command, command.Reply) {}}
	budget := &fixedBudget{p, 4 * maxReplyBytes}
	p.budget = budget
	for range 100 {
		p.add(new(script.Builder).Eval([]byte("return ('x'):rep(56000)"), nil, nil, true), false, dates{})
	}
	ready, _ := p.takeReady()
	for tag, _, rest, ok := ready.Next(); ok; tag, _, rest, ok = rest.Next() {
		p.complete(tag, command.AppendBulk(nil, make([]byte, 56000)))
	}
	if held := budget.held(); held == 0 || held > budget.bytes+2*maxReplyBytes {
		t.Errorf("the replies hold %d bytes", held)
	}
}

func distinct(format string, count int) (lines []string) {
	for i := range count {
		lines = append(lines, fmt.Sprintf(format, i))
	}
	return lines
}

func TestAClientThatReadsLateGetsEveryLongReplyAndHoldsLittle(t *testing.T) {
	const bufferBytes, count = 4 << 20, 600
	for name, lines := range map[string][]string{
		"reads":   distinct("GET k%d", count),
		"one key": slices.Repeat([]string{"GET k"}, count),
		"writes":  distinct("GETDEL k%d", count),
	} {
		t.Run(name, func(t *testing.T) {
			s, addr := start(t, Config{Backend: longestValue, Browser: longestValue, Limits: Limits{MaxBufferBytes: bufferBytes}})
			w, neighbour := dial(t, addr), dial(t, addr)
			w.send(lines...)
			eventually(t, "its socket is full", func() bool {
				for c := range s.connections() {
					if c.writing() {
						return true
					}
				}
				return false
			})
			// A large command is refused once its user's buffers are used up.
			neighbour.play("ECHO " + strings.Repeat("y", 20_000) + ` → "y…"`)
			want := appendReply(nil, command.Reply(longestValue), false)
			got := make([]byte, len(want))
			for i := range count {
				if held := s.Stats().BufferBytes; held > bufferBytes {
					t.Fatalf("the buffers hold %d bytes", held)
				}
				if must(io.ReadFull(w.in, got)); !bytes.Equal(got, want) {
					t.Fatalf("reply %d is %.80q", i, got)
				}
			}
		})
	}
}

func TestTheWaitForASlowReaderIsNotHeldAgainstItsCommands(t *testing.T) {
	const count = 400 // too few to be deep, and too long for the socket
	backend := &metered{Backend: longestValue}
	_, addr := start(t, Config{Backend: backend, Browser: longestValue, Limits: Limits{MaxBufferBytes: 1 << 20}})
	w := dial(t, addr)
	w.send(distinct("GET k%d", count)...)
	time.Sleep(50 * time.Millisecond)
	beganToRead := time.Now()
	for range count {
		w.reply()
	}
	if terms, _ := backend.seen(); terms.Age > time.Since(beganToRead) {
		t.Errorf("the last came with %+v", terms)
	}
}

func TestACommandThatFindsTheRunnerFullIsSentOnceMore(t *testing.T) {
	for refusals, want := range []string{"7", "7", "-TRYAGAIN: …"} {
		backend := backendFunc(func() command.Reply {
			if refusals--; refusals >= 0 {
				return command.RunnerBusy
			}
			return command.AppendInt(nil, 7)
		})
		_, addr := start(t, Config{Backend: backend, Browser: constant(nil)})
		dial(t, addr).play("EXPIRE k 10 → " + want)
	}
}

// backendFunc makes the reply to each command.
type backendFunc func() command.Reply

func (backendFunc) OrdersWrites() bool { return true }

func (f backendFunc) Open(deliver func(submit.Pack)) submit.Source {
	return sourceFunc(func(commands submit.Pack) {
		for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
			deliver(submit.Pack{}.Append(tag, f()))
		}
	})
}

func TestShortCommandsCannotPileUpLongReplies(t *testing.T) {
	const bufferBytes, gets = 1 << 20, 2000
	value := strings.Repeat("x", command.MaxValueBytes)
	s, addr := start(t, Config{Backend: constant(command.AppendBulk(nil, []byte(value))), Limits: Limits{MaxBufferBytes: bufferBytes}})
	w := dial(t, addr)
	w.send(slices.Repeat([]string{"GET k"}, gets)...)
	quoted := fmt.Sprintf("%q", value) // once, since a client that reads slowly is closed
	for range gets {
		if reply := w.reply(); reply != quoted && !strings.HasPrefix(reply, "-UNKNOWN no memory") {
			t.Fatalf("got %.40s", reply)
		}
		if held := s.Stats().BufferBytes; held > 3*bufferBytes {
			t.Fatalf("the buffers hold %d bytes", held)
		}
	}
}

func TestReportsOfAccountsComeInOrderWithinAnyBudget(t *testing.T) {
	onAccount := func(format string, args ...any) command.Command {
		c, err := accounttest.Parse(strings.Fields(fmt.Sprintf(format, args...))...)
		if err != nil {
			t.Fatal(err)
		}
		return c.Append(nil)
	}
	const customers, rounds = 400, 2
	for _, kind := range []order.Backend{{OrdersWrites: true}, {KeepsOrder: true}} {
		for _, budgetBytes := range []int{0, 20_000} {
			moment := time.Now()
			options := submittest.Options{Now: func() time.Time { return moment }}
			backend, reference := submittest.New(options), submittest.New(options)
			p := &pipeline{sawError: func(command.Command, command.Reply) {}}
			budget := &fixedBudget{p, budgetBytes}
			p.budget, p.gate.Backend = budget, kind
			var want, got []byte
			for i := range customers * rounds {
				for _, line := range []string{"th.account set c%d", "th.account get c%d", "th.charge c%d tokens 1"} {
					want = appendReply(want, reference.Do(onAccount(line, i%customers)), false)
					p.add(onAccount(line, i%customers), false, dates{})
				}
			}
			for p.depth() > 0 {
				ready, _ := p.takeReady()
				if len(ready) == 0 && len(p.out) == 0 {
					t.Fatalf("%d commands are stuck", p.depth())
				} else if len(ready) == 0 { // the client reads only when it must
					got, p.out = append(got, p.out...), p.out[:0]
				}
				for tag, cmd, rest, ok := slices.Clone(ready).Next(); ok; tag, cmd, rest, ok = rest.Next() {
					p.complete(tag, backend.Do(cmd))
				}
				if held := budget.held(); held > len(want)/4 {
					t.Fatalf("with %+v the replies hold %d bytes of %d", kind, held, len(want))
				}
			}
			if !bytes.Equal(append(got, p.out...), want) {
				t.Errorf("with %+v and %d bytes the replies differ", kind, budgetBytes)
			}
		}
	}
}
