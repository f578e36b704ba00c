package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A pipeliner sends deep pipelines to two counters and a text that nobody else uses. So there is only one right order, and every
// reply is known. It keeps its keys until a write is in doubt, and so also sees a copy or a refused command that runs much later.
type pipeliner struct {
	*Load
	prefix string
	values map[string]*value // by "a", "b" and "t"; nil while it has no keys
}

type value struct {
	text             string
	expires, inDoubt bool
}

func (v *value) add(n int) string {
	v.text = fmt.Sprint(history.Int(v.text) + n)
	return v.text
}

func (v *value) set(text string) string {
	v.text, v.expires = text, false
	return "OK"
}

func (v *value) expire(expires bool) (reply string) {
	reply, v.expires = history.Bit(expires || v.expires), expires
	return reply
}

// A move is one kind of request, which uses some of these keys: $k and $j are the counters in either order, and $t is the text.
// $n is a small number, $text a text that may be long, and $new a name that was never used. run gives its reply.
type move struct {
	commands string
	reads    bool
	run      func(o operands) string
}

type operands struct {
	k, j, t *value
	n       int
	text    string
}

const (
	tenYears = " 315360000000"
	// These scripts' results depend on the order of all that came before.
	scramble      = "EVAL redis.call('SET',KEY,(redis.call('GET',KEY)*3+ARGV[2])%1000,'KEEPTTL');return(redis.call('GET',KEY)) "
	textIfItIsOdd = "EVAL return(redis.call('GET',KEYS[1])%2==1)and(redis.call('GET',KEYS[2])) 2 $k $t"
)

func scrambled(o operands) string {
	return o.k.add(((history.Int(o.k.text)*3+o.n)%1000+1000)%1000 - history.Int(o.k.text))
}

var moves = []move{
	{"GET $k", true, func(o operands) string { return o.k.text }},
	{"MGET $k $j", true, func(o operands) string { return history.Array(o.k.text, o.j.text) }},
	{"TH.ADD $k $n", false, func(o operands) string { o.k.add(o.n); return "OK" }},
	{"INCRBY $k $n", false, func(o operands) string { return o.k.add(o.n) }},
	{"SET $k $n", false, func(o operands) string { return o.k.set(fmt.Sprint(o.n)) }},
	{"TH.DEBIT $k $n", false, func(o operands) string {
		if history.Int(o.k.text) < o.n {
			return history.Array("0", o.k.text)
		}
		return history.Array("1", o.k.add(-o.n))
	}},
	{"PEXPIRE $k" + tenYears, false, func(o operands) string { return o.k.expire(true) }},
	{"PERSIST $k", false, func(o operands) string { return o.k.expire(false) }},
	{"MULTI|INCRBY $k $n|GET $j|EXEC", false, func(o operands) string { return history.Array(o.k.add(o.n), o.j.text) }},
	// A full store refuses these two, and not their neighbours.
	{"TH.ONCE $new 3000 INCRBY $k $n", false, func(o operands) string { return o.k.add(o.n) }},
	{"MULTI|INCRBY $k $n|SET $new 1 PX 100|EXEC", false, func(o operands) string { return history.Array(o.k.add(o.n), "OK") }},
	// A short deadline does so when it passes.
	{"TH.DEADLINE $n|INCRBY $k $n", false, func(o operands) string { return o.k.add(o.n) }},

	{"GET $t", true, func(o operands) string { return history.Word(o.t.text) }},
	{"STRLEN $t", true, func(o operands) string { return fmt.Sprint(len(o.t.text)) }},
	{"MGET $t $k", true, func(o operands) string { return history.Array(history.Word(o.t.text), o.k.text) }},
	{"SET $t $text", false, func(o operands) string { return o.t.set(o.text) }},
	{"GETSET $t $text", false, func(o operands) string { defer o.t.set(o.text); return history.Word(o.t.text) }},
	{"PEXPIRE $t" + tenYears, false, func(o operands) string { return o.t.expire(true) }},
	{"PERSIST $t", false, func(o operands) string { return o.t.expire(false) }},
	{"MULTI|PERSIST $t|INCRBY $k $n|EXEC", false, func(o operands) string { return history.Array(o.t.expire(false), o.k.add(o.n)) }},
	{"TH.DEBIT $t $n", false, func(operands) string { return "-WRONGTYPE" }},

	{strings.ReplaceAll(scramble, "KEY", "KEYS[1]") + "1 $k - $n", false, scrambled},
	{strings.ReplaceAll(scramble, "KEY", "ARGV[1]") + "0 $k $n", false, scrambled},
	{textIfItIsOdd, true, func(o operands) string {
		if history.Int(o.k.text)%2 == 0 {
			return "nil"
		}
		return history.Word(o.t.text)
	}},
}

// A step is a move with its operands.
type step struct {
	*move
	operands
	sent [][]string
	// counts is the place among those of the command whose reply tells what happened.
	counts int
	uses   []*value
	reply  string
}

func (s *step) String() string { return fmt.Sprintf("%.30v → %s", s.sent, s.reply) }

