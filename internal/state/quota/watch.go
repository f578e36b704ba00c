package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A key's time cannot tell a watcher that nothing has changed: blind adds record none,
// writes may share one, and old ones are forgotten. So WATCH gives the key a time that
// it has never had, and marks it. While it is marked its time stands still and is not
// forgotten, and that is its version. Every change removes the mark, which blind adds
// can do in any order. Whatever changes nothing leaves it, and later watchers share it.
//
// A bucket's time must move whenever somebody asks what is left in it. So a marked bucket keeps
// its version in place of its rounding. To lose that delays the refill by less than a nanosecond.
//
// An opaque value needs no mark. Only commits write one, each at a later time than
// the last, so it is enough never to forget that time.
//
// A missing key is marked in a record of its own, for markLife. Where that would take room
// that the watcher cannot have, its version is the agreed clock, or the time of its removal
// if that is later. A key that is made and removed again leaves a later time behind, until
// the clock passes that. So no change is missed, but any barrier looks like one.

// markLife is how long a missing key stays marked after the last WATCH of it.
const markLife = 60 * command.Second

// unwatched is the time in the version of a key that has no mark. No WATCH answers it.
const unwatched command.Time = -1

// watch runs KindWatch.
func (e *evaluator) watch(op *command.Op, key *table.Key) {
	var c cell
	steady := e.look(&c, key) && e.lookAtHolds(&c)
	if !steady || c.exists() && !c.remembersTime() || !c.exists() && op.N > 0 {
		switch e.openForWrite(&c, key); {
		case c.exists():
			c.mark()
		case op.N > 0:
			c.markMissing()
		}
		e.store(&c)
	}
	e.out = e.version(key).Append(e.out)
}

func (c *cell) mark() {
	if c.kind == EntryBucket && !c.marked {
		c.amount = int64(c.last)
	}
	c.marked = true
}

func (v *value) isMarkedBucket() bool { return v.marked && v.kind == EntryBucket }

func (c *cell) markMissing() {
	if !c.marked {
		c.marked, c.last = true, c.now
	}
	c.markEnds = max(c.markEnds, c.now+markLife)
}

// version is that of a key at the command's time. It changes nothing.
func (e *txn) version(key *table.Key) command.Version {
	var c cell
	e.fetch(&c, key)
	version := e.versionOfValue(&c)
	// A lapse changes what the key can give, with no command.
	left := Int128{lo: uint64(version.Balance[0]), hi: version.Balance[1]}.minus(e.deadlines.sumAfter(e.advancesOn(key.Name), c.now))
	version.Balance = [2]int64{int64(left.lo), left.hi}
	return version
}

func (e *txn) versionOfValue(c *cell) command.Version {
	switch deadline := c.deadline(); {
	case deadline <= e.clock:
		return command.Version{Time: e.clock}
	case c.exists() && deadline <= c.now:
		return command.Version{Time: c.now}
	case c.exists() && !c.remembersTime():
		return command.Version{Time: unwatched}
	case c.isMarkedBucket():
		return command.Version{Time: command.Time(c.amount)}
	}
	balance := c.balance.plus(e.deadlines.sumUpTo(c.holds.root, c.now))
	return command.Version{Time: c.last, Balance: [2]int64{int64(balance.lo), balance.hi}}
}

// keepsMark reports whether a write can leave a marked key's version alone, unless it changes the value. It cannot if
// what it sees moves with time, and that time has no other place: a later command could contradict it.
func (ks *keyspace) keepsMark(c *cell) bool {
	if ks.meetsEndOfCount(c) {
		return false
	}
	return !c.exists() || c.kind != EntryWindow && c.deadline() > c.now && !ks.meetsEndOfHold(c)
}
