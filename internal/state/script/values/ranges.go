package values

import (
	"bytes"
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// bound is one end of a range of a sorted set.
type bound struct {
	// compare is negative for a member before it, and zero for one at it.
	compare func(entry) int
	open    bool
}

// boundParser reads a score's bound, or a name's.
type boundParser func(arg []byte) (bound, error)

func byScore(arg []byte) (b bound, err error) {
	arg, _, _ = bytes.Cut(arg, []byte{0})
	arg, b.open = bytes.CutPrefix(arg, []byte("("))
	score, _, _, ok := scanFloat(bytes.TrimLeft(arg, " \t\n\v\f\r"))
	if !ok && len(arg) > 0 { // nothing is zero, to C's strtod
		return b, redisError("min or max is not a float")
	}
	b.compare = func(e entry) int { return cmp.Compare(scoreOf(e), score) }
	return b, nil
}

func byLex(arg []byte) (bound, error) {
	switch {
	case string(arg) == "-":
		return bound{compare: func(entry) int { return +1 }}, nil
	case string(arg) == "+":
		return bound{compare: func(entry) int { return -1 }}, nil
	case len(arg) > 0 && (arg[0] == '(' || arg[0] == '['):
		return bound{func(e entry) int { return bytes.Compare(e.Name, arg[1:]) }, arg[0] == '('}, nil
	}
	return bound{}, redisError("min or max not valid string range item")
}

// selectBetween opens a sorted set, and returns the ranks between two bounds.
func (c *call) selectBetween(parse boundParser, lowest, highest []byte) (from, to int, err error) {
	low, errLow := parse(lowest)
	high, errHigh := parse(highest)
	if err = cmp.Or(errLow, errHigh); err == nil {
		err = c.open(SortedSet)
	}
	if err != nil {
		return 0, 0, err
	}
	from = c.entries.Search(func(e entry) bool { return low.compare(e) >= oneIf(low.open) })
	to = c.entries.Search(func(e entry) bool { return high.compare(e) >= oneIf(!high.open) })
	return from, max(from, to), nil
}

func zcount(parse boundParser) func(*call) error {
	return func(c *call) error {
		from, to, err := c.selectBetween(parse, c.args[0], c.args[1])
		c.count(to - from)
		return err
	}
}

func zremrange(parse boundParser) func(*call) error {
	return func(c *call) error { return c.removeRange(c.selectBetween(parse, c.args[0], c.args[1])) }
}

func zremrangebyrank(c *call) error { return c.removeRange(c.selectRanks(SortedSet, false)) }

func (c *call) removeRange(from, to int, err error) error {
	if c.count(to - from); err != nil || from == to {
		return err
	}
	return c.edit(edit{From: from, To: to})
}

type rangeOptions struct {
	by                   boundParser // nil for ranks
	byLex                bool
	reversed, withScores bool
	offset, limit        int64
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
		case c.name != "zrange":
			err = errSyntax
		case is(args[0], "rev") && !o.reversed:
			o.reversed = true
		case is(args[0], "byscore") && o.by == nil:
			o.by = byScore
		case is(args[0], "bylex") && o.by == nil:
			o.by, o.byLex = byLex, true
		default:
			err = errSyntax
		}
	}
	switch {
	case err != nil:
	case o.limit != noLimit && o.by == nil:
		err = redisError("syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	case o.withScores && o.byLex:
		err = redisError("syntax error, WITHSCORES not supported in combination with BYLEX")
	}
	return o, err
}

// limited applies LIMIT to a range of ranks.
func (o rangeOptions) limited(from, to int) (int, int) {
	if o.offset < 0 || o.offset > int64(to-from) {
		return from, from
	}
	skipped := int(o.offset)
	taken := to - from - skipped
	if o.limit >= 0 {
		taken = int(min(o.limit, int64(taken)))
	}
	if o.reversed {
		return to - skipped - taken, to - skipped
	}
	return from + skipped, from + skipped + taken
}

func zrange(implied rangeOptions) func(*call) error {
	return func(c *call) error {
		o, err := c.parseRangeOptions(implied)
		var from, to int
		switch {
		case err != nil:
		case o.by == nil:
			from, to, err = c.selectRanks(SortedSet, o.reversed)
			o.offset = 0
		case o.reversed:
			from, to, err = c.selectBetween(o.by, c.args[1], c.args[0])
		default:
			from, to, err = c.selectBetween(o.by, c.args[0], c.args[1])
		}
		if err != nil {
			return err
		}
		if from, to = o.limited(from, to); !o.withScores {
			return c.names(from, to, o.reversed)
		}
		c.reply = command.AppendPairs(c.reply, to-from)
		c.membersWithScores(from, to, o.reversed)
		return nil
	}
}

func (c *call) membersWithScores(from, to int, reversed bool) {
	for _, e := range c.each(from, to, reversed) {
		c.bulk(e.Name)
		c.double(scoreOf(e))
	}
}
