package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

// spoilScript writes, and is then aborted. Its client does not learn keys, like an edge of 0.1.
const spoilScript = "redis.call('INCRBY', KEYS[1], 1e6) redis.call('GET', 'undeclared')"

const spoiled = "SPOILED"

// hashKeys each hold a hash with one field, which the judges take for a counter.
var hashKeys = []string{"h0", "h1"}

// RunScripts is Run with calls among the commands, on the same keys. Each call does what
// some plain command does, and is shown to the judges as that command.
func RunScripts(seed uint64, trace io.Writer) Result {
	return runScripts(seed, trace, func(*clients) (judge func()) { return func() {} })
}

// runScripts lets more clients join the others, with a judge of their own.
func runScripts(seed uint64, trace io.Writer, join func(*clients) (judge func())) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := randomShape(rng)
	s.queueBytes = pick(rng, 4<<10, 64<<10, 64<<10)
	w := newWorld(s, rng, trace)
	w.scripted = true
	return w.runSeed(seed, func() {
		for _, m := range w.machines {
			m.skew = w.upTo(4*ms) - 2*ms
			m.start()
		}
		w.runUntil(time.Second, w.machines[0].ready)
		clients := newClients(w)
		clients.command = w.randomCall
		clients.roamAgainAndAgain()
		judge := join(clients)
		(&storm{world: w, clients: clients}).rage(pick(rng, 200*ms, 500*ms, 1200*ms))
		clients.stopped = true
		w.healMajority()
		w.healAll()
		w.finish()
		judge()
	})
}

func (w *world) randomCall() spoken {
	s := w.randomCommand()
	switch draw := w.rand.IntN(20); {
	case draw < 5:
		return w.randomHashCommand()
	case draw < 10, s.args[0] == "TH.INSPECT": // which no script may call
		return s
	case draw == 10 && slices.Contains(richKeys, s.args[1]):
		return spoken{[]string{spoiled, s.args[1]}, eval(spoilScript, s.args[1:2], fmt.Sprint(len(w.requests)))}
	case s.args[0] == "INCRBY" && slices.Contains(plainKeys, s.args[1]):
		return spoken{s.args, eval(check.IncrScript, s.args[1:2], s.args[2])}
	}
	return inScript(s)
}

// inScript has a script run the command.
func inScript(s spoken) spoken {
	var keys []string
	for _, touch := range s.command.Touches(nil) {
		keys = append(keys, string(touch.Key))
	}
	return spoken{s.args, eval(check.RelayScript, keys, s.args...)}
}

// roamAgainAndAgain adds scripts that declare none of their keys, or another key than they use.
func (c *clients) roamAgainAndAgain() {
	s, conn := c.randomCommand(), c.dial(pick(c.rand, c.machines...))
	if len(c.edges) > 0 && c.chance(0.5) {
		conn = pick(c.rand, c.edges...).dial()
	}
	if c.stopped {
		return
	}
	if conn != nil && s.args[0] != "TH.INSPECT" && !c.crowded(s) {
		// The tag makes each a command of its own to the oracle.
		source := fmt.Sprint(check.RelayScript, " -- ", len(c.requests))
		conn.send(s.args, eval(source, pick(c.rand, nil, plainKeys[:1]), s.args...)).learner = new(script.Learner)
	}
	c.after(c.upTo(60*ms), c.roamAgainAndAgain)
}

// learn sends a request again if its reply asks for keys, as a front end does, and reports whether it has.
func (c *conn) learn(tag uint64, reply command.Reply) bool {
	r, wanted := c.w.requests[tag], script.WantsOf(reply)
	if r.learner != nil && reply.Code() == command.CodeAborted && wanted == nil {
		r.args = []string{spoiled, r.args[1]} // as in format 7, which learns nothing
	}
	if r.learner == nil || wanted == nil {
		return false
	}
	cmd, err := r.learner.Declare(r.command, wanted)
	if err = cmp.Or(err, r.learner.Again()); err != nil {
		c.w.failf("request %d could not learn its keys: %v", tag, err)
		return false
	}
	c.w.reached["learned a script's undeclared keys"]++
	if r.ticket != nil {
		c.gate.Done(r.ticket)
	}
	c.gate.AdmitRoaming(tag, cmd)
	return true
}

func (w *world) randomHashCommand() spoken {
	key, n := pick(w.rand, hashKeys...), len(w.requests)+1
	switch w.rand.IntN(8) {
	case 0:
		ttl := 1 + w.rand.Int64N(200)
		return say(command.Op{Kind: command.KindExpire, Key: []byte(key), TTLMs: ttl}, "PEXPIRE", key, ttl)
	case 1:
		return say(command.Op{Kind: command.KindDel, Key: []byte(key)}, "DEL", key)
	case 2, 3:
		return getHash(key)
	}
	return spoken{[]string{"INCRBY", key, fmt.Sprint(n)}, onValues(fmt.Sprint("HINCRBY ", key, " ", hashFields[key], " ", n))}
}

// hashFields make a value longer than an entry whose length takes one byte. The second makes it need a page.
var hashFields = map[string]string{"h0": strings.Repeat("f", 130), "h1": strings.Repeat("f", 770)}

func getHash(key string) spoken {
	return spoken{[]string{"GET", key}, onValues("HGET " + key + " " + hashFields[key])}
}

// readHashes shows the judges what the hashes have come to.
func (w *world) readHashes(machines []*machine) {
	if !w.scripted {
		return
	}
	for _, key := range hashKeys {
		w.insist(pick(w.rand, machines...), func() spoken { return getHash(key) })
	}
}

func asBytes(words []string) (args [][]byte) {
	for _, word := range words {
		args = append(args, []byte(word))
	}
	return args
}

func eval(source string, keys []string, args ...string) command.Command {
	return new(script.Builder).Eval([]byte(source), asBytes(keys), asBytes(args), false)
}

func onValues(line string) command.Command {
	args := asBytes(strings.Fields(line))
	return new(script.Builder).Command(values.Lookup(args[0]), args)
}

func (l *learner) drafted(cmd, commit command.Command) {
	id := identity(cmd)
	if !l.submitted[id] {
		l.w.failf("%v was run, and nobody had sent it", cmd)
	}
	if _, drafted := l.origins[id]; drafted {
		l.w.reached["ran a command again"]++
	}
	l.origins[id], l.origins[string(commit)] = nil, append(slices.Clip(l.origins[string(commit)]), id)
}

func (o *oracle) firstAppliedCommit(c *proposal) {
	origins := o.origins[string(c.Command)]
	if len(origins) == 0 {
		o.w.failf("%v was learned, and no runner had made it", c)
	}
	for _, id := range origins {
		o.appliedAt[id] = o.w.now
	}
}
