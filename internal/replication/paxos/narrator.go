package paxos

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A Narrator puts the messages of a running cluster into words, for those who are
// learning the protocol or debugging it. It must be shown every frame that is
// sent, in order, because votes and extensions name commands that they do not hold.
type Narrator struct {
	name func(command []byte) string
	// Extensions are numbered from this base on.
	base uint64
	// batches holds those that have been sent, in that order.
	batches []*Batch
	// histories holds the names of the commands that are in a history, by its last extension.
	histories map[extensionName][]string
}

type extensionName struct {
	index  uint64
	origin ballot
}

// NewNarrator returns a Narrator for a cluster that is at rest at the given base.
// No two commands may have the same name.
func NewNarrator(base uint64, name func(command []byte) string) *Narrator {
	return &Narrator{name: name, base: base, histories: map[extensionName][]string{}}
}

// Describe returns a phrase for each thing that a frame says, apart from heartbeats
// and how far the sender's votes are synced. A ballot is called by its leader's id.
func (n *Narrator) Describe(f *Frame) (phrases []string) {
	say := func(format string, values ...any) { phrases = append(phrases, fmt.Sprintf(format, values...)) }
	for _, m := range f.messages {
		switch m := m.(type) {
		case *Batch:
			n.batches = append(n.batches, m)
			say("batch: %s", strings.Join(n.names(m.Lane, m.Position), ", "))
		case *votes:
			for _, v := range m.votes {
				say("vote: %s", n.vote(v))
			}
		case *prepare:
			say("prepare ballot %v", m.ballot.owner.Replica)
		case *promise:
			say("promise ballot %v; %s", m.ballot.owner.Replica, n.tail(m))
		case *extend:
			for _, e := range m.extensions {
				say("ballot %v, %s", m.ballot.owner.Replica, n.extension(e))
			}
		case *acceptance:
			say("accepted through %d in ballot %v", m.length-n.base, m.ballot.owner.Replica)
		case *askWord:
			say("late: %s; answered?", strings.Join(n.names(m.lane, m.through), ", "))
		case *word:
			say("word: %s", n.word(m))
		case *status:
		default:
			say("%s", strings.TrimPrefix(fmt.Sprintf("%T", m), "*paxos."))
		}
	}
	return phrases
}

// names returns the names of a batch's commands. A barrier counts as one command.
func (n *Narrator) names(lane LaneID, position uint64) (names []string) {
	at := slices.IndexFunc(n.batches, func(b *Batch) bool { return b.Lane == lane && b.Position == position })
	if at < 0 {
		return nil
	}
	b := n.batches[at]
	if b.barrier() {
		return []string{[...]string{Routine: "barrier", Delta: "delta", Checkpoint: "checkpoint", Join: "Join"}[b.Kind]}
	}
	for i := range b.Len() {
		names = append(names, n.name(b.Command(i)))
	}
	return names
}

func (n *Narrator) vote(v vote) string {
	var verdicts []string
	for i, name := range n.names(v.lane, v.position) {
		if v.clean.has(i) {
			verdicts = append(verdicts, name+" is clean")
		} else {
			verdicts = append(verdicts, name+" is unclean")
		}
	}
	if v.abstains {
		verdicts = append(verdicts, "and so is all until the next barrier")
	}
	return strings.Join(verdicts, ", ")
}

func (n *Narrator) word(m *word) string {
	var answered []string
	for _, p := range m.picks {
		for i := range p.commands.All() {
			answered = append(answered, n.names(m.lane, p.position)[i])
		}
	}
	return "answered " + cmp.Or(strings.Join(answered, ", "), "nothing")
}

func (n *Narrator) tail(m *promise) string {
	if len(m.tail) == 0 {
		return "accepted nothing beyond the base"
	}
	return fmt.Sprintf("accepted through %d in ballot %v", m.tail[len(m.tail)-1].index-n.base, m.accepted.owner.Replica)
}

// extension lists what an extension adds, in the order in which it is applied.
func (n *Narrator) extension(e *extension) string {
	history := slices.Clone(n.histories[extensionName{e.index - 1, e.previous}])
	var added []string
	add := func(name, note string) {
		if !slices.Contains(history, name) {
			history, added = append(history, name), append(added, name+note)
		}
	}
	for _, p := range e.parts {
		for _, pick := range p.picks {
			for i, name := range n.names(p.lane, pick.position) {
				if pick.commands.has(i) {
					add(name, " (maybe chosen)")
				}
			}
		}
	}
	for _, barriers := range []bool{false, true} {
		for _, p := range e.parts {
			for _, b := range n.batches {
				if b.Lane == p.lane && b.Position <= p.through && b.barrier() == barriers {
					for _, name := range n.names(b.Lane, b.Position) {
						add(name, lateness(e.moment, b))
					}
				}
			}
		}
	}
	n.histories[extensionName{e.index, e.origin}] = history
	if added == nil {
		added = []string{"nothing"}
	}
	return fmt.Sprintf("extension %d: %s", e.index-n.base, strings.Join(added, ", then "))
}

func lateness(at moment, b *Batch) string {
	if delay := time.Duration(at.timeOf(b) - b.Stamp); delay != 0 && !b.barrier() {
		return fmt.Sprintf(" (runs %v after its stamp)", delay.Round(time.Millisecond))
	}
	return ""
}
