package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

const clerkPace = 15 * time.Millisecond

var respJobs = []job{
	{"a transfer by script", (*clerk).transferByScript, clerkPace, nil},
	{"a script that fails", (*clerk).failInScript, 5 * clerkPace, nil},
	{"a transfer by MULTI", (*clerk).transferByMulti, clerkPace, nil},
	{"a transfer by WATCH", (*clerk).transferByWatch, clerkPace, nil},
	{"a read of all accounts", (*clerk).sumAccounts, clerkPace, nil},
	{"a pipeline with a deadline", (*clerk).hurry, 10 * clerkPace, nil},
	{"TH.INSPECT after a write", (*clerk).inspect, clerkPace, nil},
	{"ZINCRBY", func(c *clerk) { c.count("ZINCRBY", c.mark().key, "1", "m") }, clerkPace, func(key string) []string { return []string{"ZSCORE", key, "m"} }},
	{"INCRBYFLOAT", func(c *clerk) { c.count("INCRBYFLOAT", c.mark().key, "1") }, clerkPace, nil},
	{"RPUSH", (*clerk).push, 5 * clerkPace, func(key string) []string { return []string{"LLEN", key} }},
	{"FLUSHDB", (*clerk).flush, 50 * clerkPace, nil},
}

// clerk does one job, at a process that it changes every few commands.
type clerk struct {
	*books
	job  job
	ctx  context.Context
	dice *rand.Rand
	conn *workload.Client
	// givesUp is how long it waits at the front ends other than RESP.
	givesUp time.Duration

	// The last of the marks is in use.
	marks []*mark
	// moved is what the transfers that are known to have run did to each account.
	moved [accounts]int64
	seen  map[string]int
}

func (c *clerk) work() {
	defer c.hangUp()
	for ; c.ctx.Err() == nil && c.going(); time.Sleep(c.job.pace) {
		if c.job.do(c); c.dice.IntN(10) == 0 {
			c.hangUp()
		}
	}
}

func (c *clerk) mark() *mark { return c.marks[len(c.marks)-1] }

// newMark names the key as the edge names an Envoy budget, so that every front end can reach it.
func (c *clerk) newMark() {
	m := &mark{job: c.job.name, key: fmt.Sprintf("%smark=%x", booksPrefix, c.dice.Uint64())}
	if m.read = []string{"GET", m.key}; c.job.reading != nil {
		m.read = c.job.reading(m.key)
	}
	c.marks = append(c.marks, m)
}

// enter books writes that were sent together, with the transfer that each made.
func (c *clerk) enter(t transfer, fates ...fate) {
	m := c.mark()
	for _, f := range fates {
		c.seen[fmt.Sprint(c.job.name, " ", f)]++
		switch f {
		case ran:
			m.ran++
			t.enter(&c.moved)
		case mayHaveRun:
			m.inDoubt, m.transfer = m.inDoubt+1, t
		}
	}
	if m.inDoubt > 0 {
		c.newMark()
	}
}

// fateOf also objects to an error that a correct command does not deserve.
func (c *clerk) fateOf(reply string) fate {
	switch {
	case reply[0] != '-':
		return ran
	case strings.HasPrefix(reply, "-UNKNOWN "):
		return mayHaveRun
	case strings.HasPrefix(reply, "-OOM ") && !c.Shares: // the store may be full
	case !passingError.MatchString(reply):
		c.broken("a correct command gets no lasting error: %s got %q", c.job.name, reply)
	}
	return didNotRun
}

// anywhere draws the edge as often as all replicas together.
func (c *clerk) anywhere() *local.Process {
	return c.processes[min(c.dice.IntN(2*replicas), edge)]
}

func (c *clerk) hangUp() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// send returns a reply for each command, and makes up errors for what a connection lost.
func (c *clerk) send(commands ...[]string) []string {
	if c.conn == nil {
		var err error
		if c.conn, err = c.clerk.dial(c.ctx, c.anywhere().Addr); err != nil {
			return slices.Repeat([]string{"-TRYAGAIN no connection"}, len(commands))
		}
	}
	replies, err := exchange(c.conn, witnessTimeout, commands)
	if err != nil {
		c.hangUp()
	}
	return append(replies, slices.Repeat([]string{"-UNKNOWN the connection broke"}, len(commands)-len(replies))...)
}

