package admit

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// DeepPipeline is how many unanswered commands, sent at once, make a connection deep.
	DeepPipeline = 500
	// deepBytes do so too. TCP holds a client back at twice as many, so longer
	// commands might never show as DeepPipeline of them.
	deepBytes = 32 << 10
	// batchGap is the longest mean time between commands that were sent at once. A program
	// that writes out a pipeline is many times quicker.
	batchGap = 100 * time.Microsecond
	// longestFalter is how late the kernel may date a loader's first bytes, if both ends are short of CPU.
	longestFalter = 500 * time.Millisecond
)

// Backlog describes the commands on a connection that have no reply yet.
type Backlog struct {
	Commands, Bytes int
	// Since is when the oldest arrived.
	Since time.Duration
}

func long(commands, bytes int) bool { return commands >= DeepPipeline || bytes >= deepBytes }

// halfLong is enough for its retries, with what follows them, to look like a deep pipeline.
func (b Backlog) halfLong() bool { return long(2*b.Commands, 2*b.Bytes) }

// Inflow tells whether a connection is a deep pipeline, for a front end that can hold its
// client back. That is a long backlog that was sent at once, unless a gateway's retries can
// explain it (gateway.go). Its zero value is ready for use.
//
// An input is all that is read until the socket is empty. Call Begin before its first read
// is counted, Add for each read, and End once its commands have been passed on.
type Inflow struct {
	backlog Backlog
	input   input
	pacing  pacing
	opening opening
	// The input arrived between first and last.
	first, last time.Duration
	// endedAt is when the previous input ended.
	endedAt time.Duration
	// deep holds until the backlog is gone, to its last command.
	deep bool
	// wasLong does so too, whether or not the backlog was sent at once.
	wasLong bool
	// unread means that the socket may hold more, so that the input may yet prove deep.
	unread bool
}

// Begin takes an input that began to arrive at some time, behind what is still owed.
func (f *Inflow) Begin(first time.Duration, owed Backlog) {
	if f.endedAt == 0 {
		f.opening.since = first
	}
	prompt := owed.Commands == 0 || max(first, f.endedAt)-owed.Since <= promptReply
	if owed.Commands > 0 {
		// What an overflowed socket had no room for seems to come later than it was sent.
		// So commands count as being as old as the input that they were part of.
		owed.Since = min(owed.Since, f.first)
	} else {
		owed.Since, f.deep = first, f.deep && first <= f.endedAt
		f.wasLong = f.wasLong && first <= f.endedAt
	}
	if owed.Commands == 0 && f.input.piledUp() && first-f.endedAt >= overloadLasts {
		f.pacing = pacing{} // it fell silent at the end of a batch, which a gateway does not
	}
	f.pacing.begin(first, owed)
	f.input = input{owed: owed.Commands, prompt: prompt, after: f.last}
	f.backlog, f.first, f.last = owed, first, first
}

// Add takes a read whose last byte arrived at some time. more says that the socket may hold others.
func (f *Inflow) Add(last time.Duration, commands, bytes int, more bool) {
	b := &f.backlog
	b.Commands, b.Bytes, f.last, f.unread = b.Commands+commands, b.Bytes+bytes, max(f.last, last), more
	f.wasLong = f.wasLong || long(b.Commands, b.Bytes)
	in, p := &f.input, &f.pacing
	in.commands, in.bytes, in.filled = in.commands+commands, in.bytes+bytes, in.filled || more
	p.add(f.last, commands, bytes)
	switch {
	case !p.isGateway():
		f.deep = f.deep || long(b.Commands, b.Bytes) && f.sentAtOnce()
	case p.sudden() && long(p.burst.commands, p.burst.bytes):
		f.deep, f.pacing = true, pacing{}
	}
}

// End follows the input's last command.
func (f *Inflow) End(now time.Duration) {
	f.opening.learn(&f.input, f.last)
	if f.pacing.learn(&f.input, f.last, f.deep); f.backlog.halfLong() || f.input.piledUp() {
		f.pacing.retriesUntil = now + overloadLasts
	}
	f.unread, f.endedAt, f.deep = false, now, f.deep && !f.pacing.isGateway()
}

// sentAtOnce is false for a backlog that has only piled up because it was kept waiting.
func (f *Inflow) sentAtOnce() bool {
	b := &f.backlog
	return f.last-b.Since <= cost(b.Commands, b.Bytes)*batchGap
}

// cost is a factor for the gaps between commands, since long ones take longer to send.
func cost(commands, bytes int) time.Duration {
	return time.Duration(commands + bytes/command.BytesPerCost)
}

// mayProveDeep is for an input that has not all been read.
func (f *Inflow) mayProveDeep() bool {
	if f.pacing.isGateway() {
		return f.pacing.sudden()
	}
	return f.sentAtOnce() || f.last-f.backlog.Since <= longestFalter
}

// Unread reports whether the input goes on.
func (f *Inflow) Unread() bool { return f.unread }

// Spread is how long the input has taken to arrive.
func (f *Inflow) Spread() time.Duration { return f.last - f.first }

// Describe adds to terms what is known of the input.
func (f *Inflow) Describe(terms *submit.Terms) {
	terms.Spread, terms.Patient = f.Spread(), f.deep || f.unread && f.mayProveDeep()
	terms.Yields = f.opening.yields
	terms.Paced = f.pacing.isGateway()
	terms.MayBeLoader = terms.Paced && f.wasLong && !f.pacing.wasKeptUpWith()
}

// Surplus is for what has been read and not yet passed on, if its user is overloaded. It returns the
// part of that to refuse, from its front. The last command in the socket is served, since
// reading and writing are most of what that costs.
//
// Refusing through the queue costs nearly as much as serving. A process that did so would
// fall ever further behind with reading. So it keeps only what may still be fresh.
func (f *Inflow) Surplus(terms submit.Terms) float64 {
	fresh := mayWaitOverloaded(terms.Timeout)
	switch {
	case terms.Age <= fresh || terms.Patient && terms.Timeout == 0:
		return 0
	case f.unread && !terms.Patient:
		return 1 // the end of this read is not the end of the input
	}
	return 1 - fresh.Seconds()/terms.Age.Seconds()
}
