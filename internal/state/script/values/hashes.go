package values

import (
	"math/big"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// setting is the edit that stores a field with the value that it has been given.
func (c *call) setting(field *found) edit {
	if field.Exists() {
		return replacement(field.Rank, field.Entry)
	}
	return insertion(c.entries.Len(), field.Entry)
}

func (c *call) setField(field *found, value []byte) error {
	field.Value = value
	return c.edit(c.setting(field))
}

func hset(c *call) error {
	if len(c.args)%2 != 0 {
		return c.errArity()
	}
	if err := c.open(Hash); err != nil {
		return err
	}
	names := make([][]byte, len(c.args)/2)
	for i := range names {
		names[i] = c.args[2*i]
	}
	fields := c.entries.Find(names...)
	for i, field := range fields {
		field.Value = c.args[2*i+1]
	}
	edits, added := make([]edit, 0, len(fields)), 0
	for _, field := range distinct(fields) {
		edits, added = append(edits, c.setting(field)), added+oneIf(!field.Exists())
	}
	if c.name == "hmset" {
		c.ok()
	} else {
		c.count(added)
	}
	return c.edit(edits...)
}

func hsetnx(c *call) error {
	field := c.find(c.args[0])
	if field.Exists() {
		return c.count(0)
	}
	c.count(1)
	return c.setField(field, c.args[1])
}

func hget(c *call) error    { return c.field(c.find(c.args[0])) }
func hstrlen(c *call) error { return c.count(len(c.find(c.args[0]).Value)) }

func (c *call) field(field *found) error {
	if !field.Exists() {
		return c.null()
	}
	return c.bulk(field.Value)
}

func hmget(c *call) error {
	c.array(len(c.args))
	size := 0
	for _, field := range c.entries.Find(c.args...) {
		if size += len(field.Value); size > c.ks.MaxCollectionBytes() { // only by naming one field again and again
			return redisError("the reply would be larger than a value may be")
		}
		c.field(field)
	}
	const bytesCopiedPerStep = 64
	c.ks.Spend(size / bytesCopiedPerStep)
	return nil
}

func hgetall(c *call) error {
	c.reply = command.AppendMap(c.reply, c.entries.Len())
	for _, field := range c.entries.Range(0, c.entries.Len()) {
		c.bulk(field.Name)
		c.bulk(field.Value)
	}
	return nil
}

func hvals(c *call) error {
	c.array(c.entries.Len())
	for _, field := range c.entries.Range(0, c.entries.Len()) {
		c.bulk(field.Value)
	}
	return nil
}

func hincrby(c *call) error {
	by, err := parseInt(c.args[1])
	if err == nil {
		err = c.open(Hash)
	}
	if err != nil {
		return err
	}
	field, old := c.find(c.args[0]), int64(0)
	if field.Exists() {
		if old, err = parseInt(field.Value); err != nil {
			return redisError("hash value is not an integer")
		}
	}
	sum := old + by
	if sum < old != (by < 0) {
		return redisError("increment or decrement would overflow")
	}
	c.integer(sum)
	return c.setField(field, strconv.AppendInt(nil, sum, 10))
}

func hincrbyfloat(c *call) error {
	by, err := parseLongDouble(c.args[1])
	if err != nil {
		return err
	}
	if by.IsInf() {
		return redisError("value is NaN or Infinity")
	}
	if err := c.open(Hash); err != nil {
		return err
	}
	field, old := c.find(c.args[0]), new(big.Float)
	if field.Exists() {
		if old, err = parseLongDouble(field.Value); err != nil {
			return redisError("hash value is not a float")
		}
	}
	sum, err := addLongDoubles(old, by)
	if err != nil {
		return err
	}
	c.bulk(sum)
	return c.setField(field, sum)
}
