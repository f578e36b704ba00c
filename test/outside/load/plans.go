package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// Each attempt here has a plan of its own, which is named after its key.

// row is one of TH.BOOKS.
type row struct{ start, end, closed, used, allowance, balance, others int }

// books reads those of the attempt's key.
func (at attempt) books(conn *talk.Conn) (rows []row, whole bool) {
	for cursor := "0"; ; {
		reply := conn.Do("TH.BOOKS", at.key, cursor, "COUNT", "1000")
		words := strings.Fields(reply)
		if !talk.Answered(reply) || len(words) < 2 {
			return nil, false
		}
		for i, word := range words {
			if n := func(field int) int { return history.Int(words[i+field]) }; word == at.key {
				rows = append(rows, row{n(1), n(2), n(3), n(4), n(5), n(6), n(7)})
			}
		}
		if cursor = words[1]; cursor == "0" {
			return rows, true
		}
	}
}

// withPlan gives the key an end, since to purge its books must spare those of later attempts.
func (at attempt) withPlan(options string, trial func(attempt)) {
	at.key += "."
	defer at.on(at.a, "TH.PLAN DEL $|TH.PURGE BOOKS $ 0|TH.FORGET $|DEL $ $x $y")
	if replies, _ := at.on(at.a, "TH.PLAN SET $ "+options); replies[0] == "OK" {
		trial(at)
	}
}

// creditsInOrder holds a call on a promotion of 20, an allowance of 50 and prepaid credit of 30, raises it to all there
// is, and closes it. Each command races a copy. Then the plan is raised.
func creditsInOrder(at attempt) {
	const century = " EVERY 3150000000000"
	at.withPlan("ALLOWANCE 50 OVERDRAFT 10"+century, func(at attempt) {
		spend := func(promise int, head string, n int, option string, available int, shares ...int) bool {
			command := talk.Commands(fmt.Sprint(head, " SPEND $x ", n, " THEN $ PLAN $ THEN $y ", option), at.key)[0]
			reply := call{attempt: at}.race(command)
			want := fmt.Sprint(1, 1, available, shares[0]+shares[1]+shares[2], shares)
			var got [8]int
			_, err := fmt.Sscanf(reply, "[ %d [ %d %d %d %d %d %d %d ] ]", &got[0], &got[1], &got[2], &got[3], &got[4], &got[5], &got[6], &got[7])
			return talk.Answered(reply) && at.ledger.Of(promise).Expect(err == nil && fmt.Sprint(got[0], got[1], got[2], got[3], got[5:]) == want,
				"%v got %s, and not %s", command, reply, want)
		}
		if _, clean := at.on(at.b, "TH.ADD $x 20|TH.ADD $y 30"); !clean ||
			!spend(152, "TH.HOLD $ 86400000", 60, "", 50, 20, 40, 0) || !spend(152, "TH.HOLD $ 86400000", 999, "UPTO", 0, 20, 50, 40) {
			return
		}
		cost := 1 + rand.N(110)
		promotion, allowance, prepaid := min(cost, 20), min(max(cost-20, 0), 50), max(cost-70, 0)
		if !spend(153, "TH.CLOSE $ KEEP 86400000", cost, "", 110-cost, promotion, allowance, prepaid) {
			return
		}
		if rows, whole := at.books(at.b); whole {
			want := []row{{0, 3150000000000, 0, cost, allowance, 0, promotion + prepaid}}
			at.ledger.Of(154).Expect(slices.Equal(rows, want), "the books of %s are %v, and not %v", at.key, rows, want)
		}
		if replies, clean := at.on(at.b, "TH.BOOKS $ 0 EXACT"); clean {
			want := fmt.Sprint("[ 0 [ [ ", at.key, " 0 3150000000000 0 ", cost, allowance, 0, promotion+prepaid, " ] ] ]")
			at.ledger.Of(154).Expect(replies[0] == want, "the books of %s alone are %s, and not %s", at.key, replies[0], want)
		}
		if replies, _ := at.on(at.a, "TH.PLAN SET $ ALLOWANCE 70"+century); replies[0] != "OK" {
			return
		}
		if replies, clean := at.on(at.b, "TH.SPEND $ 0 PLAN $"); clean {
			at.ledger.Of(151).Expect(strings.HasPrefix(replies[0], fmt.Sprint("[ 1 ", 70-allowance, " ")), "with %d used of a new allowance of 70, %s has %s", allowance, at.key, replies[0])
		}
	})
}

// booksThatClose spends through two processes over the ends of some periods, while it reads the books again and again.
func booksThatClose(at attempt) {
	const periodMs, allowance = 400, 12
	at.withPlan(fmt.Sprint("ALLOWANCE ", allowance, " EVERY ", periodMs), func(at attempt) {
		var granted, doubtful atomic.Int64
		var seen [2][]row
		began := at.a.Do("TIME")
		InParallel(2, 2, func(i int) {
			conn := []*talk.Conn{at.a, at.b}[i]
			for n := range 20 {
				if reply := conn.Do("TH.SPEND", at.key, "1", "PLAN", at.key); strings.HasPrefix(reply, "[ 1 ") {
					granted.Add(1)
				} else if !talk.Answered(reply) {
					doubtful.Add(1)
					return
				}
				if time.Sleep(25 * time.Millisecond); n == 10+5*i {
					seen[i], _ = at.books(conn)
				}
			}
		})
		last, whole := at.books(at.b)
		ended := at.a.Do("TIME")
		used := 0
		for _, r := range last {
			used += r.used
			at.ledger.Of(150).Expect(r.used <= allowance && r.start%periodMs == 0 && r.end == r.start+periodMs, "under an allowance of %d, %s has the period %v", allowance, at.key, r)
			changed := slices.ContainsFunc(slices.Concat(seen[:]...), func(old row) bool { return old.start == r.start && old.closed == 1 && old != r })
			at.ledger.Of(154).Expect(!changed, "%s has the period %v, which was closed already in %v", at.key, r, seen)
		}
		if whole && talk.Answered(began) && talk.Answered(ended) && millisecondsOf(ended)-millisecondsOf(began) < 2*periodMs {
			sure := int(granted.Load())
			at.ledger.Of(154).Expect(sure <= used && used <= sure+int(doubtful.Load()), "%s was granted %d and perhaps %d more, and has the books %v", at.key, sure, doubtful.Load(), last)
		}
	})
}

// millisecondsOf reads a reply of TIME.
func millisecondsOf(reply string) int {
	words := strings.Fields(reply)
	return history.Int(words[1])*1000 + history.Int(words[2])/1000
}
