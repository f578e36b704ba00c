package values

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
)

// comparison is an option of SET or DELEX that tests the string which is there.
type comparison struct {
	word            string
	equal, byDigest bool
}

var comparisons = []*comparison{
	{word: "ifeq", equal: true}, {word: "ifne"}, {word: "ifdeq", equal: true, byDigest: true}, {word: "ifdne", byDigest: true},
}

// comparisonNamed returns nil for any other word.
func comparisonNamed(word []byte) *comparison {
	if i := slices.IndexFunc(comparisons, func(c *comparison) bool { return is(word, c.word) }); i >= 0 {
		return comparisons[i]
	}
	return nil
}

// holds takes a missing key to equal nothing.
func (c *comparison) holds(v Value, with []byte) (bool, error) {
	switch {
	case v.Type == None:
		return !c.equal, nil
	case v.Type != String:
		return false, errWrongType
	case !c.byDigest:
		return bytes.Equal(v.Data, with) == c.equal, nil
	case len(with) != digestDigits:
		return false, redisError("must be exactly 16 hexadecimal characters")
	}
	return bytes.EqualFold(digestOf(v.Data), with) == c.equal, nil
}

const digestDigits = 16

func digestOf(data []byte) []byte { return fmt.Appendf(nil, "%0*x", digestDigits, xxh3.Hash(data)) }

func digest(c *call) error {
	if err := c.read(String); err != nil || !c.exists() {
		c.null()
		return err
	}
	return c.bulk(digestOf(c.value.Data))
}

func delex(c *call) error {
	if len(c.args) != 0 && len(c.args) != 2 {
		return c.errArity()
	}
	isString := c.read(String) == nil
	deletes := c.exists()
	if deletes && len(c.args) > 0 {
		test := comparisonNamed(c.args[0])
		if !isString {
			return redisError("Key should be of string type if conditions are specified")
		} else if test == nil {
			return redisError("Invalid condition. Use IFEQ, IFNE, IFDEQ, or IFDNE")
		}
		var err error
		if deletes, err = test.holds(c.value, c.args[1]); err != nil {
			return err
		}
	}
	if deletes {
		c.ks.Delete(c.key)
	}
	return c.count(oneIf(deletes))
}
