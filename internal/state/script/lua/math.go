package lua

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"
)

var mathLibrary = []function{
	unary("abs", math.Abs), unary("ceil", math.Ceil), unary("floor", math.Floor), unary("sqrt", math.Sqrt),
	unary("exp", math.Exp), unary("log", math.Log), unary("log10", log10),
	unary("sin", math.Sin), unary("cos", math.Cos), unary("tan", math.Tan),
	unary("asin", math.Asin), unary("acos", math.Acos), unary("atan", math.Atan),
	unary("sinh", math.Sinh), unary("cosh", math.Cosh), unary("tanh", math.Tanh),
	unary("deg", func(x float64) float64 { return x / (math.Pi / 180) }),
	unary("rad", func(x float64) float64 { return x * (math.Pi / 180) }),
	{"atan2", func(f frame) int { return f.returnNumber(math.Atan2(f.number(1), f.number(2))) }},
	{"pow", func(f frame) int { return f.returnNumber(math.Pow(f.number(1), f.number(2))) }},
	{"ldexp", func(f frame) int { return f.returnNumber(math.Ldexp(f.number(1), f.int(2))) }},
	{"fmod", fmod}, {"mod", fmod},
	{"modf", modf},
	{"frexp", func(f frame) int {
		fraction, exponent := math.Frexp(f.number(1))
		return f.returnNumber(fraction) + f.returnInt(exponent)
	}},
	extreme("min", func(a, b float64) bool { return a < b }),
	extreme("max", func(a, b float64) bool { return a > b }),
	{"random", random},
	{"randomseed", func(f frame) int {
		f.allocate(bytesPerClosure)
		seed := uint32(truncate(f.number(1))) // as C does: a time in milliseconds does not fit, and wraps around
		f.random = rand.New(rand.NewPCG(uint64(seed), 0))
		return 0
	}},
}

func unary(name string, op func(float64) float64) function {
	return function{name, func(f frame) int { return f.returnNumber(op(f.number(1))) }}
}

// log10 is exact for powers of ten, as C's is and Go's is not.
func log10(x float64) float64 {
	log := math.Log10(x)
	if whole := math.Round(log); math.Abs(whole) < 300 && math.Pow10(int(whole)) == x {
		return whole
	}
	return log
}

func fmod(f frame) int {
	a, b := f.number(1), f.number(2)
	f.spend(magnitude(a) + magnitude(b))
	return f.returnNumber(math.Mod(a, b))
}

func modf(f frame) int {
	whole, fraction := math.Modf(f.number(1))
	if math.IsInf(whole, 0) {
		fraction = math.Copysign(0, whole)
	}
	return f.returnNumber(whole) + f.returnNumber(fraction)
}

func extreme(name string, beats func(a, b float64) bool) function {
	return function{name, func(f frame) int {
		best := f.number(1)
		for i := 2; i <= f.GetTop(); i++ {
			if n := f.number(i); beats(n, best) {
				best = n
			}
		}
		return f.returnNumber(best)
	}}
}

// random differs from run to run unless it is seeded: limiters name log entries with it.
func random(f frame) int {
	draw := rand.Float64
	if f.random != nil {
		draw = f.random.Float64
	}
	low := 1
	switch f.GetTop() {
	case 0:
		return f.returnNumber(draw())
	case 1:
	case 2:
		low = f.int(1)
	default:
		f.fail("wrong number of arguments")
	}
	high := f.int(f.GetTop())
	if high < low {
		f.badArgument(f.GetTop(), "interval is empty")
	}
	return f.returnInt(low + int(draw()*float64(high-low+1)))
}

var bitLibrary = []function{
	{"tobit", func(f frame) int { return f.returnBits(f.bits(1)) }},
	{"bnot", func(f frame) int { return f.returnBits(^f.bits(1)) }},
	{"bswap", func(f frame) int { return f.returnBits(bits.ReverseBytes32(f.bits(1))) }},
	fold("band", func(a, b uint32) uint32 { return a & b }),
	fold("bor", func(a, b uint32) uint32 { return a | b }),
	fold("bxor", func(a, b uint32) uint32 { return a ^ b }),
	shift("lshift", func(x uint32, n int) uint32 { return x << n }),
	shift("rshift", func(x uint32, n int) uint32 { return x >> n }),
	shift("arshift", func(x uint32, n int) uint32 { return uint32(int32(x) >> n) }),
	shift("rol", bits.RotateLeft32),
	shift("ror", func(x uint32, n int) uint32 { return bits.RotateLeft32(x, -n) }),
	{"tohex", tohex},
}

// bits rounds a number and takes it modulo 2^32. Adding 2^52 + 2^51 does both, by
// leaving the integer in the low bits of the sum.
func (f frame) bits(i int) uint32 {
	n := f.number(i)
	if math.IsNaN(n) { // whose low bits are zero in C, and not in Go
		return 0
	}
	return uint32(math.Float64bits(n + (1<<52 + 1<<51)))
}

func (f frame) returnBits(x uint32) int { return f.returnInt(int(int32(x))) }

func fold(name string, op func(a, b uint32) uint32) function {
	return function{name, func(f frame) int {
		x := f.bits(1)
		for i := f.GetTop(); i > 1; i-- {
			x = op(x, f.bits(i))
		}
		return f.returnBits(x)
	}}
}

func shift(name string, op func(x uint32, n int) uint32) function {
	return function{name, func(f frame) int { return f.returnBits(op(f.bits(1), int(f.bits(2)%32))) }}
}

func tohex(f frame) int {
	f.spend(stepsPerConversion)
	hex, digits := fmt.Sprintf("%08x", f.bits(1)), 8
	if f.GetTop() > 1 {
		digits = int(int32(f.bits(2)))
	}
	if digits < 0 {
		hex, digits = strings.ToUpper(hex), -digits
	}
	return f.returnString(hex[8-min(digits, 8):])
}