func (p *pipeliner) step(m *move, k, j string) step {
	s := step{move: m, operands: operands{k: p.values[k], j: p.values[j], t: p.values["t"], n: 1 + rand.N(9)}}
	if strings.Contains(m.commands, "$text") {
		s.text = p.Key("s") + strings.Repeat("s", Pick(0, 0, 300, 300, 5000, rand.N(20_000)))
	}
	words := map[string]string{"$k": k, "$j": j, "$t": "t"}
	for _, command := range talk.Commands(m.commands, "$") {
		for i, word := range command {
			switch {
			case words[word] != "":
				command[i], s.uses = p.prefix+words[word], append(s.uses, p.values[words[word]])
			case word == "$n":
				command[i] = fmt.Sprint(s.n)
			case word == "$text":
				command[i] = s.text
			case word == "$new":
				command[i] = p.Key("piped")
			}
		}
		s.sent = append(s.sent, command)
	}
	if s.counts = len(s.sent) - 1; s.sent[0][0] == "TH.DEADLINE" {
		s.sent = append(s.sent, []string{"TH.DEADLINE", Pick("0", "5000")})
	}
	return s
}

// draw takes a few of the moves, so that some pipelines have nothing that must wait for a reply. Runs of one move may be joined by the store.
func (p *pipeliner) draw() (steps []step) {
	var some []*move
	for range 2 + rand.N(6) {
		some = append(some, &moves[rand.N(Pick(6, 12, len(moves), len(moves)))])
	}
	for depth := 10 + rand.N(Pick(40, 40, 200, 200, 1000)); len(steps) < depth; {
		m, counters := Pick(some...), Pick("ab", "ab", "ba")
		for range Pick(1, 1, 1, 1, 2, 12) {
			steps = append(steps, p.step(m, counters[:1], counters[1:]))
		}
	}
	return steps
}

func (p *pipeliner) send(conn *talk.Conn) {
	if p.values == nil {
		if p.prefix = p.Key("piped"); conn.Do("MSET", p.prefix+"a", "0", p.prefix+"b", "0", p.prefix+"t", "s") != "OK" {
			return
		}
		p.values = map[string]*value{"a": {text: "0"}, "b": {text: "0"}, "t": {text: "s"}}
	}
	steps := p.draw()
	var commands [][]string
	for _, s := range steps {
		commands = append(commands, s.sent...)
	}
	conn.Send(commands...)
	for i := range steps {
		replies, _ := conn.Replies(len(steps[i].sent))
		steps[i].reply = replies[steps[i].counts]
	}
	promises := []int{16, 27}
	if slices.Contains(cluster.Edges, conn.Process) {
		promises = append(promises, 29)
	}
	judged, err := follow(steps)
	p.ledger.Count("replies of deep pipelines judged", judged)
	p.ledger.Of(promises...).Expect(err == nil, "in a pipeline of %d at process %d, %v", len(steps), conn.Process, err)
	if err != nil || p.values["a"].inDoubt || p.values["b"].inDoubt || p.values["t"].inDoubt {
		p.values = nil
		p.cluster.RESP(Pick(cluster.Everybody...)).Within(time.Second).Ask("DEL", p.prefix+"a", p.prefix+"b", p.prefix+"t")
	}
}

// follow judges the replies in turn. Once a write is in doubt, nothing more is known of its keys.
func follow(steps []step) (judged int, err error) {
	isInDoubt := func(v *value) bool { return v.inDoubt }
	for i := range steps {
		switch s, outcome := &steps[i], history.OutcomeOf(steps[i].reply); {
		case outcome == history.Refused || s.reply == "-EXECABORT":
		case outcome == history.Unknown || slices.ContainsFunc(s.uses, isInDoubt):
			for _, v := range s.uses {
				v.inDoubt = v.inDoubt || !s.reads
			}
		default:
			if want := s.run(s.operands); s.reply != want {
				return judged, fmt.Errorf("step %d should give %s: %s", i, want, around(steps, i))
			}
			judged++
		}
	}
	return judged, nil
}

// around shows a step among those nearest to it that share a key with it.
func around(steps []step, at int) string {
	var lines []string
	for i := range steps {
		if slices.ContainsFunc(steps[i].uses, func(v *value) bool { return slices.Contains(steps[at].uses, v) }) {
			lines = append(lines, fmt.Sprintf("\n\t\t%d: %v", i, &steps[i]))
		}
		if i == at {
			lines = lines[max(len(lines)-12, 0):]
		}
	}
	return strings.Join(lines[:min(len(lines), 18)], "")
}

// sendPipelines is one pipeliner's work, for as long as ctx lasts.
func (ld *Load) sendPipelines(ctx context.Context, id int, rest time.Duration, rests func() bool) {
	p := &pipeliner{Load: ld}
	ld.repeat(ctx, id, rest, func(conn *talk.Conn) {
		if !rests() {
			p.send(conn)
		}
	})
}

// PipelineAtEdges keeps some more deep pipelines under way at each edge, also in a lull.
func (ld *Load) PipelineAtEdges() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		InParallel(6, 6, func(i int) {
			ld.sendPipelines(ctx, cluster.Edges[i%len(cluster.Edges)], 0, func() bool { return false })
		})
	}()
	return func() { cancel(); <-stopped }
}
