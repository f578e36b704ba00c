package paxos

import (
	"fmt"
	"iter"
	"log/slog"
	"math/bits"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
)

// Chosen is some commands of one batch, which the owner must now apply, in order.
// Each command is handed over once, by whichever path learns it first.
type Chosen struct {
	Batch    *Batch
	Commands Bits
	// Time is when they run, on every replica: the batch's Stamp, or later if that was found to be old.
	Time int64
}

// Only returns one of its commands alone.
func (c Chosen) Only(i int) Chosen {
	one := Chosen{Batch: c.Batch, Time: c.Time}
	one.Commands.set(i)
	return one
}

// AppendCommands appends those that are chosen to dst, and adds up their weights.
func AppendCommands[C ~[]byte](dst []C, c Chosen) (longer []C, weight int) {
	for word, chosen := range c.Commands {
		for ; chosen != 0; chosen &= chosen - 1 {
			s := c.Batch.spans[64*word+bits.TrailingZeros64(chosen)]
			dst, weight = append(dst, c.Batch.encoded[s.from:s.to:s.to]), weight+int(s.weight)
		}
	}
	return dst, weight
}

// LogValue names the batch, and which of its commands these are.
func (c Chosen) LogValue() slog.Value {
	return slog.StringValue(fmt.Sprintf("%v/%d %v", c.Batch.Lane, c.Batch.Position, slices.Collect(c.Commands.All())))
}

// Learned is what one extension adds to the history. It is valid until the Node learns again.
type Learned struct {
	Commands []Chosen
	// Barrier, if not nil, follows the commands. The owner's state is then exactly the Node's
	// Cover, so to take a checkpoint it calls Cover and Restate before it learns any more.
	Barrier *Barrier
	// Settled counts the commands of the batches that have left the lanes, whichever path chose them.
	Settled int
}

// Barrier is a point that every replica passes in the same state.
type Barrier struct {
	Stamp int64
	// Kind is Routine, Delta or Checkpoint.
	Kind BatchKind
	// Format is in force for the commands that follow.
	Format format.Number
	// Stop means that the epoch ends here: see epoch.go.
	Stop bool
}

// LearnFast yields this replica's own commands that the fast ballot has chosen. An owner that is
// short of room may stop at any point, and gets the rest from a later call.
func (n *Node) LearnFast() iter.Seq[Chosen] {
	return func(yield func(Chosen) bool) {
		if n.sentry.err == nil {
			n.fastLearner.learn(yield)
		}
	}
}

// LearnOrdered adds the next extension that a classic ballot has chosen to the base, if
// there is one. Learning is apart from Flush so that votes and syncs need not wait for it.
func (n *Node) LearnOrdered() (learned Learned, ok bool) {
	c := n.learner.next()
	if c == nil || n.sentry.stopIfSuperseded(c.extension) {
		return learned, false
	}
	complete := n.receiver.gather(c.extension, c.ballot.owner.Replica)
	if n.sentry.stopIfForked(c.extension) || !complete {
		return learned, false
	}
	return n.settle(c), true
}

// settle tells every role of the base's next extension.
func (n *Node) settle(c *chosen) Learned {
	if n.base.successor != nil {
		panic("paxos: the owner has gone on learning after a Stop")
	}
	n.log.record(c)
	s := n.learner.settle(c)
	n.acceptor.followBase(s.gone)
	n.fastLearner.prune()
	if n.timing.see(c.moment.time); len(s.joins) > 0 {
		n.timing.forgetSettled(n.lanes)
	}
	// A replica that has lost its promises gets back here the only one that
	// still matters: that of the ballot which chose its Join.
	n.election.promise(c.ballot)
	if s.Barrier != nil {
		n.membership.noteJoins(s.joins)
	}
	n.acceptor.trimVotes(n.lanes.unsettled())
	return s.Learned
}
