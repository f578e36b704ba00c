package values

import (
	"math"
	"math/big"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// increxOptions has nil for each argument that was not given.
type increxOptions struct {
	stringOptions
	by, low, high            []byte
	float, saturate, onlyNew bool
}

func parseIncrex(args [][]byte) (o increxOptions, err error) {
	for ; len(args) > 0; args = args[1:] {
		var takes *[]byte
		switch word, ends := args[0], expiryNamed(args[0]); {
		case is(word, "byint"), is(word, "byfloat"):
			takes, o.float = &o.by, is(word, "byfloat")
		case is(word, "lbound"):
			takes = &o.low
		case is(word, "ubound"):
			takes = &o.high
		case is(word, "saturate") && !o.saturate:
			o.saturate = true
		case is(word, "enx") && !o.onlyNew && o.expiry != persist:
			o.onlyNew = true
		case ends == nil || ends == keepTTL || o.expiry != nil || ends == persist && o.onlyNew:
			return o, errSyntax
		case ends == persist:
			o.expiry = ends
		default:
			takes, o.expiry = &o.amount, ends
		}
		if takes == nil {
			continue
		}
		if args = args[1:]; len(args) == 0 || *takes != nil {
			return o, errSyntax
		}
		if *takes = append([]byte{}, args[0]...); takes == &o.by {
			if _, err := o.increment(); err != nil {
				return o, err
			}
		}
	}
	return o, nil
}

// exactBits holds the sum of any two integers.
const exactBits = 128

// number reads an integer or a float, whichever the command adds.
func (o *increxOptions) number(text []byte) (*big.Float, error) {
	if o.float {
		return parseLongDouble(text)
	}
	n, err := parseInt(text)
	return o.zero().SetInt64(n), err
}

// zero has the precision of the command's sums.
func (o *increxOptions) zero() *big.Float {
	if o.float {
		return new(big.Float).SetPrec(longDoubleBits)
	}
	return new(big.Float).SetPrec(exactBits)
}

// argument is number for an option, which has a default.
func (o *increxOptions) argument(name string, text []byte, integer int64, float float64) (*big.Float, error) {
	switch n, err := o.number(text); {
	case text == nil && o.float:
		return big.NewFloat(float), nil
	case text == nil:
		return o.zero().SetInt64(integer), nil
	case err != nil && o.float:
		return nil, redisError(name + " is not a valid float")
	case err != nil:
		return nil, redisError(name + " is not an integer or out of range")
	default:
		return n, nil
	}
}

func (o *increxOptions) increment() (*big.Float, error) {
	by, err := o.argument("Increment", o.by, 1, 1)
	if err == nil && by.IsInf() {
		return nil, redisError("BYFLOAT increment cannot be Infinity")
	}
	return by, err
}

func (o *increxOptions) bounds() (low, high *big.Float, err error) {
	if low, err = o.argument("LBOUND", o.low, math.MinInt64, -math.MaxFloat64); err == nil {
		high, err = o.argument("UBOUND", o.high, math.MaxInt64, math.MaxFloat64)
	}
	if err == nil && low.Cmp(high) > 0 {
		err = redisError("LBOUND can't be greater than UBOUND")
	}
	return low, high, err
}

func increx(c *call) error {
	o, err := parseIncrex(c.args)
	if err != nil {
		return err
	}
	low, high, err := o.bounds()
	if err != nil {
		return err
	}
	if o.onlyNew && o.expiry == nil {
		return redisError("ENX flag requires an expiration")
	}
	expires, err := c.expiresMs(o.stringOptions)
	if err == nil {
		err = c.read(String)
	}
	old := o.zero()
	if err == nil && c.exists() {
		old, err = o.number(c.value.Data)
	}
	if err != nil {
		return err
	}
	if old.IsInf() {
		return redisError("value cannot be Infinity")
	}
	by, _ := o.increment()
	sum := o.zero().Add(old, by)
	switch below, above := sum.Cmp(low) < 0, sum.Cmp(high) > 0; {
	case (below || above) && !o.saturate:
		return c.sumAndIncrement(&o, old, old)
	case below:
		sum = low
	case above:
		sum = high
	}
	if err := c.sumAndIncrement(&o, sum, old); err != nil {
		return err
	}
	if o.expiry != nil && (!o.onlyNew || c.value.ExpiresMs == 0) {
		c.value.ExpiresMs = expires
	}
	return c.write(String, formatLongDouble(sum))
}

func (c *call) sumAndIncrement(o *increxOptions, sum, old *big.Float) error {
	c.array(2)
	for _, n := range []*big.Float{sum, o.zero().Sub(sum, old)} {
		switch integer, accuracy := n.Int64(); {
		case n.IsInf():
			return redisError("applied increment would be Infinity")
		case o.float:
			c.reply = command.AppendDouble(c.reply, formatLongDouble(n))
		case accuracy != big.Exact:
			return redisError("applied increment would overflow")
		default:
			c.integer(integer)
		}
	}
	return nil
}
