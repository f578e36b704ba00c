package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func pipelineOfAnEdge(replies int) *pipeline {
	p := &pipeline{sawError: func(command.Command, command.Reply) {}}
	p.budget, p.gate.KeepsOrder = &fixedBudget{p, replies * maxReplyBytes}, true
	return p
}

func TestAPipelineMeansTheSameWhicheverCommandsPassTheGate(t *testing.T) {
	const commands = 100_000
	random, serial, store := rand.New(rand.NewPCG(1, 2)), submittest.New(submittest.Options{}), submittest.New(submittest.Options{})
	p := pipelineOfAnEdge(30) // so that some reads find no room
	var got, want []byte
	var due []submit.Pack
	var cmd command.Command
	var straight, tickets int
	for sent, repeats := 0, 0; sent < commands || p.depth() > 0; {
		for ; sent < commands && p.depth() < 256; sent++ {
			if repeats--; repeats < 0 {
				kind := []command.Kind{command.KindGet, command.KindAdd, command.KindIncrBy}[random.IntN(3)]
				if random.IntN(5000) == 0 {
					kind = command.KindForget
				}
				cmd, repeats = command.Op{Kind: kind, Key: fmt.Append(nil, random.IntN(200)), N: int64(sent)}.Append(nil), random.IntN(200)/199*30
			}
			p.add(cmd, false, dates{})
			want = appendReply(want, serial.Do(cmd), false)
		}
		ready, _ := p.takeReady()
		for tag, cmd, rest, ok := ready.Next(); ok; tag, cmd, rest, ok = rest.Next() {
			if due = append(due, submit.Pack{}.Append(tag, store.Do(cmd))); p.slot(tag).ticket == nil {
				straight++
			} else {
				tickets++
			}
		}
		random.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
		answered := 1 + random.IntN(len(due))
		p.completeAll(slices.Concat(due[:answered]...))
		due, got, p.out = due[answered:], append(got, p.out...), p.out[:0]
	}
	if string(got) != string(want) {
		t.Error("the replies differ from those of one command at a time")
	}
	if straight < commands/4 || tickets < commands/50 {
		t.Errorf("%d commands went straight, and there were %d tickets", straight, tickets)
	}
}

func TestABurstOnAFewKeysGoesToAnEdgeWhole(t *testing.T) {
	p := pipelineOfAnEdge(100)
	for i := range 256 {
		kind := []command.Kind{command.KindIncrBy, command.KindGet, command.KindAdd}[i%3]
		p.add(command.Op{Kind: kind, Key: fmt.Append(nil, i%10), N: 1}.Append(nil), false, dates{})
	}
	if ready, _ := p.takeReady(); ready.Count() != 256 || p.gate.Bytes() > 0 {
		t.Errorf("%d of 256 commands were sent, and the gate holds %d bytes", ready.Count(), p.gate.Bytes())
	}
}

func TestALongRunOfAddsGoesToAnEdgeAsOne(t *testing.T) {
	p := pipelineOfAnEdge(0)
	for range 256 {
		p.add(command.Op{Kind: command.KindAdd, Key: []byte("hot"), N: 1}.Append(nil), false, dates{})
	}
	if ready, _ := p.takeReady(); ready.Count() > 10 {
		t.Errorf("256 adds went as %d commands", ready.Count())
	}
}

func TestReadsThatGoStraightStayWithinTheBudget(t *testing.T) {
	p := pipelineOfAnEdge(4)
	for i := range 100 {
		p.add(command.Op{Kind: command.KindGet, Key: fmt.Append(nil, i)}.Append(nil), false, dates{})
	}
	ready, _ := p.takeReady()
	for tag, _, rest, ok := ready.Next(); ok; tag, _, rest, ok = rest.Next() {
		p.complete(tag, command.Reply(longestValue))
	}
	if budget := p.budget.(*fixedBudget); ready.Count() != 100 || budget.held() > budget.bytes+2*maxReplyBytes {
		t.Errorf("%d reads were sent, and their replies hold %d bytes", ready.Count(), budget.held())
	}
}

// sentAlone counts the commands of a burst that the edge was given one by one.
func sentAlone(p *pipeline, value string, commands int, ask func(i int) command.Command) int {
	alone, _ := runBurst(p, value, commands, ask)
	return alone
}

// runBurst answers each GET with a value. sent counts all that the edge was given.
func runBurst(p *pipeline, value string, commands int, ask func(i int) command.Command) (alone, sent int) {
	for i := range commands {
		p.add(ask(i), false, dates{})
	}
	for p.depth() > 0 {
		ready, _ := p.takeReady()
		for tag, cmd, rest, ok := ready.Next(); ok; tag, cmd, rest, ok = rest.Next() {
			var reply command.Reply
			if parts := order.Width(cmd); command.Command(cmd).Kind() == command.KindMulti {
				reply = command.AppendArray(nil, parts)
			}
			for range command.Command(cmd).Ops() {
				reply = command.AppendBulk(reply, []byte(value))
			}
			if sent++; p.slot(tag).ticket == nil {
				alone++
			}
			p.complete(tag, reply)
		}
	}
	return alone, sent
}

// An edge takes a round trip for each of them, if the key holds a string.
func TestFewCommandsThatMayNeedARunnerAreLeftInARow(t *testing.T) {
	on := func(kind command.Kind, key int) command.Command {
		return command.Op{Kind: kind, Key: fmt.Append(nil, key), N: 1}.Append(nil)
	}
	for name, ask := range map[string]func(int) command.Command{
		"reads of two keys": func(i int) command.Command { return on(command.KindGet, i%2) },
		"expiries":          func(int) command.Command { return on(command.KindPersist, 0) },
		"reads and writes":  func(i int) command.Command { return on([]command.Kind{command.KindGet, command.KindDel}[i%2], 0) },
		"pairs of keys": func(i int) command.Command {
			return slices.Concat(command.AppendGroup(nil, command.KindMulti, 2), on(command.KindGet, i), on(command.KindGet, i+1))
		},
	} {
		if alone := sentAlone(pipelineOfAnEdge(1000), "1", 300, ask); alone > 4 {
			t.Errorf("%s: %d went straight", name, alone)
		}
	}
}

// Each command that the edge is given takes a round trip, if all are on one string.
func TestAShortPipelineOnAStringTakesFewRoundTrips(t *testing.T) {
	for _, kind := range []command.Kind{command.KindGet, command.KindPersist} {
		ask := func(int) command.Command { return command.Op{Kind: kind, Key: []byte("a")}.Append(nil) }
		if _, trips := runBurst(pipelineOfAnEdge(100), "text", 12, ask); trips > 4 {
			t.Errorf("%v: twelve took %d round trips", kind, trips)
		}
	}
}

func TestReadsStopGoingStraightOnceAStringIsSeen(t *testing.T) {
	get := func(i int) command.Command {
		return command.Op{Kind: command.KindGet, Key: fmt.Append(nil, i)}.Append(nil)
	}
	for value, want := range map[string]int{"-17": 20, "text": 0, "": 0} {
		p := pipelineOfAnEdge(100)
		if sentAlone(p, value, 1, get); sentAlone(p, value, 20, get) != want {
			t.Errorf("after the value %q, %d of 20 reads should go straight", value, want)
		}
	}
}
