package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The checker has no model of most scripts, of WATCH or of lists, and reads only RESP.
// Clerks send those, and keep books by which their replies can be judged. Each write
// of a clerk also adds 1 to a mark, which is a key that nobody else writes. So the mark
// tells how many of them ran, whatever the replies said.

const (
	booksPrefix    = "books:"
	accounts       = 6
	openingBalance = 1_000_000
)

// fate is what a reply says of its command.
type fate int

const (
	ran fate = iota
	didNotRun
	mayHaveRun
)

func (f fate) String() string { return [...]string{"ran", "did not run", "may have run"}[f] }

// A mark is given up after a write that may have run, since that can still run at any
// time. So only the last writes on each mark are ever in doubt.
type mark struct {
	job, key string
	// read is the command that gives its value, with a minus sign if writes lower it.
	read         []string
	ran, inDoubt int64
	// transfer is what moved if the write that is in doubt ran.
	transfer transfer
}

type transfer struct {
	from, to int
	amount   int64
}

func accountKey(i int) string { return fmt.Sprint(booksPrefix, "account:", i) }

func accountKeys() (keys []string) {
	for i := range accounts {
		keys = append(keys, accountKey(i))
	}
	return keys
}

// books are the clerks of a round.
type books struct {
	*round
	clerk  user
	clerks []*clerk
	fronts *fronts
	// close ends the clerks' work. Only then may their books be read.
	close func()
}

func (r *round) openBooks() *books {
	b := &books{round: r, clerk: user{tls: r.tls}}
	if r.Hostile {
		b.clerk.name, b.clerk.secret = clerkUser.name, clerkUser.secret
	}
	opening := []string{"MSET"}
	for _, key := range accountKeys() {
		opening = append(opening, key, strconv.Itoa(openingBalance))
	}
	r.insist(r.processes[0], [][]string{opening})

	ctx, cancel := context.WithCancel(r.ctx)
	var working sync.WaitGroup
	b.close = func() { cancel(); working.Wait() }
	var err error
	if b.fronts, err = b.openFronts(); err != nil {
		r.must(err)
		return b
	}
	b.close = func() { cancel(); working.Wait(); b.fronts.close() }
	jobs := slices.Concat(respJobs, frontJobs)
	if r.Backups {
		jobs = append(jobs, job{"a write before a backup", (*clerk).backUp, r.Hold, nil})
	}
	jobs = append(jobs, job{"a change that WATCH must see", (*clerk).watchAnUndoneChange, 5 * clerkPace, nil})
	for _, j := range jobs {
		working.Go(b.hire(ctx, j, witnessTimeout).work)
	}
	return b
}

// hire makes a clerk, who works until the context ends.
func (b *books) hire(ctx context.Context, j job, givesUp time.Duration) *clerk {
	dice := rand.New(rand.NewPCG(b.Seed, uint64(100+len(b.clerks))))
	c := &clerk{books: b, job: j, ctx: ctx, dice: dice, givesUp: givesUp, seen: map[string]int{}}
	c.newMark()
	b.clerks = append(b.clerks, c)
	return c
}

// audit reads every mark and account. It comes after the round's last crash.
func (b *books) audit() {
	var moved [accounts]int64
	for _, c := range b.clerks {
		for _, m := range c.marks {
			count := abs(number(b.read(m.read...)[0]))
			if !b.going() {
				return
			}
			if count < m.ran || count > m.ran+m.inDoubt {
				b.broken("a reply says whether its command ran: of %s, %d ran and %d may have, but %s counts %d", m.job, m.ran, m.inDoubt, m.key, count)
			} else if count > m.ran {
				m.transfer.enter(&c.moved)
			}
		}
		for i, amount := range c.moved {
			moved[i] += amount
		}
		for state, n := range c.seen {
			b.tally.Reached[state] += n
		}
	}
	for i, balance := range b.read(append([]string{"MGET"}, accountKeys()...)...) {
		if want := openingBalance + moved[i]; b.going() && number(balance) != want {
			b.broken("scripts and transactions are atomic: account %d holds %s, and the transfers that ran leave %d", i, balance, want)
		}
	}
}

func (t transfer) enter(moved *[accounts]int64) {
	moved[t.from] -= t.amount
	moved[t.to] += t.amount
}

// read sends a command to the edge until it succeeds, and returns the values in its reply.
func (r *round) read(command ...string) []string {
	var reply string
	if !r.await(func() bool { reply = r.ask(r.processes[edge], [][]string{command})[0]; return reply[0] != '-' }) {
		r.broken("a connected majority keeps answering: for %v, %.60q got %q", timeout, command, reply)
	}
	if reply == "" || reply[0] == '-' { // the round is over
		return []string{""}
	}
	return values(reply)
}

// values flattens a reply whose strings are numbers or words. A null is empty.
func values(reply string) (list []string) {
	for line := range strings.FieldsSeq(reply) {
		switch {
		case line == "$-1" || line == "*-1":
			list = append(list, "")
		case line[0] != '$' && line[0] != '*':
			list = append(list, strings.TrimLeft(line, ":+"))
		}
	}
	return list
}

// number takes a null for zero.
func number(value string) int64 {
	n, _ := strconv.ParseInt(value, 10, 64)
	return n
}

func abs(n int64) int64 { return max(n, -n) }

// A job is what one clerk does again and again.
type job struct {
	name string
	do   func(*clerk)
	pace time.Duration
	// reading gives the command that reads a mark. Nil means GET.
	reading func(key string) []string
}
