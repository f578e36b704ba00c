package admit

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// Overloaded is the reply to a command that is refused for lack of time or room.
var Overloaded = quota.AppendError(nil, quota.CodeTryAgain, "overloaded; the command did not run")

// Config is all required.
type Config struct {
	// Deadline is for callers that name none.
	Deadline time.Duration
	// Bytes bounds the commands that wait.
	Bytes int
	// Turn is how many commands a user, or a source, sends before the next one does.
	Turn int
}

// Queue holds the commands that wait to be sent on, and the replies that wait to
// be delivered. It is not safe for concurrent use. Each now is the time since any
// fixed moment, on a clock that never goes back.
type Queue struct {
	config Config
	floor  int // StartingCredit, except in a scale model

	// users have commands waiting, and known have lately had some.
	users         line[*user]
	known         []*user
	byName        map[string]*user
	queued, bytes int
	// backlog counts the unanswered commands of gateways, and loading those of bulk loaders.
	backlog, loading int
	movedAt, sweptAt time.Duration
	// headBytes is the length of the command that Next last returned.
	headBytes int

	tally    tally
	forecast forecast
	credit   credit
	// waryUntil is the end of the aftermath of the last overload.
	waryUntil time.Duration

	replied          []*Source
	spares           spares
	offered, refused uint64
}

// New returns an empty queue.
func New(config Config) *Queue {
	q := &Queue{config: config, floor: StartingCredit, byName: map[string]*user{}}
	q.credit.grant(q.credit.longest(), q.floor)
	return q
}

// Command is a command at the head of the queue.
type Command struct {
	Source *Source
	Tag    uint64
	// Body is valid until the queue's next call.
	Body []byte
	// ArrivedAt is when it reached the machine, and Deadline when its caller stops waiting.
	ArrivedAt, Deadline time.Duration
}

// Submit copies commands. Each must get exactly one Reply, unless the queue
// refuses it, or its source is closed before it is taken.
func (q *Queue) Submit(now time.Duration, s *Source, commands call.Pack, terms call.Terms) {
	count, u := commands.Count(), q.userOf(now, s, terms.User)
	if s.bulk.Load() && now < q.waryUntil && terms.Age > q.config.Deadline/2 && asksToSpend(commands) {
		s.habit.steps = gatewaySteps
	}
	q.count(now, s, count, terms)
	q.enqueue(now, u, s, commands, count, terms)
}

func (q *Queue) enqueue(now time.Duration, u *user, s *Source, commands call.Pack, count int, terms call.Terms) {
	if commands, count = q.fit(u, s, commands, count); count == 0 {
		return
	}
	s.compact()
	if s.commands == nil && len(commands) > keptBytes {
		s.commands = q.spares.borrow()
	}
	s.commands = append(s.commands, commands...)
	s.arrivals = append(s.arrivals, arrival{len(s.commands), count, now - terms.Age, now, terms.Patience})
	q.adjust(u, count, len(commands)+arrivalBytes)
	u.sources.join(s)
	q.users.join(u)
}

// Resubmit queues a command again that was taken and has had no Reply.
func (q *Queue) Resubmit(now time.Duration, s *Source, command call.Pack) {
	if s.closed {
		q.owe(s, -1)
		return
	}
	q.enqueue(now, q.userOf(now, s, s.user.Load().name), s, command, 1, call.Terms{})
}

// count records a submission, whether or not it will fit.
func (q *Queue) count(now time.Duration, s *Source, commands int, terms call.Terms) {
	q.offered, q.refused = q.offered+uint64(commands+terms.Refused), q.refused+uint64(terms.Refused)
	was, depth := s.bulk.Load(), s.unanswered+commands
	if bulk := s.habit.note(now, s.unanswered, commands, terms.Age) && terms.Patience == 0; bulk != was {
		q.owe(s, -s.unanswered)
		s.bulk.Store(bulk)
	}
	q.owe(s, depth-s.unanswered)
	if s.bulk.Load() {
		return
	}
	w, offered := &q.tally, commands+terms.Refused
	w.asked += offered
	w.patience += min(cmp.Or(terms.Patience, q.config.Deadline), q.config.Deadline) * time.Duration(offered)
	// Callers that have said that they will wait, as edges do, make no storm.
	if terms.Patience <= q.config.Deadline/2 {
		w.offered, w.refused = w.offered+offered, w.refused+terms.Refused
		w.age += terms.Age * time.Duration(offered)
	}
}

// owe changes the number of a source's unanswered commands.
func (q *Queue) owe(s *Source, commands int) {
	if s.unanswered += commands; s.bulk.Load() {
		q.loading += commands
	} else {
		q.backlog += commands
	}
}

// userOf changes a source's user only while it has nothing queued.
func (q *Queue) userOf(now time.Duration, s *Source, name string) *user {
	u := s.user.Load()
	if u == nil || !s.inLine && (u.of != q || u.name != name) {
		if u = q.byName[name]; u == nil {
			u = &user{name: name, of: q}
			q.byName[name], q.known = u, append(q.known, u)
		}
		s.user.Store(u)
		if u.hangUps.many(now) {
			s.habit.steps = gatewaySteps
		}
	}
	u.activeAt = now
	return u
}

