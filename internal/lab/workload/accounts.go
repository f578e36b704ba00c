package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A stream of accounts sends calls as calls.go describes them, with TH.BEGIN for a Hold and TH.END for a Close.
// A request's first key is its customer, and the next are its place on each lower level.

const (
	maxLevels, maxLevelBytes = 4, 64
	levelDigits              = 4
	maxFanOut                = 1 << (5 * levelDigits)
	// With the largest amount and the most raises, a call at maxPrice still costs less than the store allows.
	maxPrice       = 8000
	defaultLeaseMs = 60_000
)

func (s *Stream) isOfAccounts() bool { return s.has("account") }

func (s *Stream) validateAccounts() error {
	switch {
	case len(s.Ops) > 1 || len(s.Checks) > 0 || s.FreshEveryS > 0 || s.TTLMs != 0:
		return errors.New("account needs a stream to itself, without checks, fresh_every_s or ttl_ms")
	case s.KeyBytes > maxLevelBytes || s.RandomKeys || strings.Contains(s.Prefix, "/"):
		return fmt.Errorf("a customer has at most %d key_bytes, no random_keys, and no slash in its prefix", maxLevelBytes)
	case len(s.Levels) >= maxLevels || slices.ContainsFunc(s.Levels, func(n int) bool { return n < 1 || n > maxFanOut }):
		return fmt.Errorf("levels lists up to %d numbers, each from 1 to %d", maxLevels-1, maxFanOut)
	case len(s.Tiers) != 1+len(s.Levels):
		return fmt.Errorf("tiers needs %d entries: one for the customers, and one for each of levels", 1+len(s.Levels))
	case s.Price < 0 || s.Price > maxPrice || s.Initial < 0:
		return fmt.Errorf("price must be from 0 to %d, and initial not negative", maxPrice)
	case s.Raises < 0 || s.Raises > maxRaises:
		return fmt.Errorf("raises must be from 0 to %d", maxRaises)
	}
	return nil
}

// leaseMs is the least time for which a call stays open.
func (s *Stream) leaseMs() int64 { return cmp.Or(s.Tiers[0]["lease"], defaultLeaseMs) }

func (s *Source) chooseLevels(p *plan, r *Request) {
	for i, fanOut := range p.Levels {
		r.keys[1+i] = uint32(below(s.random.Uint64(), uint64(fanOut)))
	}
}

// allTokens stands for a customer's tokens, which the audit follows as a counter that falls.
var allTokens = &checkPlan{}

func (p *plan) encodeAccountCall(out []byte, r *Request) []byte {
	name := "*7\r\n$8\r\nTH.BEGIN\r\n"
	if r.Op == Close {
		name = "*7\r\n$6\r\nTH.END\r\n"
	}
	out = append(append(out, name...), p.wire.keyLength...)
	out = p.appendKey(out, 0, r.keys[0])
	for i := range p.Levels {
		out = appendBase32(append(out, '/'), uint64(r.keys[1+i]), levelDigits)
	}
	tokens := r.amountFor(allTokens)
	out = appendID(append(out, "\r\n"...), r.id)
	out = appendNumber(append(out, "$6\r\ntokens\r\n"...), tokens)
	return appendNumber(append(out, "$4\r\ncost\r\n"...), tokens*p.Price)
}

// The replies to TH.END.
const endRepeated, endWasOpen, endWasNotOpen = 0, 1, 2

// verifyAccountCall is verify for a stream of accounts.
func (w *worker) verifyAccountCall(p *plan, f *flight) bool {
	if f.Op == Close {
		return w.reply.kind == ':' && w.verifyEnd(p, f, w.reply.ints[0])
	}
	if w.reply.kind != '*' || w.reply.count != 4 || w.reply.ints[0]&^1 != 0 {
		return false
	}
	granted := w.reply.ints[0] == 1
	if granted && f.grants == 0 {
		w.requestBooks(f).Moved++
	}
	w.continueCall(p, f, granted, f.doubted)
	return p.verdictFits(&w.reply, f.amountFor(allTokens)*p.Price)
}

// verdictFits says whether a reply to TH.BEGIN suits the stream's tiers. A refusal must name a limit that its level has.
func (p *plan) verdictFits(reply *frame, cost int64) bool {
	granted, level, wait, available := reply.ints[0], reply.ints[1], reply.ints[2], reply.ints[3]
	switch {
	case available < 0 || available > p.mostAvailable:
		return false
	case granted == 1:
		return len(reply.text) == 0 && level == 0 && wait == 0
	case level < 1 || level > int64(len(p.Tiers)) || wait == 0 || wait < -1:
		return false
	case string(reply.text) == "money":
		return level == 1 && available < cost
	}
	_, known := p.Tiers[level-1][string(reply.text)]
	return known
}

func (w *worker) verifyEnd(p *plan, f *flight, outcome int64) bool {
	w.bookClose(p, f, &shares{f.amountFor(allTokens)})
	// If no TH.BEGIN was answered, a first TH.END tells whether one ran.
	if books := w.requestBooks(f); f.grants == 0 && !f.doubted && (outcome == endWasOpen || w.time < f.expect) {
		books.MayRise--
		books.Moved += bit(outcome == endWasOpen)
	}
	return outcome == endWasOpen || outcome == endRepeated && f.doubted || outcome == endWasNotOpen && (f.grants == 0 || w.time > f.expect)
}

// requestBooks follow the customers' totals of requests.
func (w *worker) requestBooks(f *flight) *Books {
	return &w.traffic.Streams[f.stream].Requests[f.keys[0]%auditGroups]
}
