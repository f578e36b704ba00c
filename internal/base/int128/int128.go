// Package int128 has exact sums and products of 64-bit numbers.
package int128

import (
	"math"
	"math/big"
	"math/bits"
	"strconv"
)

// Int is an exact sum. Saturating adds of mixed sign would not commute, and
// it takes 2^64 adds to overflow this.
type Int struct {
	Hi int64
	Lo uint64
}

func Of(n int64) Int { return Int{n >> 63, uint64(n)} }

// Product multiplies two numbers that are not negative.
func Product(a, b int64) Int {
	hi, lo := bits.Mul64(uint64(a), uint64(b))
	return Int{int64(hi), lo}
}

func (x Int) Add(y Int) Int {
	lo, carry := bits.Add64(x.Lo, y.Lo, 0)
	return Int{x.Hi + y.Hi + int64(carry), lo}
}

func (x Int) Sub(y Int) Int {
	lo, borrow := bits.Sub64(x.Lo, y.Lo, 0)
	return Int{x.Hi - y.Hi - int64(borrow), lo}
}

func (x Int) Less(y Int) bool { return x.Hi < y.Hi || x.Hi == y.Hi && x.Lo < y.Lo }

func (x Int) Positive() bool { return Int{}.Less(x) }

// Divide is for x >= 0 and d > 0. A quotient too large for 63 bits comes back
// as the largest there is, without a remainder.
func (x Int) Divide(d int64) (quotient, remainder int64) {
	if x.Hi < d {
		if q, r := bits.Div64(uint64(x.Hi), x.Lo, uint64(d)); q < 1<<63-1 {
			return int64(q), int64(r)
		}
	}
	return 1<<63 - 1, 0
}

// Int64 returns x, if it fits.
func (x Int) Int64() (n int64, fits bool) { return int64(x.Lo), x.Hi == int64(x.Lo)>>63 }

func (x Int) Fits() bool { return x.Hi == int64(x.Lo)>>63 }

// MaxDecimalBytes is the length of -2^127.
const MaxDecimalBytes = 40

// AppendDecimal appends x in full.
func (x Int) AppendDecimal(dst []byte) []byte {
	if n, fits := x.Int64(); fits {
		return strconv.AppendInt(dst, n, 10)
	}
	n := big.NewInt(x.Hi)
	return append(dst, n.Lsh(n, 64).Add(n, new(big.Int).SetUint64(x.Lo)).String()...)
}

func (x Int) String() string { return string(x.AppendDecimal(nil)) }

// Plus returns x + n.
func (x Int) Plus(n int64) Int { return x.Add(Of(n)) }

// From returns hi * 2^64 + lo.
func From(hi int64, lo uint64) Int { return Int{hi, lo} }

func (n Int) Clamped() int64 {
	if small, fits := n.Int64(); fits {
		return small
	} else if n.Positive() {
		return math.MaxInt64
	}
	return math.MinInt64
}

// Amount is the nearest number that is not negative, and fits in 64 bits.
func (n Int) Amount() int64 { return max(n.Clamped(), 0) }