// arrivalBytes is what a submission costs besides its commands.
const arrivalBytes = 48

// fit refuses the end of a pack that there is no room for, and returns the rest.
// The last quarter of the bytes is given out in small amounts: half of it to sources
// with nothing queued, and all to users with little. So the heavy cannot shut out the light.
func (q *Queue) fit(u *user, s *Source, commands call.Pack, count int) (call.Pack, int) {
	free, little := q.config.Bytes-q.bytes, q.config.Bytes/64
	room := max(free-q.config.Bytes/4, min(free, little-u.bytes))
	if s.empty() {
		room = max(room, min(free-q.config.Bytes/8, little))
	}
	if len(commands) <= room {
		return commands, count
	}
	rest, fitting := commands, 0
	// A command longer than the whole budget gets in when the queue is empty.
	for ; len(rest) > 0 && len(commands)-len(rest) < room; fitting++ {
		_, _, rest, _ = rest.Next()
	}
	q.refuse(s, rest, Overloaded)
	return commands[:len(commands)-len(rest)], fitting
}

func (q *Queue) adjust(u *user, commands, bytes int) {
	u.queued, u.bytes = u.queued+commands, u.bytes+bytes
	q.queued, q.bytes = q.queued+commands, q.bytes+bytes
}

// Next returns the command whose turn it is, and leaves it in the queue. It
// refuses those before it that are late.
func (q *Queue) Next(now time.Duration) (c Command, ok bool) {
	for q.queued > 0 {
		u := q.users.front
		if u.sources.length == 0 {
			q.users.leave()
			continue
		}
		s := u.sources.front
		if q.refuseLate(now, u, s, Overloaded); s.empty() {
			u.sources.leave()
			continue
		}
		tag, body, rest, _ := s.commands[s.taken:].Next()
		q.headBytes = len(s.commands) - s.taken - len(rest)
		q.movedAt = now
		return Command{s, tag, body, s.arrivals[s.first].at, q.deadline(s)}, true
	}
	return Command{}, false
}

// Take removes the command that Next has just returned.
func (q *Queue) Take() {
	u := q.users.front
	s := u.sources.front
	q.remove(u, s, 1, q.headBytes)
	if u.sources.served++; s.empty() {
		u.sources.leave()
	} else if u.sources.served >= q.config.Turn && u.sources.length > 1 {
		u.sources.join(u.sources.leave())
	}
	if q.users.served++; q.users.served >= q.config.Turn && q.users.length > 1 {
		q.users.join(q.users.leave())
	}
}

// remove takes commands of the first arrival off a source.
func (q *Queue) remove(u *user, s *Source, commands, bytes int) {
	a := &s.arrivals[s.first]
	s.taken += bytes
	if a.count -= commands; a.count == 0 {
		s.first++
		bytes += arrivalBytes
	}
	q.adjust(u, -commands, -bytes)
	if s.empty() {
		s.commands, s.arrivals, s.taken, s.first = q.spares.empty(s.commands, q.config.Bytes), s.arrivals[:0], 0, 0
		if cap(s.arrivals) > keptBytes/arrivalBytes {
			s.arrivals = nil
		}
	}
}

func (q *Queue) refuseLate(now time.Duration, u *user, s *Source, refusal quota.Reply) {
	for !s.empty() && q.late(now, u, s) {
		q.refuseFirst(u, s, refusal)
	}
}

// refuseFirst refuses what is left of a source's first arrival.
func (q *Queue) refuseFirst(u *user, s *Source, refusal quota.Reply) {
	a := &s.arrivals[s.first]
	q.refuse(s, s.commands[s.taken:a.end], refusal)
	q.remove(u, s, a.count, a.end-s.taken)
}

func (q *Queue) refuse(s *Source, commands call.Pack, refusal quota.Reply) {
	for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
		q.refused++
		q.tally.refused++
		q.Reply(s, tag, refusal)
	}
}

// RefuseAll empties the queue.
func (q *Queue) RefuseAll(refusal quota.Reply) {
	q.sweep(func(u *user, s *Source) { q.clear(u, s, refusal) })
}

func (q *Queue) clear(u *user, s *Source, refusal quota.Reply) {
	for !s.empty() {
		q.refuseFirst(u, s, refusal)
	}
}

// Close drops a source's queued commands, and from now on its replies.
func (q *Queue) Close(now time.Duration, s *Source) {
	if s.unanswered > 0 && !s.closed {
		s.user.Load().hangUps.note(now)
	}
	s.closed = true
	q.clear(s.user.Load(), s, nil)
}

// sweep visits every source in line, and keeps the order of those that stay.
func (q *Queue) sweep(visit func(*user, *Source)) {
	for range q.users.length {
		u := q.users.leave()
		for range u.sources.length {
			s := u.sources.leave()
			if visit(u, s); !s.empty() {
				u.sources.join(s)
			}
		}
		if u.queued > 0 {
			q.users.join(u)
		}
	}
}

