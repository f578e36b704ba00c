package groups

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// tags are in the first, second and last third of the slots: Redis gives them 3300, 7365 and 15495.
var tags = []string{"{b}", "{c}", "{a}"}

func threeGroups(replicas int) local.Config {
	return local.Config{Groups: 3, Replicas: replicas, Edges: 1, ServeFlags: []string{"--max-disk", "256MiB", "--max-memory", "512MiB"}}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// gateway is one Redis connection, which never sends a command twice.
type gateway struct {
	t *testing.T
	*redis.Client
}

func connect(t *testing.T, p *local.Process) gateway { return connectAs(t, p, "", "") }

func connectAs(t *testing.T, p *local.Process, user, secret string) gateway {
	c := redis.NewClient(&redis.Options{Addr: p.Addr, Username: user, Password: secret, PoolSize: 1, MaxRetries: -1, ReadTimeout: localtest.Timeout})
	t.Cleanup(func() { c.Close() })
	return gateway{t, c}
}

func words(line string) (args []any) {
	for word := range strings.FieldsSeq(line) {
		args = append(args, word)
	}
	return args
}

func text(cmd *redis.Cmd) string {
	if cmd.Err() != nil {
		return cmd.Err().Error()
	}
	return fmt.Sprint(cmd.Val())
}

func (g gateway) ask(line string) string { return text(g.Do(g.t.Context(), words(line)...)) }

// expect takes commands, each followed by its reply or that reply's first word.
func (g gateway) expect(pairs ...string) {
	g.t.Helper()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if got := g.ask(pairs[0]); !strings.HasPrefix(got+" ", pairs[1]+" ") {
			g.t.Errorf("%s: got %s, want %s", pairs[0], got, pairs[1])
		}
	}
}

// await repeats a read until its reply holds some text.
func (g gateway) await(line, part string) {
	g.t.Helper()
	for began := time.Now(); !strings.Contains(g.ask(line), part); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > localtest.Timeout {
			g.t.Fatalf("%s: got %s, want %s", line, g.ask(line), part)
		}
	}
}

func dial(t *testing.T, list string) *client.Client {
	c, err := client.Dial(localtest.Context(t), strings.Split(list, ","))
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// tool runs the binary, and requires some text in its output.
func tool(t *testing.T, succeeds bool, part string, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(localtest.Context(t), localtest.Binary(t), args...).CombinedOutput()
	if (err == nil) != succeeds || !strings.Contains(string(out), part) {
		t.Fatalf("%v: want %q, got %v:\n%s", args, part, err, out)
	}
	return string(out)
}
