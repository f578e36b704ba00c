package accountcheck

import (
	"maps"
	"math/big"
	"strings"
)

// usage is what the levels of one customer have been charged.
type usage struct {
	today, period map[key]int64    // by meter
	lacks         map[key]*big.Rat // by bucket; a number is never changed once it is made
	refilled      map[string]int64 // when, by path
	kept          map[string]int64 // until when an unset level has a record, by path
}

func newUsage() usage {
	return usage{map[key]int64{}, map[key]int64{}, map[key]*big.Rat{}, map[string]int64{}, map[string]int64{}}
}

func (u usage) clone() usage {
	return usage{maps.Clone(u.today), maps.Clone(u.period), maps.Clone(u.lacks), maps.Clone(u.refilled), maps.Clone(u.kept)}
}

func (u usage) forget(path string) {
	maps.DeleteFunc(u.today, func(k key, _ int64) bool { return k.path == path })
	maps.DeleteFunc(u.period, func(k key, _ int64) bool { return k.path == path })
	maps.DeleteFunc(u.lacks, func(k key, _ *big.Rat) bool { return k.path == path })
	delete(u.kept, path)
}

// A limit is one that is in force at a level, as it stands now.
type limit struct {
	name, meter string
	level       int64
	size        int64
	used        *big.Rat // or what the bucket lacks
	held        int64
	span        int64 // in which the bucket refills, or 0 if it is none
	endsIn      int64 // for a day or a period
}

// limits returns those of one level, in alphabetical order.
func (c *customer) limits(path string) (all []limit) {
	terms, held := c.terms(path), c.held(path)
	for _, name := range limitNames {
		if terms[name] == "" {
			continue
		}
		meter, per, _ := strings.Cut(name, "/")
		l := limit{name, meter, int64(len(levels(path))), terms.number(name, 0), whole(0), held[meter], bucketSpans[per], 0}
		switch lack := c.usage.lacks[key{path, name}]; {
		case per == "day":
			l.used, l.endsIn = whole(c.usage.today[key{path, meter}]), day-c.now%day
		case per == "period":
			l.used, l.endsIn = whole(c.usage.period[key{path, meter}]), c.wallet.end-c.now
		case lack != nil:
			refill := times(big.NewRat(l.size, l.span), c.now-c.usage.refilled[path])
			l.used = minus(smaller(lack, whole(2*l.size)), refill)
			l.used = minus(l.used, smaller(l.used, whole(0)))
		}
		all = append(all, l)
	}
	return all
}

// refill brings a level's buckets up to now at their present rates, and drops those that have no limit.
func (c *customer) refill(path string) {
	all := c.limits(path)
	maps.DeleteFunc(c.usage.lacks, func(k key, _ *big.Rat) bool { return k.path == path })
	for _, l := range all {
		if l.span != 0 {
			c.usage.lacks[key{path, l.name}] = l.used
		}
	}
	c.usage.refilled[path] = c.now
}

// count adds what is charged to every level of a path.
func (c *customer) count(path string, charged amounts) {
	for _, level := range levels(path) {
		c.refill(level)
		c.usage.kept[level] = max(c.usage.kept[level], c.wallet.end, (c.now/day+1)*day, c.now+2*hour, c.lastLapse(level))
		for meter, n := range charged {
			k := key{level, meter}
			c.usage.today[k] = min(c.usage.today[k]+n, maxSum)
			c.usage.period[k] = min(c.usage.period[k]+n, maxSum)
		}
		for _, l := range c.limits(level) {
			if l.span != 0 {
				c.usage.lacks[key{level, l.name}] = smaller(minus(l.used, whole(-charged[l.meter])), whole(2*l.size))
			}
		}
	}
}

func (l limit) left() int64 { return l.size - roundUp(l.used) - l.held }

// until returns how long it takes before n fits, ignoring holds.
func (l limit) until(n int64) int64 {
	switch {
	case l.span == 0:
		return l.endsIn
	case l.size == 0:
		return 0
	}
	return roundUp(times(new(big.Rat).Quo(minus(l.used, whole(l.size-n)), whole(l.size)), l.span))
}

func whole(n int64) *big.Rat             { return big.NewRat(n, 1) }
func minus(a, b *big.Rat) *big.Rat       { return new(big.Rat).Sub(a, b) }
func times(a *big.Rat, n int64) *big.Rat { return new(big.Rat).Mul(a, whole(n)) }

func smaller(a, b *big.Rat) *big.Rat {
	if a.Cmp(b) < 0 {
		return a
	}
	return b
}

func roundUp(a *big.Rat) int64 {
	return new(big.Int).Div(a.Num(), a.Denom()).Int64() + flag(!a.IsInt())
}
