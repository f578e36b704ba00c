package values

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// member is a decoded entry of a sorted set.
type member struct {
	name  []byte
	score float64
}

const scoreBytes = 8

func scoreOf(e entry) float64 {
	if len(e.Value) != scoreBytes {
		return 0
	}
	return math.Float64frombits(binary.BigEndian.Uint64(e.Value))
}

func (m member) entry() entry {
	if m.score == 0 {
		m.score = 0 // not -0
	}
	return entry{Name: m.name, Value: binary.BigEndian.AppendUint64(nil, math.Float64bits(m.score))}
}

func byRank(a, b entry) int {
	if order := cmp.Compare(scoreOf(a), scoreOf(b)); order != 0 {
		return order
	}
	return bytes.Compare(a.Name, b.Name)
}

func (c *call) double(f float64) error {
	var buf [32]byte
	c.reply = command.AppendDouble(c.reply, command.AppendNumber(buf[:0], f))
	return nil
}

func (c *call) score(m *found) error {
	if !m.Exists() {
		return c.null()
	}
	return c.double(scoreOf(m.Entry))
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
	if err == nil {
		err = c.open(SortedSet)
	}
	if err != nil {
		return err
	}
	names := make([][]byte, len(members))
	for i, m := range members {
		names[i] = m.name
	}
	var changed []*found
	var last *member // that no option held back
	added := 0
	for i, old := range c.entries.Find(names...) {
		m, isNew, score := &members[i], old.Value == nil, scoreOf(old.Entry)
		if isNew && o.xx || !isNew && o.nx {
			continue
		}
		if !isNew && o.incr {
			if m.score += score; math.IsNaN(m.score) {
				return redisError("resulting score is not a number (NaN)")
			}
		}
		if !isNew && (o.gt && m.score <= score || o.lt && m.score >= score) {
			continue
		}
		if last = m; isNew || m.score != score {
			old.Entry, changed, added = m.entry(), append(changed, old), added+oneIf(isNew)
		}
	}
	switch {
	case o.incr && last == nil:
		c.null()
	case o.incr:
		c.double(last.score)
	case o.ch:
		c.count(len(changed))
	default:
		c.count(added)
	}
	return c.move(distinct(changed))
}

// move puts members where the scores that they have been given belong.
func (c *call) move(members []*found) error {
	slices.SortFunc(members, func(a, b *found) int { return byRank(a.Entry, b.Entry) })
	edits := make([]edit, 0, len(members)+1)
	for _, m := range members {
		rank := c.entries.Search(func(e entry) bool { return byRank(e, m.Entry) >= 0 })
		if edits = append(edits, insertion(rank, m.Entry)); m.Exists() {
			edits = append(edits, removal(m.Rank))
		}
	}
	return c.edit(edits...)
}

func zscore(c *call) error { return c.score(c.find(c.args[0])) }

func zmscore(c *call) error {
	c.array(len(c.args))
	for _, m := range c.entries.Find(c.args...) {
		c.score(m)
	}
	return nil
}

func zrank(c *call) error {
	withScore := len(c.args) > 1
	if len(c.args) > 2 {
		return c.errArity()
	} else if withScore && !is(c.args[1], "withscore") {
		return errSyntax
	}
	if err := c.open(SortedSet); err != nil {
		return err
	}
	m := c.find(c.args[0])
	rank := m.Rank
	if c.name == "zrevrank" {
		rank = c.entries.Len() - 1 - rank
	}
	switch {
	case !m.Exists() && withScore:
		c.reply = command.AppendNilArray(c.reply)
		return nil
	case !m.Exists():
		return c.null()
	case !withScore:
		return c.count(rank)
	}
	c.array(2)
	c.count(rank)
	return c.score(m)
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
	if err := c.open(SortedSet); err != nil {
		return err
	}
	highest := c.name == "zpopmax"
	taken := c.end(wanted, !highest)
	if n := taken.To - taken.From; counted {
		c.reply = command.AppendPairs(c.reply, n)
	} else {
		c.array(2 * n)
	}
	if c.membersWithScores(taken.From, taken.To, highest); taken.From == taken.To {
		return nil
	}
	return c.edit(taken)
}
