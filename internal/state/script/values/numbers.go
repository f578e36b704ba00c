package values

import (
	"bytes"
	"math"
	"math/big"
	"strconv"
	"strings"
)

// parseInt accepts only an integer's one canonical spelling: not "+1", "01" or "-0".
func parseInt(b []byte) (int64, error) {
	var buf [len("-9223372036854775808")]byte
	if len(b) > len(buf) {
		return 0, errNotInteger
	}
	n, err := strconv.ParseInt(string(b), 10, 64)
	if err != nil || !bytes.Equal(strconv.AppendInt(buf[:0], n, 10), b) {
		return 0, errNotInteger
	}
	return n, nil
}

func parseCount(b []byte) (int64, error) {
	n, err := parseInt(b)
	if err != nil || n < 0 {
		return 0, errNotPositive
	}
	return n, nil
}

// maxFloatBytes has room for the greatest float64, written out in full.
const maxFloatBytes = 400

// Steps is the most that a command's arguments can cost it, in steps of about 20 ns. What
// its value costs is the caller's to count, by the bytes that pass through its Keyspace.
func (c *Command) Steps(args [][]byte) int {
	// Go reads an ordinary float in two steps, but takes 35 µs for some long or extreme ones.
	const perArgument, perSlowFloat, ordinaryBytes = 4, 2000, 32
	steps := perArgument * len(args)
	if strings.HasSuffix(c.Name, "incrbyfloat") || c.Name == "increx" {
		steps += perSlowFloat / 2 // for the stored one
	} else if c.Name[0] != 'z' {
		return steps
	}
	for _, arg := range args[2:] {
		if (len(arg) > ordinaryBytes || bytes.ContainsAny(arg, "eE")) && startsAsDecimal(arg, ordinaryBytes) {
			steps += perSlowFloat
		}
	}
	return steps
}

// startsAsDecimal reports whether the first n bytes, or all before a NUL, could be a number or a bound.
func startsAsDecimal(arg []byte, n int) bool {
	rest := bytes.TrimLeft(arg[:min(len(arg), n)], "( \t\n\v\f\r+-.0123456789eE")
	return len(rest) == 0 || rest[0] == 0
}

// scanFloat reads all of b as C's strtod would, and returns it too as Go spells it.
// A number beyond a float64's range is infinite or zero, and not inRange.
func scanFloat(b []byte) (f float64, text string, inRange, ok bool) {
	if len(b) >= maxFloatBytes || bytes.IndexByte(b, '_') >= 0 {
		return 0, "", false, false
	}
	text = string(b)
	exponent := "eE"
	if strings.ContainsAny(text, "xX") {
		if exponent = "pP"; !strings.ContainsAny(text, exponent) {
			text += "p0"
		}
	}
	f, err := strconv.ParseFloat(text, 64)
	if err != nil && !math.IsInf(f, 0) || math.IsNaN(f) {
		return 0, "", false, false
	}
	underflowed := f == 0 && strings.Trim(text[:strings.IndexAny(text+"e", exponent)], "+-.0xX") != ""
	return f, text, err == nil && !underflowed, true
}

func parseScore(b []byte) (float64, error) {
	f, _, inRange, ok := scanFloat(b)
	if !ok || !inRange {
		return 0, errNotFloat
	}
	return f, nil
}

// Redis adds floats as x86 long doubles, and prints 17 decimals of the sum. That is why
// its 0.1 + 0.2 is 0.3, and so ours are as precise. Their range is only a float64's.
const (
	longDoubleBits     = 64
	longDoubleDecimals = 17
)

func parseLongDouble(b []byte) (*big.Float, error) {
	f, text, inRange, ok := scanFloat(b)
	if !ok || !inRange {
		return nil, errNotFloat
	}
	if f == 0 || math.IsInf(f, 0) {
		return big.NewFloat(f), nil
	}
	long, _, err := big.ParseFloat(text, 0, longDoubleBits, big.ToNearestEven)
	if err != nil {
		return nil, errNotFloat
	}
	return long, nil
}

const errNotFinite redisError = "increment would produce NaN or Infinity"

func addLongDoubles(a, b *big.Float) ([]byte, error) {
	if a.IsInf() || b.IsInf() {
		return nil, errNotFinite
	}
	sum := new(big.Float).SetPrec(longDoubleBits).Add(a, b)
	if f, _ := sum.Float64(); math.IsInf(f, 0) {
		return nil, errNotFinite
	}
	return formatLongDouble(sum), nil
}

func formatLongDouble(f *big.Float) []byte {
	text := bytes.TrimRight(f.Append(nil, 'f', longDoubleDecimals), "0")
	if text = bytes.TrimSuffix(text, []byte(".")); string(text) == "-0" {
		return text[1:]
	}
	return text
}
