package values

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
)

// unionInput is one sorted set of a union.
type unionInput struct {
	members []member
	weight  float64
}

// mostUnionValues bounds a union's input, in values of the largest size.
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
	scores := map[string]float64{}
	for _, input := range inputs {
		for _, m := range input.members {
			score := zeroIfNaN(m.score * input.weight)
			if old, met := scores[string(m.name)]; met {
				score = zeroIfNaN(aggregate(old, score))
			}
			scores[string(m.name)] = score
		}
	}
	if c.ks.Get(c.key).Held {
		return errHeld
	}
	union := make([]entry, 0, len(scores))
	for name, score := range scores {
		union = append(union, member{[]byte(name), score}.entry())
	}
	slices.SortFunc(union, byRank)
	c.count(len(union))
	c.entries, c.entriesType = collection.Open(layouts[SortedSet], nil), SortedSet
	return c.edit(insertion(0, union...)) // with no expiry, since the key has not been read
}

// readUnionInputs gives each member of a plain set the score 1.
func (c *call) readUnionInputs(keys [][]byte) (inputs []unionInput, err error) {
	bytes := 0
	for _, key := range keys {
		v, input := c.ks.Get(key), unionInput{weight: 1}
		if v.Type != None && v.Type != SortedSet && v.Type != Set {
			return nil, errWrongType
		}
		// No commit could carry the union with a set of twice a value's size.
		size := collection.Bytes(v.Pages)
		if bytes += size; bytes > mostUnionValues*c.ks.MaxValueBytes() || size > 2*c.ks.MaxValueBytes() {
			return nil, errTooMuch
		}
		source := collection.Open(layouts[v.Type], v.Pages)
		for _, e := range source.Range(0, source.Len()) {
			input.members = append(input.members, member{e.Name, scoreOf(e) + float64(oneIf(v.Type == Set))})
		}
		if inputs = append(inputs, input); len(v.Pages) > 1 {
			c.ks.Spend(stepsPerUnionMember * source.Len())
		} else if !v.Counted {
			c.ks.Spend(size / unionBytesPerStep)
		}
	}
	return inputs, nil
}

const stepsPerUnionMember = 64

// unionBytesPerStep is for an input of one page, which is short.
const unionBytesPerStep = 4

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
