package admit

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Overloaded is the reply to a command that is refused for lack of time or room.
var Overloaded = command.AppendError(nil, command.CodeTryAgain, "overloaded; the command did not run")

// Config is all required.
type Config struct {
	// Deadline is for callers that name none.
	Deadline time.Duration
	// Bytes bounds the commands that wait, but for those of deep pipelines, which
	// their front ends pay for.
	Bytes int
	// Turn is the cost that a user, or a source, sends before the next one does.
	Turn int
	// StartingCredit is the least that may be in flight unless a queue stands. It
	// lets a quiet process take a clump of requests in one round trip.
	StartingCredit int
}

// Queue holds the commands that wait to be sent on, and the replies that wait to
// be delivered. It is not safe for concurrent use. Each now is the time since any
// fixed moment, on a clock that never goes back.
type Queue struct {
	config Config
	// identity stands for the queue in its users. An idle source keeps its user, and must not keep a queue that has been replaced.
	identity *identity

	// users have commands waiting, and known have lately had some.
	users  line[*user]
	known  []*user
	byName map[string]*user
	passed []passed
	// boundedBytes is the part of bytes that counts against Config.Bytes.
	queued, bytes, boundedBytes int
	// movedAt is when Next last returned a command, of headBytes and headCost.
	movedAt, sweptAt, tendedAt time.Duration
	headBytes, headCost        int
	head                       Run

	interval interval
	credit   credit
	courtesy courtesy

	replied          []*Source
	spares           spares
	offered, refused uint64
}

// An identity has a size, so that each has an address of its own.
type identity byte

// New returns an empty queue.
func New(config Config) *Queue {
	return &Queue{config: config, identity: new(identity), byName: map[string]*user{}, credit: credit{starting: config.StartingCredit, limit: config.StartingCredit}}
}

// Command is a command at the head of the queue.
type Command struct {
	Source *Source
	Tag    uint64
	// Body is valid until the queue's next call.
	Body []byte
	Cost int
	// ArrivedAt is when it reached the machine, and Deadline when its caller stops waiting.
	ArrivedAt, Deadline time.Duration
	// If it may reserve, it came to this machine no sooner than Earliest, and to the first
	// no sooner than Date, by the cluster's time. That is zero until somebody has dated it.
	Earliest time.Duration
	Date     command.Time
	// Unhurried means that it is of a deep pipeline that names no deadline.
	Unhurried bool
	// Persistent and For are as in submit.Terms.
	Persistent bool
	For        command.Owner
	// Holding is its user's, for the owner to keep up to date if it calls Favour.
	Holding *Holding
}

// Submit copies commands, whose dates it may first correct. Each must get exactly one Reply, unless the queue
// refuses it, or its source is closed before it is taken.
func (q *Queue) Submit(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) {
	u, count, cost, missed := q.userOf(now, s, terms.User), 0, 0, terms.Missed(now)
	for tag, cmd, rest, ok := commands.Next(); ok; tag, cmd, rest, ok = rest.Next() {
		if terms.Ranked {
			s.order.note(tag)
		}
		command.Command(cmd).Backdate(missed)
		count, cost = count+1, cost+command.Command(cmd).Cost()
	}
	q.offered, q.refused = q.offered+uint64(count+terms.Refused), q.refused+uint64(terms.Refused)
	if s.owed == 0 {
		s.opening, s.isTimed, s.openedAt = true, true, now-terms.Age
	}
	s.owed += count
	if s.yieldsUntil = 0; terms.Yields > 0 {
		s.yieldsUntil = now + terms.Yields
	}
	s.paced, s.mayBeLoader = terms.Paced, terms.MayBeLoader && terms.Timeout == 0
	lone := u.judgeLoneLoader(now, s)
	s.deep = terms.Patient || lone
	deep := s.deep && terms.Timeout == 0
	if s.unhurried = deep; !lone && (!deep || !s.backlogged()) {
		u.demand.ask(s, count, cost+terms.Refused, terms)
	}
	at := now - terms.Age
	q.enqueue(s, commands, arrival{
		count: count, at: at, earliest: at - missed - terms.Doubt, date: terms.Date, queuedAt: now, timeout: terms.Timeout, deep: deep, sentFor: terms.For,
		persistent: terms.Persistent,
	})
}

