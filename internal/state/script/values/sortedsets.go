package values

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

type (
	sortedSet = pairs[float64]
	member    = pair[float64]
)

const scoreBytes = 8

// Score decodes the item that comes before each member of a stored sorted set.
func Score(item []byte) float64 {
	if len(item) != scoreBytes {
		return 0
	}
	return math.Float64frombits(binary.BigEndian.Uint64(item))
}

func (c *call) readSortedSet() (*sortedSet, error) {
	items, err := c.readItems(SortedSet)
	z := &sortedSet{list: make([]member, 0, len(items)/2+1)}
	for ; len(items) >= 2; items = items[2:] {
		z.add(items[1], Score(items[0]))
	}
	return z, err
}

// onSortedSet makes a command of a function that needs the key's sorted set first.
func onSortedSet(run func(*call, *sortedSet) error) func(*call) error {
	return func(c *call) error {
		z, err := c.readSortedSet()
		if err != nil {
			return err
		}
		return run(c, z)
	}
}

// writeSortedSet stores members that are in rank order.
func (c *call) writeSortedSet(members []member) error {
	size := 0
	for _, m := range members {
		size += 1 + scoreBytes + 1 + len(m.name)
	}
	data := make([]byte, 0, size)
	for _, m := range members {
		if m.value == 0 {
			m.value = 0 // not -0
		}
		data = binary.BigEndian.AppendUint64(append(data, scoreBytes), math.Float64bits(m.value))
		data = appendItem(data, m.name)
	}
	return c.writeCollection(SortedSet, data)
}

func byRank(a, b member) int {
	if order := cmp.Compare(a.value, b.value); order != 0 {
		return order
	}
	return bytes.Compare(a.name, b.name)
}

func (c *call) score(m *member) error {
	if m == nil {
		return c.null()
	}
	var buf [32]byte
	c.reply = command.AppendDouble(c.reply, appendScore(buf[:0], m.value))
	return nil
}

type zaddOptions struct{ nx, xx, gt, lt, ch, incr bool }

// parseZadd returns the options, and the members that follow them.
func parseZadd(args [][]byte, o zaddOptions) (zaddOptions, []member, error) {
	flags := [...]struct {
		word string
		set  *bool
	}{{"nx", &o.nx}, {"xx", &o.xx}, {"gt", &o.gt}, {"lt", &o.lt}, {"ch", &o.ch}, {"incr", &o.incr}}
	for found := true; found; {
		found = false
		for _, flag := range flags {
			if len(args) > 0 && is(args[0], flag.word) {
				*flag.set, found, args = true, true, args[1:]
			}
		}
	}
	switch {
	case len(args) == 0 || len(args)%2 != 0:
		return o, nil, errSyntax
	case o.nx && o.xx:
		return o, nil, redisError("XX and NX options at the same time are not compatible")
	case oneIf(o.nx)+oneIf(o.gt)+oneIf(o.lt) > 1:
		return o, nil, redisError("GT, LT, and/or NX options at the same time are not compatible")
	case o.incr && len(args) > 2:
		return o, nil, redisError("INCR option supports a single increment-element pair")
	}
	members := make([]member, len(args)/2)
	for i := range members {
		score, err := parseScore(args[2*i])
		if err != nil {
			return o, nil, err
		}
		members[i] = member{args[2*i+1], score}
	}
	return o, members, nil
}

func zadd(c *call) error {
	o, members, err := parseZadd(c.args, zaddOptions{incr: c.name == "zincrby"})
	if err != nil {
		return err
	}
	z, err := c.readSortedSet()
	if err != nil {
		return err
	}
	var added, changed int
	var last *member // that no option held back
	for i := range members {
		m := &members[i]
		old := z.find(m.name)
		if old == nil && o.xx || old != nil && o.nx {
			continue
		}
		if old != nil && o.incr {
			if m.value += old.value; math.IsNaN(m.value) {
				return redisError("resulting score is not a number (NaN)")
			}
		}
		switch {
		case old == nil:
			z.add(m.name, m.value)
			added++
		case o.gt && m.value <= old.value, o.lt && m.value >= old.value:
			continue
		case m.value != old.value:
			old.value = m.value
			changed++
		}
		last = m
	}
	if o.incr {
		c.score(last)
	} else {
		c.count(added + oneIf(o.ch)*changed)
	}
	if added+changed == 0 {
		return nil
	}
	slices.SortFunc(z.list, byRank)
	return c.writeSortedSet(z.list)
}

func zrem(c *call, z *sortedSet) error {
	removed := z.remove(c.args)
	if c.count(removed); removed == 0 {
		return nil
	}
	return c.writeSortedSet(z.list)
}

func zcard(c *call, z *sortedSet) error  { return c.count(len(z.list)) }
func zscore(c *call, z *sortedSet) error { return c.score(z.find(c.args[0])) }

func zmscore(c *call, z *sortedSet) error {
	c.array(len(c.args))
	for _, name := range c.args {
		c.score(z.find(name))
	}
	return nil
}

func zrank(c *call, z *sortedSet) error {
	switch rank := z.position(c.args[0]); {
	case rank < 0:
		return c.null()
	case c.name == "zrevrank":
		return c.count(len(z.list) - 1 - rank)
	default:
		return c.count(rank)
	}
}

