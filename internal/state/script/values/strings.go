package values

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"slices"
)

// expiry is an option of SET or GETEX that says when the key ends.
type expiry struct {
	word     string
	unitMs   int64 // zero if it takes no number
	relative bool
}

var (
	inSeconds = &expiry{"ex", 1000, true}
	inMs      = &expiry{"px", 1, true}
	keepTTL   = &expiry{word: "keepttl"}
	persist   = &expiry{word: "persist"}
	expiries  = []*expiry{inSeconds, inMs, {"exat", 1000, false}, {"pxat", 1, false}, keepTTL, persist}
)

type stringOptions struct {
	nx, xx, get  bool
	expiry       *expiry
	amount       []byte
	comparison   *comparison
	comparedWith []byte
}

// expiryNamed returns nil for any other word.
func expiryNamed(word []byte) *expiry {
	if i := slices.IndexFunc(expiries, func(e *expiry) bool { return is(word, e.word) }); i >= 0 {
		return expiries[i]
	}
	return nil
}

func parseStringOptions(args [][]byte) (o stringOptions, err error) {
	for i := 0; i < len(args); i++ {
		switch ends, test := expiryNamed(args[i]), comparisonNamed(args[i]); {
		case is(args[i], "nx") && !o.xx:
			o.nx = true
		case is(args[i], "xx") && !o.nx:
			o.xx = true
		case is(args[i], "get"):
			o.get = true
		case test != nil && i+1 < len(args) && !o.nx && !o.xx && (o.comparison == nil || o.comparison == test):
			o.comparison, o.comparedWith, i = test, args[i+1], i+1
		case ends == nil || o.expiry != nil && o.expiry != ends:
			return o, errSyntax
		default:
			if o.expiry = ends; o.expiry.unitMs == 0 {
				continue
			}
			if i++; i == len(args) {
				return o, errSyntax
			}
			o.amount = args[i]
		}
	}
	return o, nil
}

// expiresMs is the time that the options name, or zero.
func (c *call) expiresMs(o stringOptions) (int64, error) {
	if o.expiry == nil || o.expiry.unitMs == 0 {
		return 0, nil
	}
	n, err := parseInt(o.amount)
	if err != nil {
		return 0, err
	}
	ms := n * o.expiry.unitMs
	if o.expiry.relative {
		ms = c.ks.EndOfLife(ms)
	} else {
		c.ks.NameEnd()
	}
	if n <= 0 || n > math.MaxInt64/o.expiry.unitMs || ms < 0 {
		return 0, errors.New("invalid expire time in '" + c.name + "' command")
	}
	return ms, nil
}

// store is SET, whatever its spelling. It leaves the old value in c.value.
func (c *call) store(data []byte, o stringOptions) (stored bool, err error) {
	expires, err := c.expiresMs(o)
	if err != nil {
		return false, err
	}
	if err := c.read(String); err != nil && o.get {
		return false, err
	}
	if o.nx && c.exists() || o.xx && !c.exists() {
		return false, nil
	}
	if o.comparison != nil {
		if holds, err := o.comparison.holds(c.value, o.comparedWith); !holds {
			return false, err
		}
	}
	if len(data) > c.ks.MaxValueBytes() {
		return false, errTooLarge
	}
	if err := c.value.mayBecome(data); err != nil {
		return false, err
	}
	if o.expiry == keepTTL {
		expires = c.value.ownExpiry()
	}
	knewValue := o.comparison != nil && o.comparison.equal && !c.value.Wide
	c.ks.Put(c.key, Value{Type: String, Data: bytes.Clone(data), ExpiresMs: expires, Held: c.value.Held && knewValue})
	return true, nil
}

func (c *call) set(data []byte, o stringOptions) error {
	switch stored, err := c.store(data, o); {
	case err != nil:
		return err
	case o.get && c.exists():
		return c.bulk(c.value.Data)
	case o.get || !stored:
		return c.null()
	}
	return c.ok()
}

func set(c *call) error {
	o, err := parseStringOptions(c.args[1:])
	if err != nil || o.expiry == persist {
		return errSyntax
	}
	return c.set(c.args[0], o)
}

