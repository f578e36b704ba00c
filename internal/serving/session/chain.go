package session

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The commands that a source submits under one submit.Terms.Chain keep their order on each key, and none waits for
// a reply. Each names its predecessors, the last unanswered ones on its keys, and runs only if those have run (see
// command/chain.go). That makes every copy safe, wherever it goes. So that it also succeeds, a chain keeps to one link.
//
// A chain breaks once any of its commands ends without an outcome. Those behind it on its keys then never run, and
// nothing more is sent. All of these are answered ChainBroken, and their caller sends them again in some other way.

// balanceEvery is how many commands a chain sends before it may move to a link that has fewer chains.
const balanceEvery = 256

// chain is a source's latest.
type chain struct {
	id     uint32
	broken bool
	// link and session are where its commands go, and uses has their keys. All are nil while none is unanswered.
	link    *link
	session *session
	uses    *keyUses
	sent    uint64
}

// noteChain takes a submission's chain. The caller changes that only while nothing is unanswered.
func noteChain(source *Source, id uint32) {
	if ch := chainOf(source); id == 0 {
		source.Chain = nil
	} else if ch == nil || ch.id != id {
		source.Chain = &chain{id: id}
	}
}

func chainOf(source *Source) *chain {
	ch, _ := source.Chain.(*chain)
	return ch
}

func (ch *chain) moveTo(l *link) {
	if ch.link != nil {
		ch.link.chains--
	}
	if ch.link = l; l != nil {
		l.chains++
	}
}

// linking is what the client knows of the chained command in hand.
type linking struct {
	touches      []command.Touch
	hashes       []uint64
	predecessors []*pending
	named        command.Predecessors
	// spare tables serve the chains that come to life.
	spare []*keyUses
}

// findPlace chooses the link and the session of a chain's next command, where turn is the link of the pack
// that is being filled. It reports false if the command must wait for a predecessor that has gone another way.
func (c *Client) findPlace(now time.Duration, ch *chain, next *admit.Command, turn *link) bool {
	if ch.uses == nil {
		ch.uses = c.linking.takeSpare()
	}
	if l := ch.link; l == nil || l != turn && (turn.betterThan(l, now) || ch.sent%balanceEvery == 0 && turn.chains+1 < l.chains) {
		ch.moveTo(turn)
	}
	if a := c.accountOf(now, next.Holding, next.Source); ch.session == nil || !ch.session.hasRoom() || !slices.Contains(a.sessions, ch.session) {
		ch.session = c.sessionWithRoom(now, a, false)
	}
	k := &c.linking
	k.findPredecessors(ch.uses, next.Body)
	for _, p := range k.predecessors {
		if p.last != ch.link || p.session != ch.session {
			return false
		}
	}
	return len(k.predecessors) <= command.MaxPredecessors && ch.uses.len() < mostUses
}

func (k *linking) findPredecessors(uses *keyUses, cmd command.Command) {
	k.touches, k.hashes, k.predecessors = cmd.Touches(k.touches[:0]), k.hashes[:0], k.predecessors[:0]
	for i := range k.touches {
		hash := hashOf(k.touches[i].Key)
		k.hashes = append(k.hashes, hash)
		if p := uses.last(hash); p != nil && len(k.predecessors) <= command.MaxPredecessors && !slices.Contains(k.predecessors, p) {
			k.predecessors = append(k.predecessors, p)
		}
	}
}

func (k *linking) takeSpare() *keyUses {
	last := len(k.spare) - 1
	if last < 0 {
		return new(keyUses)
	}
	uses := k.spare[last]
	k.spare = k.spare[:last]
	return uses
}

// join puts a command in the place that findPlace has just found.
func (c *Client) join(ch *chain, cmd *pending) {
	cmd.chain = ch
	for _, p := range c.linking.predecessors {
		cmd.after = append(cmd.after, predecessor{ref: ref{p, p.life}})
	}
	for _, hash := range c.linking.hashes {
		ch.uses.add(hash, ref{cmd, cmd.life})
	}
	ch.sent++
	c.stats.Chained++
}

// predecessor outlives its command.
type predecessor struct {
	ref
	number uint64
}

// dropAnswered is for a chain that is whole, where every command that was answered has run.
func (cmd *pending) dropAnswered() {
	cmd.after = slices.DeleteFunc(cmd.after, func(p predecessor) bool { return !p.live() })
}

// appendChained names no predecessor that is known to have run, since the replicas may have forgotten it.
func (c *Client) appendChained(dst []byte, cmd *pending) []byte {
	if cmd.sends > 1 && !cmd.chain.broken {
		cmd.dropAnswered()
	}
	k, s := &c.linking, cmd.session
	k.named = k.named[:0]
	for _, p := range cmd.after {
		k.named = k.named.Append(cmd.number - p.number)
	}
	return command.AppendChained(dst, cmd.body, command.Numbering{Session: s.id, Number: cmd.number, Acked: s.finished.first}, k.named)
}

// provesItsPlace reports whether an answer shows that a chained command has run, and so all before it on its keys.
// An error that looks like an outcome may also be that of a server which has rejected the command unseen.
func (cmd *pending) provesItsPlace(answer command.Reply) bool {
	if code := answer.Code(); code != 0 {
		return code.IsOutcome() && !slices.ContainsFunc(cmd.after, predecessor.live)
	}
	return len(answer) > 0
}

func (c *Client) breakChain(ch *chain) {
	if ch.broken {
		return
	}
	ch.broken = true
	c.stats.ChainsBroken++
	for cmd := range ch.uses.unanswered {
		cmd.dropAnswered()
	}
}

// trimChain follows the answer to one of its commands.
func (c *Client) trimChain(ch *chain) {
	if ch.uses.trim(); ch.uses.len() == 0 {
		c.linking.spare = append(c.linking.spare, ch.uses)
		ch.uses, ch.session = nil, nil
		ch.moveTo(nil)
	}
}

// together returns the link for another copy of a chained command. The first to leave a link takes the chain with it.
func (ch *chain) together(now time.Duration, cmd *pending, target *link) *link {
	if cmd.asked&ch.link.bit() != 0 || target.betterThan(ch.link, now) {
		ch.moveTo(target)
	}
	return ch.link
}

// asksForNewNumber reports a refusal after which a command can run only under another number, which would lose its place.
func asksForNewNumber(refusal command.Reply) bool {
	return refusal.IsCrowded() || refusal.IsForeignSession() || refusal.Code() == command.CodeSessionExpired
}
