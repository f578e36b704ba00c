package growth

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// counter is the only writer of its key.
type counter struct {
	*round
	key           string
	last, inDoubt int
}

func (c *counter) step() {
	switch reply := c.ask("INCR " + c.key); history.OutcomeOf(reply) {
	case history.Answered:
		c.judge(reply, 1)
	case history.Unknown:
		c.inDoubt++
	}
}

func (c *counter) audit() { c.judge(c.insist("INCRBY "+c.key+" 0"), 0) }

func (c *counter) judge(reply string, added int) {
	unseen := history.Int(reply) - c.last - added
	c.ledger.Of(125, 140).Expect(history.IsInt(reply) && 0 <= unseen && unseen <= c.inDoubt, "%s was %d with %d writes in doubt, and %d more gives %s", c.key, c.last, c.inDoubt, added, reply)
	c.last, c.inDoubt = history.Int(reply), c.inDoubt-unseen
}

// plan is changed by several admins at once. Each change has its own index as the allowance.
type plan struct {
	*round
	mu      sync.Mutex
	changes []change
}

type change struct{ sentAt, acknowledgedAt time.Duration }

func (p *plan) step() {
	p.mu.Lock()
	index := len(p.changes)
	p.changes = append(p.changes, change{ledger.Now(), math.MaxInt64})
	p.mu.Unlock()
	if p.ask(fmt.Sprint("TH.PLAN SET pro ALLOWANCE ", index)) != "OK" {
		return
	}
	p.mu.Lock()
	p.changes[index].acknowledgedAt = ledger.Now()
	p.mu.Unlock()
	p.look(p.ask)
}

func (p *plan) audit() {
	reply := p.insist("TH.PLAN GET pro")
	p.ledger.Of(151).Expect(!talk.IsError(reply), "the groups keep different plans: %s", reply)
	p.look(p.insist)
}

func (p *plan) look(ask func(string) string) {
	for _, tag := range tags {
		askedAt := ledger.Now()
		if reply := ask("TH.SPEND " + tag + " 0 PLAN pro"); talk.Answered(reply) {
			p.ledger.Of(151).Expect(p.wasInForce(wordsOf(reply), askedAt), "the group of %s answers %s, by a plan that had been replaced", tag, reply)
		}
	}
}

func (p *plan) wasInForce(spend []string, at time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(spend) < 2 || history.Int(spend[1]) >= len(p.changes) {
		return false
	}
	used := p.changes[history.Int(spend[1])]
	return !slices.ContainsFunc(p.changes, func(later change) bool { return used.acknowledgedAt < later.sentAt && later.acknowledgedAt < at })
}

func wordsOf(reply string) []string {
	return strings.FieldsFunc(reply, func(r rune) bool { return strings.ContainsRune("[ ]", r) })
}

// forgetter uses an id, has it forgotten, and then uses it for another command.
type forgetter struct {
	*round
	ids int
}

func (f *forgetter) step() {
	f.ids++
	once := fmt.Sprint("TH.ONCE id", f.ids, " 600000 TH.DEBIT ", pick(tags))
	if !talk.IsError(f.ask(once+" 1")) && !talk.IsError(f.ask(fmt.Sprint("TH.FORGET id", f.ids))) {
		f.ledger.Of(140).Expect(f.ask(once+" 2") != "-ERR", "%s: the id has not been forgotten", once)
	}
}

func (*forgetter) audit() {}

// lister has database 1 to itself.
type lister struct {
	*round
	// keys is true for those that are there, and false for those that may be.
	keys    map[string]bool
	written int
}

func (l *lister) send(command ...string) string {
	c := l.dial()
	defer c.Close()
	if c.Do("SELECT", "1") != "OK" {
		return history.Unsent
	}
	return c.Do(command...)
}

func (l *lister) step() {
	for _, tag := range tags {
		l.written++
		key := fmt.Sprint(tag, l.written)
		l.keys[key] = l.send("SET", key, "1") == "OK"
	}
	pick([]func(){l.scan, l.scan, l.scan, l.count, l.count, l.flush})()
}

func (l *lister) audit() { l.scan() }

// scan turns each page through either edge.
func (l *lister) scan() {
	var shown []string
	for cursor, more := "0", true; more; more = cursor != "0" {
		reply := l.send("SCAN", cursor)
		if talk.IsError(reply) {
			return
		}
		cursor, shown = wordsOf(reply)[0], append(shown, wordsOf(reply)[1:]...)
	}
	for key, isThere := range l.keys {
		l.ledger.Of(7).Expect(!isThere || slices.Contains(shown, history.Word(key)), "a scan lacks %s", key)
		shown = slices.DeleteFunc(shown, func(name string) bool { return name == history.Word(key) })
	}
	l.ledger.Of(25).Expect(len(shown) == 0, "a scan has %s, which were flushed", shown)
}

// count allows for the counters, which are in another database.
func (l *lister) count() {
	least := 0
	for _, isThere := range l.keys {
		if isThere {
			least++
		}
	}
	if reply := l.ask("DBSIZE"); !talk.IsError(reply) {
		count, most := history.Int(reply), len(l.keys)+len(tags)
		l.ledger.Of(7).Expect(least <= count && count <= most, "DBSIZE is %d, and must be from %d to %d", count, least, most)
	}
}

// flush keeps the keys whose writes are in doubt, since those may yet arrive.
func (l *lister) flush() {
	flushed := l.send("FLUSHDB") == "OK"
	for key, isThere := range l.keys {
		if l.keys[key] = false; flushed && isThere {
			delete(l.keys, key)
		}
	}
}