func setex(c *call) error {
	return c.set(c.args[1], stringOptions{expiry: inSeconds, amount: c.args[0]})
}
func psetex(c *call) error { return c.set(c.args[1], stringOptions{expiry: inMs, amount: c.args[0]}) }
func getset(c *call) error { return c.set(c.args[0], stringOptions{get: true}) }

func setnx(c *call) error {
	stored, err := c.store(c.args[0], stringOptions{nx: true})
	if err != nil {
		return err
	}
	return c.count(oneIf(stored))
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

func mset(c *call) error {
	args, onlyNew := append([][]byte{c.key}, c.args...), c.name == "msetnx"
	if len(args)%2 != 0 {
		return c.errArity()
	}
	stored, err := c.storeAll(args, stringOptions{nx: onlyNew})
	if onlyNew {
		c.count(oneIf(stored))
	} else {
		c.ok()
	}
	return err
}

// msetex has its number of keys where other commands have their first key.
func msetex(c *call) error {
	count, err := parseInt(c.key)
	if err != nil || count < 1 || count > math.MaxInt32 {
		return redisError("invalid numkeys value")
	} else if count > int64(len(c.args)/2) {
		return redisError("wrong number of key-value pairs")
	}
	o, err := parseStringOptions(c.args[2*count:])
	if err != nil || o.get || o.comparison != nil || o.expiry == persist {
		return errSyntax
	}
	stored, err := c.storeAll(c.args[:2*count], o)
	c.count(oneIf(stored))
	return err
}

// storeAll sets keys to the values that follow them, or else sets none.
func (c *call) storeAll(pairs [][]byte, o stringOptions) (stored bool, err error) {
	expires, err := c.expiresMs(o)
	if err != nil {
		return false, err
	}
	for pair := range slices.Chunk(pairs, 2) {
		if len(pair[1]) > c.ks.MaxValueBytes() {
			return false, errTooLarge
		}
		old := c.ks.Get(pair[0])
		if o.nx && old.Type != None || o.xx && old.Type == None {
			return false, nil
		}
		if err := old.mayBecome(pair[1]); err != nil {
			return false, err
		}
	}
	for pair := range slices.Chunk(pairs, 2) {
		if o.expiry == keepTTL {
			expires = c.ks.Get(pair[0]).ownExpiry()
		}
		c.ks.Put(pair[0], Value{Type: String, Data: bytes.Clone(pair[1]), ExpiresMs: expires})
	}
	return true, nil
}

func getex(c *call) error {
	o, err := parseStringOptions(c.args)
	if err != nil || o.nx || o.xx || o.get || o.comparison != nil || o.expiry == keepTTL {
		return errSyntax
	}
	if err := c.read(String); err != nil {
		return err
	}
	if !c.exists() {
		return c.null()
	}
	if o.expiry != nil {
		if c.value.ExpiresMs, err = c.expiresMs(o); err != nil {
			return err
		}
		c.value.Parked = c.value.Parked && c.value.ExpiresMs != 0 // PERSIST ends a parked expiry too
		c.ks.Put(c.key, c.value)
	}
	return c.bulk(c.value.Data)
}

func strlen(c *call) error {
	if err := c.read(String); err != nil {
		return err
	}
	return c.count(len(c.value.Data))
}

func getrange(c *call) error {
	r, err := parseRanks(c.args[0], c.args[1])
	if err == nil {
		err = c.read(String)
	}
	if err != nil {
		return err
	}
	// Unlike a list's range, one that ends before the start of the string has its first byte, unless it is backwards.
	if r.start < 0 && r.start > r.stop {
		return c.bulk(nil)
	}
	r.stop = max(r.stop, -int64(len(c.value.Data)))
	from, to := r.within(len(c.value.Data))
	return c.bulk(c.value.Data[from:to])
}

func appendString(c *call) error {
	if err := c.read(String); err != nil {
		return err
	}
	data := slices.Concat(c.value.Data, c.args[0])
	c.count(len(data))
	return c.write(String, data)
}

func incrbyfloat(c *call) error {
	old, err := new(big.Float), c.read(String)
	if err == nil && c.exists() {
		old, err = parseLongDouble(c.value.Data)
	}
	if err != nil {
		return err
	}
	by, err := parseLongDouble(c.args[0])
	if err != nil {
		return err
	}
	sum, err := addLongDoubles(old, by)
	if err != nil {
		return err
	}
	c.bulk(sum)
	return c.write(String, sum)
}