// bound is one end of a range of scores.
type bound struct {
	score float64
	open  bool
}

func parseBound(arg []byte) (b bound, err error) {
	arg, _, _ = bytes.Cut(arg, []byte{0})
	arg, b.open = bytes.CutPrefix(arg, []byte("("))
	if len(arg) == 0 { // zero, to C's strtod
		return b, nil
	}
	var ok bool
	if b.score, _, _, ok = scanFloat(bytes.TrimLeft(arg, " \t\n\v\f\r")); !ok {
		return b, redisError("min or max is not a float")
	}
	return b, nil
}

// selection is a sorted set, and the part of it from one rank up to another.
type selection struct {
	members  []member
	from, to int
}

func (c *call) selectScores(lowest, highest []byte) (s selection, err error) {
	low, err := parseBound(lowest)
	if err != nil {
		return s, err
	}
	high, err := parseBound(highest)
	if err != nil {
		return s, err
	}
	z, err := c.readSortedSet()
	beyond := func(score float64, orEqual bool) int {
		return sort.Search(len(z.list), func(i int) bool { return z.list[i].value > score || orEqual && z.list[i].value == score })
	}
	from := beyond(low.score, !low.open)
	return selection{z.list, from, max(from, beyond(high.score, high.open))}, err
}

func (c *call) selectRanks(reversed bool) (s selection, err error) {
	r, err := parseRanks(c.args[0], c.args[1])
	if err != nil {
		return s, err
	}
	z, err := c.readSortedSet()
	from, to := r.within(len(z.list))
	if reversed {
		from, to = len(z.list)-to, len(z.list)-from
	}
	return selection{z.list, from, to}, err
}

func zcount(c *call) error {
	s, err := c.selectScores(c.args[0], c.args[1])
	c.count(s.to - s.from)
	return err
}

func zremrangebyscore(c *call) error { return c.removeRange(c.selectScores(c.args[0], c.args[1])) }
func zremrangebyrank(c *call) error  { return c.removeRange(c.selectRanks(false)) }

func (c *call) removeRange(s selection, err error) error {
	if c.count(s.to - s.from); err != nil || s.from == s.to {
		return err
	}
	return c.writeSortedSet(slices.Delete(s.members, s.from, s.to))
}

type rangeOptions struct {
	byScore, reversed, withScores bool
	offset, limit                 int64
}

const noLimit = -1

// parseRangeOptions completes what the command's name implies. Only ZRANGE may say more.
func (c *call) parseRangeOptions(o rangeOptions) (_ rangeOptions, err error) {
	o.limit = noLimit
	for args := c.args[2:]; len(args) > 0 && err == nil; args = args[1:] {
		switch {
		case is(args[0], "withscores"):
			o.withScores = true
		case is(args[0], "limit") && len(args) > 2:
			if o.offset, err = parseInt(args[1]); err == nil {
				o.limit, err = parseInt(args[2])
			}
			args = args[2:]
		case is(args[0], "rev") && c.name == "zrange" && !o.reversed:
			o.reversed = true
		case is(args[0], "byscore") && c.name == "zrange" && !o.byScore:
			o.byScore = true
		default:
			err = errSyntax
		}
	}
	if err == nil && o.limit != noLimit && !o.byScore {
		err = redisError("syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	}
	return o, err
}

func zrange(implied rangeOptions) func(*call) error {
	return func(c *call) error {
		o, err := c.parseRangeOptions(implied)
		var s selection
		switch {
		case err != nil:
		case !o.byScore:
			s, err = c.selectRanks(o.reversed)
			o.offset = 0
		case o.reversed:
			s, err = c.selectScores(c.args[1], c.args[0])
		default:
			s, err = c.selectScores(c.args[0], c.args[1])
		}
		if err != nil {
			return err
		}
		members := s.members[s.from:s.to]
		if o.reversed {
			slices.Reverse(members)
		}
		if o.offset < 0 || o.offset > int64(len(members)) {
			o.offset = int64(len(members))
		}
		if members = members[o.offset:]; o.limit >= 0 && o.limit < int64(len(members)) {
			members = members[:o.limit]
		}
		if o.withScores {
			c.reply = command.AppendPairs(c.reply, len(members))
		} else {
			c.array(len(members))
		}
		c.members(members, o.withScores)
		return nil
	}
}

func (c *call) members(members []member, withScores bool) {
	for i := range members {
		if c.bulk(members[i].name); withScores {
			c.score(&members[i])
		}
	}
}

func zpop(c *call) (err error) {
	if len(c.args) > 1 {
		return errSyntax
	}
	wanted, counted := int64(1), len(c.args) == 1
	if counted {
		if wanted, err = parseCount(c.args[0]); err != nil {
			return err
		}
	}
	z, err := c.readSortedSet()
	if err != nil {
		return err
	}
	n := int(min(wanted, int64(len(z.list))))
	taken, kept := z.list[:n], z.list[n:]
	if c.name == "zpopmax" {
		kept, taken = z.list[:len(z.list)-n], z.list[len(z.list)-n:]
		slices.Reverse(taken)
	}
	if counted {
		c.reply = command.AppendPairs(c.reply, n)
	} else {
		c.array(2 * n)
	}
	if c.members(taken, true); n == 0 {
		return nil
	}
	return c.writeSortedSet(kept)
}
