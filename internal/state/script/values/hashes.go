package values

import (
	"math/big"
	"slices"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

type hash = pairs[[]byte]

// onHash makes a command of a function that needs the key's hash first.
func onHash(run func(*call, *hash) error) func(*call) error {
	return func(c *call) error {
		items, err := c.readItems(Hash)
		if err != nil {
			return err
		}
		h := hash{list: make([]pair[[]byte], 0, len(items)/2+1)}
		for ; len(items) >= 2; items = items[2:] {
			h.add(items[0], items[1])
		}
		return run(c, &h)
	}
}

func (c *call) writeHash(h *hash) error {
	items := make([][]byte, 0, 2*len(h.list))
	for _, field := range h.list {
		items = append(items, field.name, field.value)
	}
	return c.writeItems(Hash, items)
}

func hset(c *call) error {
	if len(c.args)%2 != 0 {
		return c.errArity()
	}
	return onHash(func(c *call, h *hash) error {
		added := 0
		for field := range slices.Chunk(c.args, 2) {
			added += oneIf(h.set(field[0], field[1]))
		}
		if c.name == "hmset" {
			c.ok()
		} else {
			c.count(added)
		}
		return c.writeHash(h)
	})(c)
}

func hsetnx(c *call, h *hash) error {
	if h.find(c.args[0]) != nil {
		return c.count(0)
	}
	h.add(c.args[0], c.args[1])
	c.count(1)
	return c.writeHash(h)
}

func hget(c *call, h *hash) error { return c.field(h.find(c.args[0])) }

func (c *call) field(field *pair[[]byte]) error {
	if field == nil {
		return c.null()
	}
	return c.bulk(field.value)
}

func hmget(c *call, h *hash) error {
	c.array(len(c.args))
	size := 0
	for _, name := range c.args {
		field := h.find(name)
		if field != nil {
			size += len(field.value)
		}
		if size > c.ks.MaxValueBytes() { // only by naming one field again and again
			return redisError("the reply would be larger than a value may be")
		}
		c.field(field)
	}
	return nil
}

func hgetall(c *call, h *hash) error {
	c.reply = command.AppendMap(c.reply, len(h.list))
	for _, field := range h.list {
		c.bulk(field.name)
		c.bulk(field.value)
	}
	return nil
}

func hkeys(c *call, h *hash) error {
	c.array(len(h.list))
	for _, field := range h.list {
		c.bulk(field.name)
	}
	return nil
}

func hvals(c *call, h *hash) error {
	c.array(len(h.list))
	for _, field := range h.list {
		c.bulk(field.value)
	}
	return nil
}

func hlen(c *call, h *hash) error    { return c.count(len(h.list)) }
func hexists(c *call, h *hash) error { return c.count(oneIf(h.find(c.args[0]) != nil)) }

func hstrlen(c *call, h *hash) error {
	if field := h.find(c.args[0]); field != nil {
		return c.count(len(field.value))
	}
	return c.count(0)
}

func hdel(c *call, h *hash) error {
	removed := h.remove(c.args)
	if c.count(removed); removed == 0 {
		return nil
	}
	return c.writeHash(h)
}

func hincrby(c *call) error {
	by, err := parseInt(c.args[1])
	if err != nil {
		return err
	}
	return onHash(func(c *call, h *hash) error {
		var old int64
		if field := h.find(c.args[0]); field != nil {
			if old, err = parseInt(field.value); err != nil {
				return redisError("hash value is not an integer")
			}
		}
		sum := old + by
		if sum < old != (by < 0) {
			return redisError("increment or decrement would overflow")
		}
		h.set(c.args[0], strconv.AppendInt(nil, sum, 10))
		c.integer(sum)
		return c.writeHash(h)
	})(c)
}

func hincrbyfloat(c *call) error {
	by, err := parseLongDouble(c.args[1])
	if err != nil {
		return err
	}
	if by.IsInf() {
		return redisError("value is NaN or Infinity")
	}
	return onHash(func(c *call, h *hash) error {
		old := new(big.Float)
		if field := h.find(c.args[0]); field != nil {
			if old, err = parseLongDouble(field.value); err != nil {
				return redisError("hash value is not a float")
			}
		}
		sum, err := addLongDoubles(old, by)
		if err != nil {
			return err
		}
		h.set(c.args[0], sum)
		c.bulk(sum)
		return c.writeHash(h)
	})(c)
}