// Resubmit queues a command again that was taken and has had no Reply.
func (q *Queue) Resubmit(now time.Duration, s *Source, cmd submit.Pack) {
	if !s.closed {
		q.userOf(now, s, s.user.name)
		q.enqueue(s, cmd, arrival{count: 1, at: now, earliest: now, queuedAt: now, deep: s.deep})
	}
}

// Requeue is Resubmit for a command that was Unhurried. It keeps its time of arrival, and its Date.
func (q *Queue) Requeue(now time.Duration, s *Source, cmd submit.Pack, arrivedAt time.Duration, date command.Time) {
	if !s.closed {
		q.userOf(now, s, s.user.name)
		q.enqueue(s, cmd, arrival{count: 1, at: arrivedAt, earliest: arrivedAt, date: date, queuedAt: now, deep: true})
	}
}

func (q *Queue) enqueue(s *Source, commands submit.Pack, a arrival) {
	if !a.deep {
		commands, a.count = q.fit(s, commands, a.count)
	}
	if a.count == 0 {
		return
	}
	s.compact()
	if s.arrivals == nil {
		s.arrivals = q.spares.arrivals.pop()
	}
	s.commands = append(q.spares.grow(s.commands, len(commands)), commands...)
	a.end = len(s.commands)
	s.arrivals = append(s.arrivals, a)
	q.adjust(s, a.count, len(commands)+arrivalBytes, a.deep)
	s.user.sources.join(s)
	q.users.join(s.user)
}

// Adopt takes over the commands that wait in a queue which will not be used again, and whose
// replies have been delivered. They keep their order and their times of arrival.
func (q *Queue) Adopt(now time.Duration, old *Queue) {
	for old.users.length > 0 {
		for u := old.users.leave(); u.sources.length > 0; {
			s := u.sources.leave()
			q.userOf(now, s, u.name)
			from := s.taken
			s.queued = 0
			for _, a := range s.arrivals[s.first:] {
				q.adjust(s, a.count, a.end-from+arrivalBytes, a.deep)
				from = a.end
			}
			s.user.sources.join(s)
			q.users.join(s.user)
		}
	}
	q.Hold(now)
}

// userOf changes a source's user only while it has nothing queued.
func (q *Queue) userOf(now time.Duration, s *Source, name string) *user {
	if u := s.user; u == nil || !s.inLine && (u.of != q.identity || u.name != name) {
		if s.user = q.byName[name]; s.user == nil {
			s.user = &user{name: name, of: q.identity}
			s.user.calmFor.Store(longCalm)
			q.byName[name], q.known = s.user, append(q.known, s.user)
		}
		s.calmFor.Store(&s.user.calmFor)
	}
	s.user.activeAt = now
	return s.user
}

