package lua

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
)

var stringLibrary = []function{
	{"len", func(f frame) int { return f.returnInt(len(f.string(1))) }},
	{"sub", func(f frame) int { return f.returns(glua.LString(substring(f.string(1), f.int(2), f.intOr(3, -1)))) }},
	{"byte", stringByte},
	{"char", stringChar},
	{"rep", stringRep},
	transform("reverse", slices.Reverse[[]byte]),
	transform("lower", func(b []byte) { swapCase(b, 'A') }),
	transform("upper", func(b []byte) { swapCase(b, 'a') }),
	{"format", format},
	{"find", func(f frame) int { return find(f, true) }},
	{"match", func(f frame) int { return find(f, false) }},
	{"gmatch", gmatch},
	{"gfind", gmatch},
	{"gsub", gsub},
}

// fromStart turns a position that may count from the end into one that counts from 1.
func fromStart(position, length int) int {
	if position < 0 {
		position += length + 1
	}
	return max(position, 0)
}

func substring(s string, first, last int) string {
	first, last = max(fromStart(first, len(s)), 1), min(fromStart(last, len(s)), len(s))
	if first > last {
		return ""
	}
	return s[first-1 : last]
}

func stringByte(f frame) int {
	s := f.string(1)
	first := fromStart(f.intOr(2, 1), len(s))
	if s = substring(s, first, f.intOr(3, first)); len(s) > maxResults {
		f.fail("stack overflow (string slice too long)")
	}
	f.spend(len(s))
	for i := range len(s) {
		f.returnInt(int(s[i]))
	}
	return len(s)
}

func stringChar(f frame) int {
	out := f.builder()
	for i := 1; i <= f.GetTop(); i++ {
		c := f.int(i)
		if c < 0 || c > math.MaxUint8 {
			f.badArgument(i, "invalid value")
		}
		out.addByte(byte(c))
	}
	return f.returns(out.value())
}

func stringRep(f frame) int {
	s, times := f.string(1), max(f.int(2), 0)
	f.allocate(len(s) * times)
	return f.returns(glua.LString(strings.Repeat(s, times)))
}

func transform(name string, change func([]byte)) function {
	return function{name, func(f frame) int {
		out := f.builder()
		out.add(f.string(1))
		f.spend(len(out.bytes) / bytesScannedPerStep)
		change(out.bytes)
		return f.returns(out.value())
	}}
}

// swapCase changes the 26 letters that begin with a.
func swapCase(b []byte, a byte) {
	for i := range b {
		if b[i]-a < 26 {
			b[i] ^= 'a' - 'A'
		}
	}
}

// directive is one of format's, such as %-8.3f.
type directive struct {
	flags            string
	width, precision int // the precision is -1 if there is none
	verb             byte
}

func format(f frame) int {
	rest, out := f.string(1), f.builder()
	for arg := 2; ; {
		literal, after, found := strings.Cut(rest, "%")
		f.spend(1)
		if out.add(literal); !found {
			return f.returns(out.value())
		}
		if strings.HasPrefix(after, "%") {
			out.addByte('%')
			rest = after[1:]
			continue
		}
		if arg > f.GetTop() {
			f.badArgument(arg, "no value")
		}
		var d directive
		d, rest = f.cutDirective(after)
		f.spend(2 * stepsPerConversion)
		f.formatArgument(&out, d, arg)
		arg++
	}
}

func (f frame) cutDirective(s string) (d directive, rest string) {
	const flags = "-+ #0"
	rest = strings.TrimLeft(s, flags)
	if d.flags = s[:len(s)-len(rest)]; len(d.flags) > len(flags) {
		f.fail("invalid format (repeated flags)")
	}
	number := func() (n int) {
		for digits := 0; rest != "" && isDigit(rest[0]); digits++ {
			if digits == 2 {
				f.fail("invalid format (width or precision too long)")
			}
			n, rest = 10*n+int(rest[0]-'0'), rest[1:]
		}
		return n
	}
	if d.width, d.precision = number(), -1; strings.HasPrefix(rest, ".") {
		rest = rest[1:]
		d.precision = number()
	}
	if rest == "" {
		f.fail("invalid option '%%' to 'format'")
	}
	d.verb = rest[0]
	return d, rest[1:]
}

func (f frame) formatArgument(out *builder, d directive, arg int) {
	switch d.verb {
	case 'c':
		text, _, _ := strings.Cut(d.pad(string([]byte{byte(f.int(arg))})), "\x00")
		out.add(text)
	case 'd', 'i':
		out.add(d.sprintf('d', truncate(f.number(arg))))
	case 'o', 'u', 'x', 'X':
		n, unwanted := unsigned(f.number(arg)), "+ "
		if n == 0 {
			unwanted += "#"
		}
		d.flags = without(d.flags, unwanted)
		if d.verb == 'u' {
			d.verb = 'd'
		}
		if d.verb|' ' == 'x' && d.padsWithZeros() && strings.Contains(d.flags, "#") {
			d.width -= len("0x") // which C counts, and Go does not
		}
		out.add(d.sprintf(d.verb, n))
	case 'e', 'E', 'f', 'g', 'G':
		n := f.number(arg)
		f.spend(2*magnitude(n) + d.precision)
		out.add(d.float(n))
	case 'q':
		quote(out, f.string(arg))
	case 's':
		// Lua passes a short string, or one to be cut, through C's sprintf.
		const longString = 100
		s := f.string(arg)
		if d.precision >= 0 {
			s = s[:min(len(s), d.precision)]
		}
		if len(s) < longString {
			s, _, _ = strings.Cut(s, "\x00")
		}
		out.add(d.pad(s))
	default:
		f.fail("invalid option '%%%s' to 'format'", []byte{d.verb})
	}
}

func (d directive) padsWithZeros() bool {
	return strings.Contains(d.flags, "0") && !strings.Contains(d.flags, "-") && d.precision < 0
}

func without(s, unwanted string) string {
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune(unwanted, r) {
			return -1
		}
		return r
	}, s)
}

func (d directive) sprintf(verb byte, value any) string {
	format := "%" + d.flags
	if d.width > 0 {
		format += strconv.Itoa(d.width)
	}
	if d.precision >= 0 {
		format += "." + strconv.Itoa(d.precision)
	}
	return fmt.Sprintf(format+string(rune(verb)), value)
}

func (d directive) float(n float64) string {
	if !math.IsNaN(n) && !math.IsInf(n, 0) {
		if d.precision < 0 {
			d.precision = 6
		}
		return d.sprintf(d.verb, n)
	}
	text := notFinite(n)
	if d.verb < 'a' {
		text = strings.ToUpper(text)
	}
	for _, sign := range []string{"+", " "} {
		if len(text) == len("inf") && strings.Contains(d.flags, sign) {
			text = sign + text
		}
	}
	return d.pad(text)
}

// pad counts bytes, where Go's formats would count characters.
func (d directive) pad(s string) string {
	padding := strings.Repeat(" ", max(d.width-len(s), 0))
	if strings.Contains(d.flags, "-") {
		return s + padding
	}
	return padding + s
}

func quote(out *builder, s string) {
	out.spend(len(s) / 2)
	out.addByte('"')
	for i := range len(s) {
		switch c := s[i]; c {
		case '"', '\\', '\n':
			out.addByte('\\')
			out.addByte(c)
		case '\r':
			out.add(`\r`)
		case 0:
			out.add(`\000`)
		default:
			out.addByte(c)
		}
	}
	out.addByte('"')
}
