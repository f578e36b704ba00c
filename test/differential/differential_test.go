// Package differential sends the same commands and scripts to Tallyhouse and to Redis,
// and allows only the differences that docs/reference/scripts.md lists.
//
//	go test ./test/differential -timeout 0 -rounds 100000 -seed 7
package differential

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

var (
	rounds = flag.Int("rounds", 1000, "random programs; and random commands and scripts, for each version of RESP")
	seed   = flag.Uint64("seed", 1, "of the random choices")
	// This is off because it replaces what the test compares with; turn it on after adding a case. There is no gain to
	// measure, and no journal entry.
	record = flag.Bool("record", false, "write Redis's replies to testdata/scripts.txt")
)

// allowed are the documented differences in errors. Both sides' replies are rewritten.
var allowed = []struct {
	pattern *regexp.Regexp
	becomes string
}{
	// We do not name the variable that held a bad value.
	{regexp.MustCompile(`(local|global|field|upvalue|method) '[^']*' \((a \w+ value)\)`), "$2"},
	{regexp.MustCompile(`attempt to call a (\w+ value|value that is not a function)`), "attempt to call"},
	{regexp.MustCompile(`arithmetic on a (\w+ value|value that is not a number)`), "arithmetic"},
	// Lua names a function by the variable that held it, and does not count a method's self.
	{regexp.MustCompile(`bad argument #\d+ to '[^']*'`), "bad argument"},
	// A syntax error has its line, in other words.
	{regexp.MustCompile(`(Error compiling script \(new function\): user_script:\d+:).*`), "$1"},
	// A script knows only the commands that it may call.
	{regexp.MustCompile(`This Redis command is not allowed`), "Unknown Redis command called"},
	// The sign of a NaN depends on the processor.
	{regexp.MustCompile(`(?i)-nan`), "nan"},
}

func normal(reply string) string {
	for _, difference := range allowed {
		reply = difference.pattern.ReplaceAllString(reply, difference.becomes)
	}
	return reply
}

// conn speaks RESP, and returns each reply as it came, quoted.
type conn struct {
	t *testing.T
	net.Conn
	in *bufio.Reader
}

func dial(t *testing.T, addr string, version int) conn {
	c, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	conn := conn{t, c, bufio.NewReader(c)}
	conn.do("HELLO", strconv.Itoa(version))
	return conn
}

func (c conn) do(args ...string) string {
	request := fmt.Appendf(nil, "*%d\r\n", len(args))
	for _, arg := range args {
		request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(arg), arg)
	}
	must(c.t, c.SetDeadline(time.Now().Add(localtest.Timeout)))
	_, err := c.Write(request)
	must(c.t, err)

	var parts []string
	for due := 1; due > 0; due-- {
		line, err := c.in.ReadString('\n')
		if err != nil {
			c.t.Fatalf("%q to %s: %v", args, c.RemoteAddr(), err)
		}
		line = strings.TrimSuffix(line, "\r\n")
		switch n, _ := strconv.Atoi(line[1:]); {
		case line[0] == '*', line[0] == '~': // in RESP3 too, we send a set as an array
			due, line = due+max(n, 0), "*"+line[1:]
		case line[0] == '%':
			due += 2 * n
		case line[0] == '$' && n >= 0:
			body := make([]byte, n+len("\r\n"))
			_, err := io.ReadFull(c.in, body)
			must(c.t, err)
			line = "$" + string(body[:n])
		}
		quoted := strconv.Quote(line)
		parts = append(parts, quoted[1:len(quoted)-1])
	}
	return strings.Join(parts, " | ")
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func tallyhouse(t *testing.T) string {
	return localtest.Start(t, local.Config{Replicas: 1, Edges: 1}).Edges[0].Addr
}

// The releases of Redis in .tools: the one that we report, and the one that has our newest commands.
const reported, latest = "redis", "redis-latest"

func startRedis(t *testing.T, release string) string {
	program := longtest.Need(t, "../../.tools/"+release+"/bin/redis-server", "make tools")
	// By default only small hashes and sets keep their order of insertion. Ours always do.
	return localtest.RedisFrom(t, program, "--hash-max-listpack-value", "65536", "--hash-max-listpack-entries", "65536",
		"--set-max-listpack-value", "65536", "--set-max-listpack-entries", "65536", "--set-max-intset-entries", "0")
}