func (c *clerk) deadline() time.Duration {
	return []time.Duration{1, 2, 5, 20, 250}[c.dice.IntN(5)] * time.Millisecond
}

// sendHurried names a deadline for just these commands.
func (c *clerk) sendHurried(commands ...[]string) []string {
	ms := strconv.FormatInt(c.deadline().Milliseconds(), 10)
	return c.send(slices.Concat([][]string{{"TH.DEADLINE", ms}}, commands, [][]string{{"TH.DEADLINE", "0"}})...)[1 : 1+len(commands)]
}

// lastReply names a deadline now and then.
func (c *clerk) lastReply(commands ...[]string) string {
	if c.dice.IntN(4) == 0 {
		return c.sendHurried(commands...)[len(commands)-1]
	}
	return c.send(commands...)[len(commands)-1]
}

func (c *clerk) drawTransfer() transfer {
	pair := c.dice.Perm(accounts)
	return transfer{pair[0], pair[1], 1 + c.dice.Int64N(99)}
}

const transferScript = `redis.call('SET', KEYS[1], redis.call('GET', KEYS[1]) - ARGV[1])
redis.call('SET', KEYS[2], redis.call('GET', KEYS[2]) + ARGV[1]) redis.call('INCR', KEYS[3]) `

func (c *clerk) script(t transfer, ending string) []string {
	return []string{"EVAL", transferScript + ending, "3", accountKey(t.from), accountKey(t.to), c.mark().key, fmt.Sprint(t.amount)}
}

func (c *clerk) transferByScript() {
	t := c.drawTransfer()
	c.enter(t, c.fateOf(c.lastReply(c.script(t, "return 1"))))
}

// failInScript ends a transfer badly. A script that passes a limit writes nothing, but
// after an ordinary error its writes stay.
func (c *clerk) failInScript() {
	t := c.drawTransfer()
	if c.dice.IntN(2) == 0 {
		c.send(c.script(t, []string{"for i = 1, 300 do redis.call('GET', KEYS[1] .. 'undeclared' .. i) end", "while true do end"}[c.dice.IntN(2)]))
		c.enter(t, didNotRun)
	} else if reply := c.send(c.script(t, "error('x')"))[0]; strings.HasPrefix(reply, "-ERR ") {
		c.enter(t, ran)
	} else {
		c.enter(t, c.fateOf(reply))
	}
}

func (c *clerk) transferByMulti() {
	t := c.drawTransfer()
	c.enter(t, c.fateOf(c.lastReply(transaction(
		[]string{"DECRBY", accountKey(t.from), fmt.Sprint(t.amount)},
		[]string{"INCRBY", accountKey(t.to), fmt.Sprint(t.amount)},
		[]string{"INCR", c.mark().key},
	)...)))
}

// transferByWatch overwrites both balances, so a change that WATCH missed is lost.
func (c *clerk) transferByWatch() {
	t := c.drawTransfer()
	from, to := accountKey(t.from), accountKey(t.to)
	seen := c.send([]string{"WATCH", from, to}, []string{"GET", from}, []string{"GET", to})
	if slices.ContainsFunc(seen, func(reply string) bool { return c.fateOf(reply) != ran }) {
		c.hangUp()
		return
	}
	replies := c.send(transaction(
		[]string{"SET", from, fmt.Sprint(number(values(seen[1])[0]) - t.amount)},
		[]string{"SET", to, fmt.Sprint(number(values(seen[2])[0]) + t.amount)},
		[]string{"INCR", c.mark().key},
	)...)
	if reply := replies[len(replies)-1]; reply == "*-1\r\n" {
		c.seen["WATCH saw a change"]++
	} else {
		c.enter(t, c.fateOf(reply))
	}
}

