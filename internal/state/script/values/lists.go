package values

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// onList makes a command of a function that needs the key's list first.
func onList(run func(*call, [][]byte) error) func(*call) error {
	return func(c *call) error {
		list, err := c.readItems(List)
		if err != nil {
			return err
		}
		return run(c, list)
	}
}

func (c *call) atLeft() bool { return c.name[0] == 'l' }

func push(c *call, list [][]byte) error {
	if c.atLeft() {
		list = slices.Insert(list, 0, c.args...)
		slices.Reverse(list[:len(c.args)])
	} else {
		list = append(list, c.args...)
	}
	c.count(len(list))
	return c.writeItems(List, list)
}

func pushx(c *call, list [][]byte) error {
	if !c.exists() {
		return c.count(0)
	}
	return push(c, list)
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
	list, err := c.readItems(List)
	switch {
	case err != nil:
		return err
	case len(list) == 0 && counted:
		c.reply = command.AppendNilArray(c.reply)
		return nil
	case len(list) == 0:
		return c.null()
	}
	n := int(min(wanted, int64(len(list))))
	taken, kept := list[:n], list[n:]
	if !c.atLeft() {
		kept, taken = list[:len(list)-n], list[len(list)-n:]
		slices.Reverse(taken)
	}
	if counted {
		c.bulks(taken)
	} else {
		c.bulk(taken[0])
	}
	return c.writeItems(List, kept)
}

func llen(c *call, list [][]byte) error { return c.count(len(list)) }

// element returns the list's element at an index that may count from the end, or nil.
func element(list [][]byte, index []byte) (*[]byte, error) {
	i, err := parseInt(index)
	if i < 0 {
		i += int64(len(list))
	}
	if err != nil || i < 0 || i >= int64(len(list)) {
		return nil, err
	}
	return &list[i], nil
}

func lindex(c *call, list [][]byte) error {
	if !c.exists() {
		return c.null()
	}
	e, err := element(list, c.args[0])
	switch {
	case err != nil:
		return err
	case e == nil:
		return c.null()
	}
	return c.bulk(*e)
}

func lset(c *call, list [][]byte) error {
	if !c.exists() {
		return errNoSuchKey
	}
	e, err := element(list, c.args[0])
	switch {
	case err != nil:
		return err
	case e == nil:
		return redisError("index out of range")
	}
	*e = c.args[1]
	c.ok()
	return c.writeItems(List, list)
}

// readRange returns the list's length, and the elements that the arguments name.
func (c *call) readRange() (length int, part [][]byte, err error) {
	r, err := parseRanks(c.args[0], c.args[1])
	if err != nil {
		return 0, nil, err
	}
	list, err := c.readItems(List)
	from, to := r.within(len(list))
	return len(list), list[from:to], err
}

func lrange(c *call) error {
	_, part, err := c.readRange()
	if err != nil {
		return err
	}
	return c.bulks(part)
}

func ltrim(c *call) error {
	length, part, err := c.readRange()
	if c.ok(); err != nil || length == 0 {
		return err
	}
	return c.writeItems(List, part) // even if it is the whole list, for WATCH
}

func lrem(c *call) error {
	count, err := parseInt(c.args[0])
	if err != nil {
		return err
	}
	list, err := c.readItems(List)
	if err != nil {
		return err
	}
	if count < 0 {
		slices.Reverse(list)
	}
	var removed int64
	list = slices.DeleteFunc(list, func(e []byte) bool {
		enough := count != 0 && (removed == count || -removed == count)
		if enough || !bytes.Equal(e, c.args[1]) {
			return false
		}
		removed++
		return true
	})
	if count < 0 {
		slices.Reverse(list)
	}
	if c.integer(removed); removed == 0 {
		return nil
	}
	return c.writeItems(List, list)
}