// fit refuses the end of a pack that there is no room for, and returns the rest.
// The last quarter of the bytes is given out in small amounts: half of it to sources
// with nothing queued, and all to users with little. So the heavy cannot shut out the light.
func (q *Queue) fit(s *Source, commands submit.Pack, count int) (submit.Pack, int) {
	free, little := q.config.Bytes-q.boundedBytes, q.config.Bytes/64
	room := max(free-q.config.Bytes/4, min(free, little-s.user.bytes))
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

func (q *Queue) adjust(s *Source, commands, bytes int, deep bool) {
	u := s.user
	s.queued, u.queued, q.queued, q.bytes = s.queued+commands, u.queued+commands, q.queued+commands, q.bytes+bytes
	if !deep {
		u.bytes, q.boundedBytes = u.bytes+bytes, q.boundedBytes+bytes
	}
}

// Next returns the command whose turn it is, and leaves it in the queue. It
// refuses those before it that are late, and may Postpone loaders.
func (q *Queue) Next(now time.Duration) (c Command, ok bool) {
	for turn := q.config.Turn; q.queued > 0; {
		u := q.users.next(turn)
		if u.queued == 0 {
			q.users.endTurn(turn)
			continue
		}
		s := u.sources.next(turn)
		if q.refuseLate(now, s, Overloaded); s.empty() {
			u.sources.endTurn(turn)
			continue
		}
		tag, body, rest, _ := s.commands[s.taken:].Next()
		a := s.oldest()
		if now-a.earliest > timeouts.LateReserve && command.Command(body).MayReserve() {
			size := len(s.commands) - s.taken - len(rest)
			q.refuse(s, s.commands[s.taken:][:size], command.HeldUp)
			q.remove(s, 1, size)
			continue
		}
		cost := command.Command(body).Cost()
		if q.courtesy.holds(now, s, cost) {
			q.Postpone()
			continue
		}
		q.movedAt, q.headBytes, q.headCost = now, len(s.commands)-s.taken-len(rest), cost
		return Command{s, tag, body, q.headCost, a.at, q.deadline(s), a.earliest, a.date, s.mayPass(), a.persistent, a.sentFor, &u.holding}, true
	}
	return Command{}, false
}

// Take removes the command that Next has just returned.
func (q *Queue) Take() { q.take(1) }

func (q *Queue) take(count int) {
	u := q.users.front
	s := u.sources.front
	u.spent, s.spent = u.spent+q.headCost, s.spent+q.headCost
	if q.movedAt < s.yieldsUntil {
		s.spent += yieldCost
	}
	u.demand.sent += q.headCost
	q.courtesy.sent(q.movedAt, s, q.headCost)
	q.interval.deep = q.interval.deep || s.backlogged()
	if q.remove(s, count, q.headBytes); s.empty() {
		u.sources.endTurn(q.config.Turn)
	}
}

// remove takes commands of the oldest arrival off a source.
func (q *Queue) remove(s *Source, commands, bytes int) {
	a := s.oldest()
	s.taken += bytes
	if a.count -= commands; a.count == 0 {
		s.first++
		bytes += arrivalBytes
	}
	q.adjust(s, -commands, -bytes, a.deep)
	if s.empty() {
		q.spares.keep(s.commands, q.config.Bytes)
		q.spares.arrivals.push(s.arrivals, allShortBytes/arrivalBytes)
		s.commands, s.arrivals, s.taken, s.first = nil, nil, 0, 0
	}
}

func (q *Queue) refuseLate(now time.Duration, s *Source, refusal command.Reply) {
	for !s.empty() && q.late(now, s) {
		if s.paced && !s.deep && s.owed >= DeepPipeline && now-s.oldest().at > q.config.Deadline {
			s.user.outlast()
		}
		q.refuseOldest(s, refusal)
	}
}

// refuseOldest refuses what is left of a source's oldest arrival.
func (q *Queue) refuseOldest(s *Source, refusal command.Reply) {
	a := s.oldest()
	q.refuse(s, s.commands[s.taken:a.end], refusal)
	q.remove(s, a.count, a.end-s.taken)
}

func (q *Queue) refuse(s *Source, commands submit.Pack, refusal command.Reply) {
	for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
		q.refused++
		q.Reply(s, tag, refusal)
	}
}

// RefuseAll empties the queue.
func (q *Queue) RefuseAll(refusal command.Reply) {
	q.sweep(func(s *Source) { q.clear(s, refusal) })
}

// RefuseUnless is RefuseAll, but spares some sources.
func (q *Queue) RefuseUnless(spared func(*Source) bool, refusal command.Reply) {
	q.sweep(func(s *Source) {
		if !spared(s) {
			q.clear(s, refusal)
		}
	})
}

// RefuseHurried is RefuseAll, but spares the deep pipelines that name no deadline.
func (q *Queue) RefuseHurried(refusal command.Reply) {
	q.sweep(func(s *Source) {
		for !s.empty() && !s.mayPass() {
			q.refuseOldest(s, refusal)
		}
	})
}

func (q *Queue) clear(s *Source, refusal command.Reply) {
	for !s.empty() {
		q.refuseOldest(s, refusal)
	}
}

// Close drops a source's queued commands, and from now on its replies.
func (q *Queue) Close(s *Source) {
	if s.closed = true; s.user != nil && s.user.loneLoader == s {
		s.user.loneLoader = nil
	}
	q.clear(s, nil)
}