// watchAnUndoneChange has another connection write a watched key, and leave it as it was.
func (c *clerk) watchAnUndoneChange() {
	counter, lock := booksPrefix+"watched:counter", booksPrefix+"watched:lock"
	writes := [][][]string{
		{{"TH.ADD", counter, "1"}, {"TH.ADD", counter, "-1"}},
		{{"DECR", counter}, {"INCR", counter}},
		{{"SET", lock, "1"}, {"DEL", lock}},
		{{"SET", lock, "taken"}, {"DEL", lock}},
	}[c.dice.IntN(4)]
	other := clerk{books: c.books, job: c.job, ctx: c.ctx, dice: c.dice}
	defer other.hangUp()
	if c.fateOf(c.send([]string{"WATCH", counter, lock})[0]) != ran || c.fateOf(other.send(writes...)[0]) != ran {
		c.hangUp()
		return
	}
	if reply := c.send(transaction([]string{"GET", counter})...)[2]; reply == "*-1\r\n" {
		c.seen["WATCH saw a change that was undone"]++
	} else if c.hangUp(); c.fateOf(reply) == ran {
		c.broken("WATCH misses no write: EXEC ran after %q", writes)
	}
}

func (c *clerk) sumAccounts() {
	reads := [][]string{{"MGET"}, {"EVAL_RO", "return redis.call('MGET', unpack(KEYS))", strconv.Itoa(accounts)}}
	reply := c.lastReply(append(reads[c.dice.IntN(2)], accountKeys()...))
	if c.fateOf(reply) != ran {
		return
	}
	var sum int64
	for _, balance := range values(reply) {
		sum += number(balance)
	}
	if c.seen[c.job.name+" ran"]++; sum != accounts*openingBalance {
		c.broken("scripts and transactions are atomic: a read saw part of a transfer, in %v", values(reply))
	}
}

// hurry sends more at once than can be answered by the shorter deadlines.
func (c *clerk) hurry() {
	var fates []fate
	adds := slices.Repeat([][]string{{"TH.ADD", c.mark().key, "1"}}, []int{10, 300, 1500}[c.dice.IntN(3)])
	for _, reply := range c.sendHurried(adds...) {
		fates = append(fates, c.fateOf(reply))
	}
	c.enter(transfer{}, fates...)
}

// count sends a write whose reply is the mark's new value.
func (c *clerk) count(command ...string) {
	m, reply := c.mark(), c.lastReply(command)
	f := c.fateOf(reply)
	if c.enter(transfer{}, f); f == ran && number(values(reply)[0]) != m.ran {
		c.broken("keys are linearizable: write number %d of %q got %q", m.ran, command, reply)
	}
}

func (c *clerk) push() {
	const longestList = 100
	if c.count("RPUSH", c.mark().key, "x"); c.mark().ran == longestList {
		c.newMark()
	}
}

// inspect asks on a new connection, and so mostly at another process.
func (c *clerk) inspect() {
	c.enter(transfer{}, c.fateOf(c.send([]string{"TH.ADD", c.mark().key, "1"})[0]))
	c.hangUp()
	m := c.mark()
	if reply := c.send([]string{"TH.INSPECT", m.key})[0]; c.fateOf(reply) == ran && m.ran > 0 {
		if fields := values(reply); number(fields[slices.Index(fields, "balance")+1]) != m.ran {
			c.broken("keys are linearizable: after %d adds, TH.INSPECT got %v", m.ran, fields)
		}
	}
}

// flush empties a database of its own. The marks show that it takes nothing from another.
func (c *clerk) flush() {
	conn, err := c.admin.dial(c.ctx, c.anywhere().Addr)
	if err != nil {
		return
	}
	defer conn.Close()
	key := fmt.Sprint(booksPrefix, "doomed:", c.dice.Uint64())
	var replies []string
	for _, command := range [][]string{{"SELECT", "5"}, {"SET", key, "text"}, {"FLUSHDB"}, {"GET", key}} {
		if replies, err = exchange(conn, witnessTimeout, [][]string{command}); err != nil || c.fateOf(replies[0]) != ran {
			return
		}
	}
	if c.seen["FLUSHDB ran"]++; replies[0] != "$-1\r\n" {
		c.broken("FLUSHDB misses no key: %s is still %q", key, replies[0])
	}
}
