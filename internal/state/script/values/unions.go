package values

import (
	"cmp"
	"math"
	"slices"
)

// unionInput is one sorted set of a union.
type unionInput struct {
	members []member
	weight  float64
}

// mostUnionValues bounds a union's input, in values of the largest size. Only one that names a key many times comes near it.
const mostUnionValues = 16

func zunionstore(c *call) error {
	count, err := parseInt(c.args[0])
	switch {
	case err != nil:
		return err
	case count < 1:
		return redisError("at least 1 input key is needed for 'zunionstore' command")
	case count >= int64(len(c.args)):
		return errSyntax
	}
	inputs, err := c.readUnionInputs(c.args[1 : 1+count])
	if err != nil {
		return err
	}
	aggregate, err := parseUnionOptions(c.args[1+count:], inputs)
	if err != nil {
		return err
	}
	// Redis adds up the smallest sets first, which shows in the last digit.
	slices.SortStableFunc(inputs, func(a, b unionInput) int { return cmp.Compare(len(a.members), len(b.members)) })
	union := new(sortedSet)
	for _, input := range inputs {
		for _, m := range input.members {
			if score, old := zeroIfNaN(m.value*input.weight), union.find(m.name); old == nil {
				union.add(m.name, score)
			} else {
				old.value = zeroIfNaN(aggregate(old.value, score))
			}
		}
	}
	if c.ks.Get(c.key).Held {
		return errHeld
	}
	slices.SortFunc(union.list, byRank)
	c.count(len(union.list))
	return c.writeSortedSet(union.list) // with no expiry, since the key has not been read
}

func (c *call) readUnionInputs(keys [][]byte) (inputs []unionInput, err error) {
	bytes := 0
	for _, key := range keys {
		source := call{ks: c.ks, key: key}
		z, err := source.readSortedSet()
		if err != nil {
			return nil, err
		}
		if bytes += len(source.value.Data); bytes > mostUnionValues*c.ks.MaxValueBytes() {
			return nil, errTooLarge
		}
		inputs = append(inputs, unionInput{z.list, 1})
	}
	return inputs, nil
}

// parseUnionOptions sets the inputs' weights, and returns how to combine two scores.
func parseUnionOptions(args [][]byte, inputs []unionInput) (aggregate func(a, b float64) float64, err error) {
	sum := func(a, b float64) float64 { return a + b }
	for aggregate = sum; len(args) > 0; {
		aggregates := is(args[0], "aggregate") && len(args) > 1
		switch {
		case is(args[0], "weights") && len(args) > len(inputs):
			for i := range inputs {
				if inputs[i].weight, err = parseScore(args[1+i]); err != nil {
					return nil, redisError("weight value is not a float")
				}
			}
			args = args[1+len(inputs):]
		case aggregates && is(args[1], "sum"):
			aggregate, args = sum, args[2:]
		case aggregates && is(args[1], "min"):
			aggregate, args = math.Min, args[2:]
		case aggregates && is(args[1], "max"):
			aggregate, args = math.Max, args[2:]
		default:
			return nil, errSyntax
		}
	}
	return aggregate, nil
}

func zeroIfNaN(score float64) float64 {
	if math.IsNaN(score) {
		return 0
	}
	return score
}
