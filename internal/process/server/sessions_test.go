package server_test

import (
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// rawClient returns a function that sends commands as they are, and waits for their replies.
func rawClient(t *testing.T, p *local.Process, user string) func(...command.Command) []command.Reply {
	conn, err := net.Dial("tcp", p.Addr)
	must(t, err)
	client, _, err := upstream.Open(t.Context(), conn, user, tenantSecret, frame.Program{})
	must(t, err)
	t.Cleanup(client.Close)
	heard := make(chan command.Reply, 1<<12)
	go func() {
		defer close(heard)
		_ = client.Listen(localtest.Timeout, func(replies submit.Pack) {
			for _, reply, rest, ok := replies.Next(); ok; _, reply, rest, ok = rest.Next() {
				heard <- slices.Clone(reply)
			}
		}, func(upstream.Pong) {})
	}()
	return func(commands ...command.Command) (replies []command.Reply) {
		var pack submit.Pack
		for i, c := range commands {
			pack = pack.Append(uint64(i), c)
		}
		client.Send(pack, 0)
		for range commands {
			reply, open := <-heard
			if !open {
				t.Fatal("the connection was lost")
			}
			replies = append(replies, reply)
		}
		return replies
	}
}

// inSession numbers any command, even a read.
func inSession(id command.SessionID, number, acked uint64, c command.Command) command.Command {
	head := binary.AppendUvarint(append([]byte{byte(command.KindNumbered)}, id[:]...), number)
	return append(binary.AppendUvarint(head, number-acked), c...)
}

// wrongTypes is a short transaction with a long reply, given a window under acme:w.
func wrongTypes(last command.Op) command.Command {
	c := command.AppendGroup(nil, command.KindMulti, 200)
	for range 199 {
		c = command.Op{Kind: command.KindGet, Key: []byte("acme:w")}.Append(c)
	}
	return last.Append(c)
}

func TestOneUsersSessionsCostOthersNothing(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	born := command.Time(time.Now().UnixNano())
	session := func(i uint64) command.SessionID { return command.OwnerOf("acme").NewSessionID(born, i) }
	op := func(kind command.Kind, i uint64) command.Op {
		return command.Op{Kind: kind, Key: fmt.Append(nil, "acme:", i), N: 1}
	}
	for name, attack := range map[string]struct {
		rounds, each int
		command      func(i uint64) command.Command
	}{
		"reads under one number": {700, 1, func(i uint64) command.Command {
			return inSession(session(0), 1, 0, wrongTypes(op(command.KindGet, i)))
		}},
		"writes under one number": {700, 1, func(i uint64) command.Command {
			return inSession(session(0), 1, 0, wrongTypes(op(command.KindDebit, i)))
		}},
		"replies never acknowledged": {700, 1, func(i uint64) command.Command {
			return inSession(session(0), i, 0, wrongTypes(op(command.KindDebit, i)))
		}},
		"empty transactions": {100, 200, func(i uint64) command.Command {
			return inSession(session(i), 1, 0, command.AppendGroup(nil, command.KindMulti, 0))
		}},
		"a session for each write": {100, 200, func(i uint64) command.Command {
			return inSession(session(i), 1, 0, op(command.KindDebit, i).Append(nil))
		}},
		"numbers a page apart": {250, 200, func(i uint64) command.Command {
			return inSession(session(i%20), 16*(i/20+1), 0, op(command.KindDebit, i).Append(nil))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTenants(t)
			must(t, respAs(t, c.Replicas[0], "root", "SET", "globex:budget", 100))
			must(t, respAs(t, c.Replicas[0], "acme", "TH.WINDOW", "acme:w", 1, 10, command.MaxPeriodMs))
			send, i := rawClient(t, c.Replicas[0], "acme"), uint64(0)
			for range attack.rounds {
				var commands []command.Command
				for range attack.each {
					i++
					commands = append(commands, attack.command(i))
				}
				send(commands...)
			}
			// The edge has sent no write yet, so this needs a new session.
			must(t, respAs(t, c.Edges[0], "globex", "TH.DEBIT", "globex:budget", 1))
		})
	}
}

func TestAnIDThatHasJustEndedMakesNoKeysInAFullStore(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: []string{"--max-disk=16MiB"}})
	ctx, client := localtest.Context(t), connect(t, c.Replicas[0])
	// One ends every 100 ms, so most do between two barriers, whenever the store is full.
	const ids, apart = 600, 100 * time.Millisecond
	var ends [ids]time.Time
	for i := range ids {
		life := time.Duration(1+i) * apart
		must(t, client.Do(ctx, "TH.ONCE", i, life.Milliseconds(), "EXISTS", "k").Err())
		ends[i] = time.Now().Add(life)
	}
	fill(t, client, func(name string) []any { return []any{"SET", name, 1} })
	before, next := client.DBSize(ctx).Val(), max(slices.IndexFunc(ends[:], time.Now().Before), 0)
	const keysEach = 100
	for i := next; i < min(next+10, ids); i++ {
		cmd := []any{"TH.ONCE", i, 1, "MSET"}
		for range keysEach {
			cmd = append(cmd, randomName(), 1)
		}
		time.Sleep(time.Until(ends[i]) + 2*time.Millisecond)
		if err := client.Do(ctx, cmd...).Err(); err != nil && !redis.IsOOMError(err) {
			t.Fatal(err)
		}
	}
	// All the ids together take less room than one such command, so at most one finds any.
	if grown := client.DBSize(ctx).Val() - before; grown > keysEach {
		t.Errorf("a full store took %d keys", grown)
	}
}
