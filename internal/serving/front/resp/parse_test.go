package resp

import (
	"bytes"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/glob"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
)

func frame[T string | []byte](args ...T) string {
	text := fmt.Sprintf("*%d\r\n", len(args))
	for _, arg := range args {
		text += fmt.Sprintf("$%d\r\n%s\r\n", len(arg), arg)
	}
	return text
}

var frames = []struct {
	input string
	args  []string
	err   error
}{
	{input: frame("GET", "a\r\nb", ""), args: []string{"GET", "a\r\nb", ""}},
	{input: "*0\r\n"},
	{input: "\r\n"},
	{input: "PING\n", args: []string{"PING"}},
	{input: "  set\ta  1 \r\n", args: []string{"set", "a", "1"}},
	{input: `x "a b" 'c\'d\n' "\x41\n\"\q" "" k"e y"` + "\r\n", args: []string{"x", "a b", `c'd\n`, "A\n\"q", "", "ke y"}},
	{input: "get \"a\r\n", err: errQuotes},
	{input: "get \"a\"b\r\n", err: errQuotes},
	{input: "*-1\r\n", err: errArrayLength},
	{input: "*\r\n", err: errArrayLength},
	{input: "*99999999999999999999999\r\n", err: errArrayLength},
	{input: "*000000000000001\r\n", err: errArrayLength},
	{input: "*1\r\n:1\r\n", err: errNotBulk},
	{input: "*1\r\n$-1\r\n", err: errBulkLength},
	{input: "*1\r\n$101\r\n", err: errBulkLength},
	{input: "*1\r\n$1\r\nab\r\n", err: errBulkEnd},
	{input: frame(strings.Repeat("a", 60), strings.Repeat("b", 60)), err: errFrameSize},
	{input: strings.Repeat("a", 100), err: errFrameSize},
}

func TestParseFrame(t *testing.T) {
	for _, c := range frames {
		args, size, err := parseFrame(nil, []byte(c.input+"next"), 100)
		same := slices.EqualFunc(args, c.args, func(a []byte, b string) bool { return string(a) == b })
		if err != c.err || err == nil && (size != len(c.input) || !same) {
			t.Errorf("%q: got %q, %d, %v", c.input, args, size, err)
		}
	}
}

// FuzzParse checks that how a stream is cut into reads cannot matter, and that
// what is parsed can be sent again.
func FuzzParse(f *testing.F) {
	for _, c := range frames {
		f.Add([]byte(c.input))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		const limit = 200
		args, size, err := parseFrame(nil, bytes.Clone(input), limit)
		for cut := range min(len(input), limit) {
			prefix := bytes.Clone(input[:cut])
			_, prefixSize, prefixErr := parseFrame(nil, prefix, limit)
			if prefixErr == errIncomplete && bytes.Equal(prefix, input[:cut]) && (err != nil || cut < size) {
				continue
			}
			if prefixErr != err || prefixSize != size {
				t.Fatalf("the first %d bytes give %d, %v; all give %d, %v", cut, prefixSize, prefixErr, size, err)
			}
		}
		if err != nil {
			return
		}
		again, _, err := parseFrame(nil, []byte(frame(args...)), 1<<20)
		if err != nil || !slices.EqualFunc(args, again, bytes.Equal) {
			t.Fatalf("%q came back as %q, %v", args, again, err)
		}
	})
}

func FuzzParseInt(f *testing.F) {
	for _, seed := range []string{"", "-", "0", "-0", "01", "+1", " 1", "1.0", "-7", "9223372036854775807", "9223372036854775808", "-9223372036854775808", "-9223372036854775809", "18446744073709551617"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, err := strconv.ParseInt(text, 10, 64)
		canonical := err == nil && strconv.FormatInt(want, 10) == text
		if got, ok := syntax.ParseInt([]byte(text)); ok != canonical || ok && got != want {
			t.Fatalf("%q gave %d, %v", text, got, ok)
		}
	})
}

// FuzzGlob compares with the standard library where the two dialects agree.
func FuzzGlob(f *testing.F) {
	for _, pattern := range []string{"*", "a*", "*b", "a*b*c", "a?c", "[ab]bc", "[^a]bc", `a\*`, "[a-c]*c", "**a", "", "[", `\`} {
		for _, text := range []string{"", "abc", "abbcbc", "a*", "bbc"} {
			f.Add(pattern, text)
		}
	}
	shared := regexp.MustCompile(`^(?:[a-z*?]|\\[*?]|\[\^?(?:[a-z]+|[a-c]-[c-z])\])*\n[a-z*?]*$`)
	f.Fuzz(func(t *testing.T, pattern, text string) {
		got := glob.Match([]byte(pattern), []byte(text))
		if want, _ := path.Match(pattern, text); shared.MatchString(pattern+"\n"+text) && got != want {
			t.Fatalf("%q on %q gave %v", pattern, text, got)
		}
	})
}