// pair is a connection to each store.
type pair struct {
	ours, redis conn
	recent      []string
	differences int
}

// compare sends one command to both, and empties both if they disagree.
func (p *pair) compare(args ...string) { p.judge(args, p.ours.do(args...), p.redis.do(args...)) }

// queue sends a part of a transaction. We report a bad argument at once, where Redis
// waits for EXEC. So then it gives the transaction up, and compares that command alone.
func (p *pair) queue(args ...string) (queued bool) {
	got, want := p.ours.do(args...), p.redis.do(args...)
	if strings.HasPrefix(got, "-ERR") && want == "+QUEUED" {
		p.compare("DISCARD")
		p.judge(args, got, p.redis.do(args...))
		return false
	}
	p.judge(args, got, want)
	return true
}

func (p *pair) judge(args []string, got, want string) {
	const shown, enough = 8, 15
	t := p.ours.t
	p.recent = append(p.recent[max(len(p.recent)-shown, 0):], fmt.Sprintf("%q", args))
	if normal(got) == normal(want) {
		return
	}
	t.Errorf("after\n%s\n ours: %s\nRedis: %s", strings.Join(p.recent, "\n"), got, want)
	if p.differences++; p.differences == enough {
		t.FailNow()
	}
	for _, c := range []conn{p.ours, p.redis} {
		c.do("DISCARD")
		c.do(append([]string{"DEL"}, keys...)...)
	}
	p.recent = nil
}

func TestAgainstRedis(t *testing.T) {
	ours, redis := tallyhouse(t), startRedis(t, reported)
	for version := 2; version <= 3; version++ {
		each := func(name string, round func(*pair, generator)) {
			t.Run(fmt.Sprint(name, " in RESP", version), func(t *testing.T) {
				p := &pair{ours: dial(t, ours, version), redis: dial(t, redis, version)}
				g := newGenerator(version, templates)
				for range *rounds {
					round(p, g)
				}
			})
		}
		each("commands", commandRound)
		each("scripts", func(p *pair, g generator) {
			p.recent = nil
			// An infinity would lead to NaNs, whose signs may differ.
			p.compare("EVAL", g.script(), "0", g.pick(finite), g.pick(words))
		})
	}
}

// TestRecordedScripts needs no Redis. Each script's line is followed by Redis's reply.
func TestRecordedScripts(t *testing.T) {
	const path, arrow = "testdata/scripts.txt", "  => "
	start := tallyhouse
	if *record {
		start = func(t *testing.T) string { return startRedis(t, reported) }
	}
	c := dial(t, start(t), 2)
	text, err := os.ReadFile(path)
	must(t, err)

	var recording strings.Builder
	var script, got string
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSuffix(line, "\n")
		if want, isReply := strings.CutPrefix(line, arrow); !isReply {
			script, got = line, c.do("EVAL", strings.ReplaceAll(line, "¶", "\n"), "2", "k1", "k2", "5", "010")
			c.do("DEL", "k1", "k2")
			recording.WriteString(script + "\n" + arrow + got + "\n")
		} else if !*record && normal(got) != normal(want) {
			t.Errorf("%s\n ours: %s\nRedis: %s", script, got, want)
		}
	}
	if *record {
		must(t, os.WriteFile(path, []byte(recording.String()), 0o644))
	}
}

// Whatever counts as a write in Redis must fail a transaction here too, even if it leaves the key as it was.
func TestWatchMissesNoWriteThatRedisSees(t *testing.T) {
	expectWatchToMissNothing(t, reported, templates)
	expectWatchToMissNothing(t, latest, laterTemplates)
}

func expectWatchToMissNothing(t *testing.T, release string, templates []string) {
	ours, redis := dial(t, tallyhouse(t), 2), dial(t, startRedis(t, release), 2)
	g := newGenerator(4, templates)
	for range *rounds / 2 {
		args := g.command()
		if args[0] == "set" && (slices.Contains(args, "EXAT") || slices.Contains(args, "PXAT")) {
			continue // with a time that has passed, it makes no key
		}
		runsAfterARepeat := func(c conn) bool {
			c.do(args...)
			c.do("WATCH", args[1])
			c.do(args...)
			c.do("MULTI")
			return c.do("EXEC") != "*-1"
		}
		if here, there := runsAfterARepeat(ours), runsAfterARepeat(redis); here && !there {
			t.Errorf("WATCH missed %q", args)
		}
	}
}