// Tend keeps the measurements up to date, and gives late commands the refusal.
// Call it at the start of each turn.
func (q *Queue) Tend(now time.Duration, refusal quota.Reply) {
	// A window lasts until something is answered, so a stall is one long window.
	if w := &q.tally; now-w.began >= window && w.answered > 0 {
		q.endWindow(now)
	} else if q.backlog+q.loading == 0 && now-w.began >= spell {
		if w.refused == 0 { // the process is idle
			q.forecast = forecast{}
		}
		*w = tally{began: now}
	}
	if now-q.sweptAt >= SweepEvery {
		q.sweptAt = now
		q.sweep(func(u *user, s *Source) { q.refuseLate(now, u, s, refusal) })
	}
}

func (q *Queue) endWindow(now time.Duration) {
	w, c := &q.tally, &q.credit
	w.loaded = q.loading > 0
	c.measure(now, w, q.Overloaded(), q.floor)
	was := q.Overloaded()
	q.forecast.observe(now, w, q.backlog, c, q.config.Deadline)
	if q.Overloaded() && !was { // the next round trips are those of the backlog
		c.trial.restUntil = now + 2*spell
	}
	if q.Overloaded() {
		q.waryUntil = now + aftermath
	}
	if !q.forecast.standing && !w.limited && !w.loaded && c.trial.doublings == 0 {
		c.trial = trial{usual: c.rate, since: now}
	}
	c.trial.observe(now, w, c.aim(), w.limited && c.wanted < c.longest() && c.trims == 0)
	c.trim(w)

	c.grant(q.neededTrip(now), q.floor)
	*w = tally{began: now}

	q.known = slices.DeleteFunc(q.known, func(u *user) bool {
		if !u.inLine && now-u.activeAt > memory {
			delete(q.byName, u.name)
			u.of = nil
		}
		return u.of == nil
	})
}

// neededTrip is the longest round trip that suits the callers of the last window.
func (q *Queue) neededTrip(now time.Duration) time.Duration {
	users := 0
	for _, u := range q.known {
		if u.queued > 0 || now-u.activeAt < spell {
			users++
		}
	}
	switch w, f := &q.tally, &q.forecast; {
	case f.overloaded, users > 1 && (w.loaded || f.grim > 0 || f.standing && now-f.since > spell):
		// Fairness ends at the queue, so the excess must wait there.
		return 0
	case w.patience < q.config.Deadline*time.Duration(w.asked):
		return mean(w.patience, w.asked) / 3
	}
	return q.credit.longest()
}

// Free returns how many more commands may be in flight. Ask only while some wait.
func (q *Queue) Free() int {
	free := max(q.credit.free(), 0)
	q.tally.limited = q.tally.limited || free < q.queued
	return free
}

// Fly changes the number of commands in flight. The owner leaves out those that
// wait for something other than their turn, such as an election.
func (q *Queue) Fly(commands int) { q.credit.inFlight += commands }

// Served counts commands that the cluster has answered.
func (q *Queue) Served(commands int) {
	q.tally.answered += commands
	if c := &q.credit; q.tally.limited && c.prompt() {
		c.bonus = min(c.bonus+commands, c.inFlight)
	}
}

// Timed takes a sample of the round trip.
func (q *Queue) Timed(trip time.Duration) {
	if q.credit.calm == 0 {
		q.credit.calm, q.credit.lately = trip, trip
	}
	q.tally.trips, q.tally.timed = q.tally.trips+trip, q.tally.timed+1
	q.credit.lately += (trip - q.credit.lately) / 16
}

// Reply gives a command its one reply.
func (q *Queue) Reply(s *Source, tag uint64, reply []byte) {
	if q.owe(s, -1); s.closed {
		return
	}
	if len(s.replies) == 0 {
		q.replied = append(q.replied, s)
	}
	if s.replies == nil {
		s.replies = q.spares.borrow()
	}
	s.replies = s.replies.Append(tag, reply)
}

// Deliver hands over the replies so far. They are valid until the queue's next call.
func (q *Queue) Deliver(deliver func(*Source, call.Pack)) {
	for _, s := range q.replied {
		if !s.closed {
			deliver(s, s.replies)
		}
		s.replies = q.spares.empty(s.replies, q.config.Bytes)
	}
	clear(q.replied)
	q.replied = q.replied[:0]
}

// Len counts the commands that wait.
func (q *Queue) Len() int { return q.queued }

// Bytes is what they take of Config.Bytes.
func (q *Queue) Bytes() int { return q.bytes }

// InFlight is the sum of what Fly was told.
func (q *Queue) InFlight() int { return q.credit.inFlight }

// Limit is the most that may be in flight.
func (q *Queue) Limit() int { return q.credit.limit + q.credit.bonus }

// Overloaded reports whether callers that name no deadline get the short one.
func (q *Queue) Overloaded() bool { return q.forecast.overloaded }

// Offered counts all the commands that were submitted, or refused on its Advice.
func (q *Queue) Offered() uint64 { return q.offered }

// Refused counts the commands that were refused or dropped, here or on its Advice.
func (q *Queue) Refused() uint64 { return q.refused }
