package quota

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// plainPool is a counter with holds, done the obvious way.
type plainPool struct {
	balance int64
	holds   map[int]record.Hold
	// settled has the time at which each name can be used again, by the agreed clock.
	settled map[int]command.Time
}

func (p *plainPool) lapse(now command.Time) {
	for name, h := range p.holds {
		if h.Deadline <= now {
			p.balance += h.Amount
			delete(p.holds, name)
		}
	}
}

func (p *plainPool) reserve(name int, h record.Hold) (granted bool) {
	if first, open := p.holds[name]; open || p.balance < h.Amount {
		return open && h.Amount <= first.Amount
	}
	p.balance, p.holds[name] = p.balance-h.Amount, h
	return true
}

func (p *plainPool) settle(name int, actual int64, now, clock command.Time) (found bool) {
	h, found := p.holds[name]
	if delete(p.holds, name); found {
		p.balance, p.settled[name] = p.balance+h.Amount-actual, now+30*command.Second
	} else if p.settled[name] <= clock {
		p.settled[name] = now + 30*command.Second
	}
	return found
}

func TestHoldsAgainstAPlainMap(t *testing.T) {
	t.Parallel()
	random, m := rand.New(rand.NewPCG(1, 2)), NewMachine(worldConfig)
	pool, now, most := plainPool{balance: 20_000, holds: map[int]record.Hold{}, settled: map[int]command.Time{}}, epoch, 0
	apply(m, parse("set k 20000"), now)
	for i := range 60_000 { // about 50 seconds, so that tombstones end too
		now += command.Time(random.IntN(2)) * command.Millisecond
		if random.IntN(2000) == 0 {
			now += 700 * command.Millisecond // hundreds lapse together
		}
		pool.lapse(now)
		name, n, ttlMs := random.IntN(1000), random.Int64N(100), 1+random.Int64N(2000)
		var line string
		var yes, closed bool
		if random.IntN(4) > 0 {
			line, closed = fmt.Sprint("reserve k ", name, n, ttlMs), pool.settled[name] > m.store.Clock
			yes = !closed && pool.reserve(name, record.Hold{Deadline: now.PlusMs(ttlMs), Amount: n})
		} else {
			line, yes = fmt.Sprint("settle k ", name, n%3), pool.settle(name, n%3, now, m.store.Clock)
		}
		want := fmt.Sprint([]int64{record.OneIf(yes), pool.balance})
		if closed {
			want = txn.AppendClosedHold(nil).String()
		}
		if got := apply(m, parse(line), now).String(); got != want {
			t.Fatalf("step %d: %s gave %s, want %s", i, line, got, want)
		}
		if int(openHoldsOf(m, "k")) != len(pool.holds) {
			t.Fatalf("step %d: %d holds are counted, and %d open", i, openHoldsOf(m, "k"), len(pool.holds))
		}
		if most = max(most, len(pool.holds)); i%100 == 0 {
			m.Barrier(now)
			m.Sweep()
		}
		if i%3000 == 0 {
			m = restore(t, worldConfig, snapshot(m))
		}
	}
	if most < 200 {
		t.Errorf("at most %d holds were open", most)
	}
}

// plainBucket counts tokens in exact fractions.
type plainBucket struct {
	tokens, burst, perNs *big.Rat
}

func (b *plainBucket) take(n int64, elapsed command.Time) []int64 {
	if b.tokens.Add(b.tokens, new(big.Rat).Mul(b.perNs, big.NewRat(int64(elapsed), 1))).Cmp(b.burst) > 0 {
		b.tokens.Set(b.burst)
	}
	cost, granted, retryAfterMs := big.NewRat(n, 1), false, int64(-1)
	if granted = b.tokens.Cmp(cost) >= 0; granted {
		b.tokens.Sub(b.tokens, cost)
		retryAfterMs = 0
	} else if cost.Cmp(b.burst) <= 0 {
		retryAfterMs = b.msUntil(cost)
	}
	return []int64{record.OneIf(granted), floor(b.tokens), retryAfterMs, b.msUntil(b.burst)}
}

func (b *plainBucket) msUntil(tokens *big.Rat) int64 {
	lack := new(big.Rat).Sub(b.tokens, tokens)
	return -floor(lack.Quo(lack, b.perNs).Quo(lack, big.NewRat(1e6, 1)))
}

func floor(x *big.Rat) int64 { return new(big.Int).Div(x.Num(), x.Denom()).Int64() }

func TestBucketsAgainstExactFractions(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	upTo := func(most int64) int64 { return 1 + random.Int64N(most>>random.IntN(62)+1) }
	for range 300 {
		op := command.Op{Kind: command.KindTake, Key: []byte("k"), Limit: upTo(1 << 61), PeriodMs: upTo(1 << 38)}
		op.Burst = op.Limit/2 + upTo(op.Limit)
		b := plainBucket{big.NewRat(op.Burst, 1), big.NewRat(op.Burst, 1), big.NewRat(op.Limit, op.PeriodMs*1e6)}
		m, now := NewMachine(worldConfig), epoch
		for range 50 {
			elapsed := command.Time(upTo(op.PeriodMs*1e6/8) - 1)
			now, op.N = now+elapsed, random.Int64N(op.Burst+2)>>random.IntN(4)
			if got, want := apply(m, op.Append(nil), now).String(), fmt.Sprint(b.take(op.N, elapsed)); got != want {
				t.Fatalf("%v gave %s, want %s", op.Append(nil), got, want)
			}
		}
	}
}