// sweep visits every source in line, and keeps the order of those that stay.
func (q *Queue) sweep(visit func(*Source)) {
	for range q.users.length {
		u := q.users.leave()
		for range u.sources.length {
			s := u.sources.leave()
			if visit(s); !s.empty() {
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
func (q *Queue) Tend(now time.Duration, refusal command.Reply) {
	w, idle := &q.interval, q.queued+q.credit.inFlight == 0
	w.idle, q.tendedAt = w.idle || idle, now
	if length := now - w.began; length >= intervalLength && w.answered > 0 || length >= memory && idle {
		q.endInterval(now)
	}
	if now-q.sweptAt >= SweepEvery {
		q.sweptAt = now
		q.sweep(func(s *Source) {
			q.sortIfOverdue(now, s)
			q.refuseLate(now, s, refusal)
		})
	}
	q.spares.giveBack(now)
}

func (q *Queue) endInterval(now time.Duration) {
	w, c := &q.interval, &q.credit
	w.ended = now
	c.measure(w)
	overloaded, pressed := judgeUsers(q.known, w, c)
	if overloaded {
		c.tighten()
	}
	c.grant(w)
	q.courtesy.follow(w)
	*w = interval{began: now, overloaded: overloaded, pressed: pressed}

	q.known = slices.DeleteFunc(q.known, func(u *user) bool {
		if !u.inLine && u.holding.Cost+u.holding.Bytes == 0 && now-u.activeAt > memory {
			delete(q.byName, u.name)
			u.of = nil
			u.calmFor.Store(longCalm)
		}
		return u.of == nil
	})
}

// RequestCredit returns how much more cost may be in flight, and notes if that is less than
// what waits. A command may leave if it is not zero, whatever its cost. Call it only while some wait.
func (q *Queue) RequestCredit() int {
	free := max(q.credit.limit-q.credit.inFlight, 0)
	q.interval.limited = q.interval.limited || free < q.queued
	return free
}

// Fly changes the cost in flight. The owner leaves out commands that wait for
// something other than their turn, such as an election.
func (q *Queue) Fly(cost int) { q.credit.inFlight += cost }

// Served counts the cost of commands that the cluster has answered.
func (q *Queue) Served(cost int) { q.interval.answered += cost }

// Timed takes a sample of the round trip.
func (q *Queue) Timed(trip time.Duration) {
	q.interval.trips, q.interval.timed = q.interval.trips+trip, q.interval.timed+1
	q.credit.baseline = cmp.Or(q.credit.baseline, trip)
}

// Reply gives a command its one reply.
func (q *Queue) Reply(s *Source, tag uint64, reply []byte) {
	if s.owed, s.opening = s.owed-1, false; s.closed {
		return
	}
	if len(s.replies) == 0 {
		q.replied = append(q.replied, s)
	}
	s.replies = q.spares.grow(s.replies, len(reply)+2*binary.MaxVarintLen32).Append(tag, reply)
}

// Disown is Reply for a command that somebody else will answer.
func (q *Queue) Disown(s *Source) { s.owed, s.opening = s.owed-1, false }

// Deliver hands over the replies so far. They are valid until the queue's next call.
func (q *Queue) Deliver(deliver func(*Source, submit.Pack)) {
	for _, s := range q.replied {
		if s.isTimed && !s.opening {
			s.isTimed = false
			q.courtesy.timed(q.tendedAt, s, q.credit.baseline)
		}
		if !s.closed {
			deliver(s, s.replies)
		}
		q.spares.keep(s.replies, q.config.Bytes)
		s.replies = nil
	}
	clear(q.replied)
	q.replied = q.replied[:0]
}

// Len counts the commands that wait.
func (q *Queue) Len() int { return q.queued }

// Bytes is the memory that they take.
func (q *Queue) Bytes() int { return q.bytes }

// InFlight is the sum of what Fly was told.
func (q *Queue) InFlight() int { return q.credit.inFlight }

// Limit is the most that may be in flight.
func (q *Queue) Limit() int { return q.credit.limit }

// Baseline is the round trip without a backlog.
func (q *Queue) Baseline() time.Duration { return q.credit.baseline }

// Overloaded reports whether any user is.
func (q *Queue) Overloaded() bool {
	return slices.ContainsFunc(q.known, func(u *user) bool { return u.demand.overloaded })
}

// Offered counts all the commands that were submitted, or refused by a front end.
func (q *Queue) Offered() uint64 { return q.offered }

// Refused counts the commands that were refused or dropped, here or by a front end.
func (q *Queue) Refused() uint64 { return q.refused }

// DateBy takes the least that the cluster's time can have been at Earliest. The queue's own clock
// may have stood still since, and its owner learns of that only as a leap of the cluster's time.
func (c *Command) DateBy(earliest command.Time) {
	if c.Date == 0 || earliest < c.Date {
		c.Date = max(earliest, 1)
	}
}

// ReservesLate reports that a dated command may open a hold, and is too old for that at some time of the cluster's.
func (c *Command) ReservesLate(at command.Time) bool {
	return time.Duration(at-c.Date) > timeouts.LateReserve && command.Command(c.Body).MayReserve()
}
