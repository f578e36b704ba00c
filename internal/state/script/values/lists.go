package values

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func (c *call) atLeft() bool { return c.name[0] == 'l' }

func push(c *call) error {
	elements, at := make([]entry, len(c.args)), c.entries.Len()
	for i, arg := range c.args {
		elements[i].Name = arg
	}
	if c.atLeft() {
		slices.Reverse(elements)
		at = 0
	}
	c.count(c.entries.Len() + len(elements))
	return c.edit(insertion(at, elements...))
}

func pushx(c *call) error {
	if !c.exists() {
		return c.count(0)
	}
	return push(c)
}

func pop(c *call) (err error) {
	if len(c.args) > 1 {
		return c.errArity()
	}
	wanted, counted := int64(1), len(c.args) == 1
	if counted {
		if wanted, err = parseCount(c.args[0]); err != nil {
			return err
		}
	}
	switch err := c.open(List); {
	case err != nil:
		return err
	case c.entries.Len() == 0 && counted:
		c.reply = command.AppendNilArray(c.reply)
		return nil
	case c.entries.Len() == 0:
		return c.null()
	}
	taken := c.end(wanted, c.atLeft())
	if counted {
		c.names(taken.From, taken.To, !c.atLeft())
	} else {
		c.bulk(c.entries.At(taken.From).Name)
	}
	return c.edit(taken)
}

// end is the removal of at most so many of the first entries, or else of the last.
func (c *call) end(wanted int64, first bool) edit {
	n := int(min(wanted, int64(c.entries.Len())))
	if first {
		return edit{To: n}
	}
	return edit{From: c.entries.Len() - n, To: c.entries.Len()}
}

// rankOf takes an index that may count from the end. The rank is negative if the list has no such element.
func (c *call) rankOf(index []byte) (int, error) {
	i, err := parseInt(index)
	if i < 0 {
		i += int64(c.entries.Len())
	}
	if err != nil || i < 0 || i >= int64(c.entries.Len()) {
		return -1, err
	}
	return int(i), nil
}

func lindex(c *call) error {
	if !c.exists() {
		return c.null()
	}
	rank, err := c.rankOf(c.args[0])
	switch {
	case err != nil:
		return err
	case rank < 0:
		return c.null()
	}
	return c.bulk(c.entries.At(rank).Name)
}

func lset(c *call) error {
	if !c.exists() {
		return errNoSuchKey
	}
	rank, err := c.rankOf(c.args[0])
	switch {
	case err != nil:
		return err
	case rank < 0:
		return redisError("index out of range")
	}
	c.ok()
	return c.edit(replacement(rank, entry{Name: c.args[1]}))
}

// selectRanks opens a collection, and returns the range of it that the first two arguments name.
func (c *call) selectRanks(t Type, reversed bool) (from, to int, err error) {
	r, err := parseRanks(c.args[0], c.args[1])
	if err == nil {
		err = c.open(t)
	}
	if err != nil {
		return 0, 0, err
	}
	if from, to = r.within(c.entries.Len()); reversed {
		from, to = c.entries.Len()-to, c.entries.Len()-from
	}
	return from, to, nil
}

func lrange(c *call) error {
	from, to, err := c.selectRanks(List, false)
	if err != nil {
		return err
	}
	return c.names(from, to, false)
}

func ltrim(c *call) error {
	from, to, err := c.selectRanks(List, false)
	if c.ok(); err != nil || !c.exists() {
		return err
	}
	return c.edit(edit{To: from}, edit{From: to, To: c.entries.Len()}) // even if those are empty, for WATCH
}

func lrem(c *call) error {
	count, err := parseInt(c.args[0])
	if err == nil {
		err = c.open(List)
	}
	if err != nil {
		return err
	}
	var edits []edit
	for rank, e := range c.each(0, c.entries.Len(), count < 0) {
		if !bytes.Equal(e.Name, c.args[1]) {
			continue
		}
		if edits = append(edits, removal(rank)); int64(len(edits)) == max(count, -count) {
			break
		}
	}
	c.count(len(edits))
	return c.edit(edits...)
}
