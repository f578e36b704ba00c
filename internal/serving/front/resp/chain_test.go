package resp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// chainingBackend shuffles all that it may, and breaks a chain now and then.
type chainingBackend struct {
	t      *testing.T
	random *rand.Rand
	store  *submittest.Backend
	// due has a function for each unanswered command, which gives its reply.
	due             []func() submit.Pack
	chain, broken   uint32
	chained, breaks int
}

func (b *chainingBackend) Chains() bool { return true }

func (b *chainingBackend) submit(commands submit.Pack, chain uint32) {
	if chain != b.chain && len(b.due) > 0 {
		b.t.Fatalf("chain %d follows %d, while %d commands are unanswered", chain, b.chain, len(b.due))
	}
	b.chain = chain
	for tag, cmd, rest, ok := slices.Clone(commands).Next(); ok; tag, cmd, rest, ok = rest.Next() {
		reply := func() command.Reply { return b.store.Do(cmd) }
		if chain != 0 {
			now := b.runChained(cmd)
			reply = func() command.Reply { return now }
		}
		b.due = append(b.due, func() submit.Pack { return submit.Pack{}.Append(tag, reply()) })
	}
}

func (b *chainingBackend) runChained(cmd command.Command) command.Reply {
	if !cmd.MayBeChained() {
		b.t.Fatalf("%v was chained", cmd)
	}
	if b.broken != b.chain && b.random.IntN(5000) == 0 {
		b.broken = b.chain
		b.breaks++
	}
	if b.broken == b.chain {
		return command.ChainBroken
	}
	b.chained++
	return b.store.Do(cmd)
}

func TestAPipelineMeansTheSameInAndOutOfChains(t *testing.T) {
	random, serial := rand.New(rand.NewPCG(1, 2)), submittest.New(submittest.Options{})
	b := &chainingBackend{t: t, random: random, store: submittest.New(submittest.Options{})}
	p := &pipeline{sawError: func(*usage.Account, command.Reply) {}, chainer: b}
	p.budget = &fixedBudget{p, 100 * maxReplyBytes}
	var got, want []byte
	for sent := 0; sent < 200_000 || p.depth() > 0; {
		for ; sent < 200_000 && p.depth() < 256; sent++ {
			kind := []command.Kind{command.KindGet, command.KindAdd, command.KindIncrBy}[random.IntN(3)]
			if random.IntN(20_000) == 0 {
				kind = command.KindForget
			}
			cmd := command.Op{Kind: kind, Key: fmt.Append(nil, random.IntN(50)), N: int64(sent)}.Append(nil)
			p.add(cmd, nil, false, 0)
			want = appendReply(want, serial.Do(cmd), false)
		}
		for ready, _ := p.takeReady(); len(ready) > 0; ready, _ = p.takeReady() {
			b.submit(ready, p.chain.ID())
		}
		random.Shuffle(len(b.due), func(i, j int) { b.due[i], b.due[j] = b.due[j], b.due[i] })
		for range 1 + random.IntN(len(b.due)) {
			p.completeAll(b.due[0]())
			b.due = b.due[1:]
		}
		got, p.out = append(got, p.out...), p.out[:0]
	}
	if string(got) != string(want) {
		t.Error("the replies differ from those of one command at a time")
	}
	if b.chained < 20_000 || b.breaks < 5 {
		t.Errorf("only %d commands were chained, and %d chains broke", b.chained, b.breaks)
	}
}

func TestTheFirstBurstWithAConflictGoesWhole(t *testing.T) {
	p := &pipeline{sawError: func(*usage.Account, command.Reply) {}, chainer: new(chainingBackend)}
	p.budget = &fixedBudget{p, 100 * maxReplyBytes}
	for i := range 256 {
		p.add(command.Op{Kind: command.KindIncrBy, Key: fmt.Append(nil, i%10), N: 1}.Append(nil), nil, false, 0)
	}
	if ready, _ := p.takeReady(); ready.Count() != 256 || !p.chained() {
		t.Errorf("%d of 256 commands were sent, in chain %d", ready.Count(), p.chain.ID())
	}
}

func TestAConnectionReadsOnWhileItWaitsToBeginAChain(t *testing.T) {
	p := &pipeline{sawError: func(*usage.Account, command.Reply) {}, chainer: new(chainingBackend)}
	p.budget = &fixedBudget{p, 100 * maxReplyBytes}
	for range 100 {
		p.add(command.Op{Kind: command.KindIncrBy, Key: []byte("k"), N: 1}.Append(nil), nil, false, 0)
		p.takeReady()
	}
	if p.backlog == 0 || !p.changesWays() {
		t.Errorf("%d commands wait, and whether that is only to change ways is %v", p.backlog, p.changesWays())
	}
}
