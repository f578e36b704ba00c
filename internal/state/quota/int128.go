package quota

import (
	"math/big"
	"math/bits"
	"strconv"
)

// Int128 is an exact sum. Saturating adds of mixed sign would not commute, and
// it takes 2^64 adds to overflow this.
type Int128 struct {
	hi int64
	lo uint64
}

func wide(n int64) Int128 { return Int128{n >> 63, uint64(n)} }

// product multiplies two numbers that are not negative.
func product(a, b int64) Int128 {
	hi, lo := bits.Mul64(uint64(a), uint64(b))
	return Int128{int64(hi), lo}
}

func (x Int128) plus(y Int128) Int128 {
	lo, carry := bits.Add64(x.lo, y.lo, 0)
	return Int128{x.hi + y.hi + int64(carry), lo}
}

func (x Int128) minus(y Int128) Int128 {
	lo, borrow := bits.Sub64(x.lo, y.lo, 0)
	return Int128{x.hi - y.hi - int64(borrow), lo}
}

func (x Int128) less(y Int128) bool { return x.hi < y.hi || x.hi == y.hi && x.lo < y.lo }
func (x Int128) positive() bool     { return Int128{}.less(x) }

// divide is for x >= 0 and d > 0. A quotient too large for 63 bits comes back
// as the largest there is, without a remainder.
func (x Int128) divide(d int64) (quotient, remainder int64) {
	if x.hi < d {
		if q, r := bits.Div64(uint64(x.hi), x.lo, uint64(d)); q < 1<<63-1 {
			return int64(q), int64(r)
		}
	}
	return 1<<63 - 1, 0
}

// Int64 returns x, if it fits.
func (x Int128) Int64() (n int64, fits bool) { return int64(x.lo), x.hi == int64(x.lo)>>63 }

func (x Int128) fits() bool { return x.hi == int64(x.lo)>>63 }

// maxDecimalBytes is the length of -2^127.
const maxDecimalBytes = 40

// AppendDecimal appends x in full.
func (x Int128) AppendDecimal(dst []byte) []byte {
	if n, fits := x.Int64(); fits {
		return strconv.AppendInt(dst, n, 10)
	}
	n := big.NewInt(x.hi)
	return append(dst, n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(x.lo)).String()...)
}

func (x Int128) String() string { return string(x.AppendDecimal(nil)) }

// Plus returns x + n.
func (x Int128) Plus(n int64) Int128 { return x.plus(wide(n)) }

// Int128From returns hi * 2^64 + lo.
func Int128From(hi int64, lo uint64) Int128 { return Int128{hi, lo} }
