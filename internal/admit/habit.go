package admit

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

const (
	habitPeriod = 5 * time.Millisecond
	// A loader has at least leastBulk unanswered, and sends about as many at a time.
	leastBulk = 64
	// A source that is read promptly and stays under shallow is not loading.
	shallow = 512
	// gatewaySteps make a gateway. A period of small submissions is smallStep of
	// them. One of large submissions is only one, since a loader may be fed slowly.
	gatewaySteps, smallStep = 96, 4
)

// habit tells a bulk loader from a gateway.
//
// Once its pipeline is full, a gateway in a storm looks just like a loader, so
// the difference is in how it got there. A loader has its work ready: it sends all
// that it may at once, and then more only as it is answered. A gateway sends
// requests as they come: it is kept up with, or falls behind step by step.
// One that has been seen to do so stays a gateway, until it falls idle.
type habit struct {
	// steps adds up the periods in which it acted as a gateway.
	steps int
	// deepest is the most that it had unanswered in any period before this one.
	deepest int

	periodEnd             time.Duration
	depth                 int
	commands, submissions int
	prompt                bool
}

// note takes a submission from a source that was owed so many replies before it.
func (h *habit) note(now time.Duration, owed, commands int, age time.Duration) (bulk bool) {
	if owed == 0 && h.submissions > 0 && now-h.periodEnd > spell {
		*h = habit{}
	}
	if now >= h.periodEnd {
		h.endPeriod(now)
	}
	h.commands, h.submissions = h.commands+commands, h.submissions+1
	h.depth, h.prompt = max(h.depth, owed+commands), h.prompt || age < habitPeriod
	return h.steps < gatewaySteps && max(h.deepest, h.depth) >= leastBulk
}

func (h *habit) endPeriod(now time.Duration) {
	// One command at a time says nothing: a loader may begin so.
	keptUp, climbed := h.prompt && h.depth > 1 && h.depth < shallow, h.depth > h.deepest+h.deepest/64
	switch {
	case !keptUp && !climbed:
	case h.commands < leastBulk*h.submissions:
		h.steps += smallStep
	default:
		h.steps++
	}
	*h = habit{steps: min(h.steps, gatewaySteps), deepest: max(h.deepest, h.depth), periodEnd: now + habitPeriod}
}

// asksToSpend reports whether a pack has a command that a request is waiting on.
// A gateway that connects in the middle of a storm is behind from the start, and
// only this tells its backlog from a loader's.
func asksToSpend(commands call.Pack) bool {
	for _, command, rest, ok := commands.Next(); ok; _, command, rest, ok = rest.Next() {
		switch quota.Command(command).Kind() {
		case quota.KindDebit, quota.KindTake, quota.KindWindow, quota.KindReserve, quota.KindAll, quota.KindThrottle:
			return true
		}
	}
	return false
}

// hangUps holds when a user's latest connections were closed with commands unanswered.
//
// A gateway that gives up by hanging up sends its retries all at once, on a new
// connection, just as a loader would. So while a user does that, its new
// connections are taken for gateways.
type hangUps struct {
	at    [4]time.Duration
	count int
}

func (h *hangUps) note(now time.Duration) {
	h.at[h.count%len(h.at)] = now
	h.count++
}

func (h *hangUps) many(now time.Duration) bool {
	return h.count >= len(h.at) && now-h.at[h.count%len(h.at)] < 2*spell
}
