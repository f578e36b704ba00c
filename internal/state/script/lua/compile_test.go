package lua

import (
	"fmt"
	"strings"
	"testing"
)

// Each reply is Redis's. gopher-lua's own compiler gets every one of these wrong.
var onceMiscompiled = map[string]struct{ source, want string }{
	"a call into the last parameter":   {"local function f(options) local most = 9 if not options then options = {} end return most end return f()", "9"},
	"an operator into the last one":    {"local function f(size, at) at = at % size return at end return f(10, 43)", "3"},
	"(...) into a local":               {"local function f(...) local low local high = 8 low = (...) return high - low end return f(2)", "6"},
	"a for with fewer names than 3":    {"local t, sum = {1, 2, 4}, 0 do local a, b, c = 2, 2, 2 end for _, v in next, t do sum = sum + v end return sum", "7"},
	"a for over a call's call":         {"local function get() return ipairs end local sum = 0 for _, v in get()({3, 4}) do sum = sum + v end return sum", "7"},
	"a loop that begins with a jump":   {"local sum = 0 for _, v in ipairs({1, 2, 3}) do if false then sum = -1 end sum = sum + v end return sum", "6"},
	"a loop that ends at once":         {"if KEYS then for _ in ipairs({1}) do break end end return 4", "4"},
	"a call after 50 elements":         {"local t = {" + strings.Repeat("1, ", 50) + "unpack({2, 3})} return #t", "52"},
	"a keyed field after 50 elements":  {"local t = {" + strings.Repeat("1, ", 50) + "k = tostring(2), 3} return t[1] + t[51]", "4"},
	"a call in the last, keyed, field": {"local t = {1, k = unpack({2, 3})} return #t", "1"},
}

func TestScriptsAreCompiledRightly(t *testing.T) {
	for name, c := range onceMiscompiled {
		if got := eval(New(), c.source).Reply.String(); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

// The count of a function's upvalues is one byte, and used to wrap around.
func TestAFunctionWithTooManyUpvaluesIsNotCompiled(t *testing.T) {
	source := "local a" + numbered(",a%d", 130) + " return function() local b" + numbered(",b%d", 130) +
		" return function() " + numbered("a=a%d ", 130) + numbered("b=b%d ", 130) + "end end"
	if failure := Check([]byte(source)); failure == nil || !strings.Contains(failure.String(), "too many upvalues") {
		t.Errorf("got %q", failure)
	}
}

// sumOf adds up n terms in a balanced tree, which stays within the limit on nesting.
func sumOf(term string, n int) string {
	if n == 1 {
		return term
	}
	return "(" + sumOf(term, n/2) + "+" + sumOf(term, n-n/2) + ")"
}

// Folding a constant allocates, so allocations count that work where a clock would be unsteady.
func TestAConstantIsFoldedOnceHoweverDeepItLies(t *testing.T) {
	allocations := func(depth int) float64 {
		source := []byte("local x return " + sumOf("1.5", 500) + strings.Repeat("+x", depth))
		if failure := Check(source); failure != nil {
			t.Fatal(failure)
		}
		return testing.AllocsPerRun(1, func() { Check(source) })
	}
	if shallow, deep := allocations(1), allocations(150); deep > 2*shallow {
		t.Errorf("it takes %v allocations under one addition, and %v under 150", shallow, deep)
	}
}

// slowToCompile are the scripts that we know to keep the compiler busy for longest.
var slowToCompile = map[string]string{
	"deep constants": "local x return " + sumOf("4.9e-324", 200) + strings.Repeat("+x", 180),
	"many NaNs":      "return {" + strings.Repeat("0/0,", 1900) + "}",
	"far names":      farNames,
}

var farNames = "local far " + strings.Repeat("return function(a"+numbered(",b%02d", 60)+") ", 30) +
	"return {" + strings.Repeat("far,", 1500) + "}" + strings.Repeat(" end", 30)

func TestTheSearchForNamesIsPaidFor(t *testing.T) {
	if p := compile([]byte(farNames)); p.cost.stopped == "" {
		t.Errorf("1,500 searches through 1,800 names cost %d steps", p.cost.steps)
	}
}

func BenchmarkSlowToCompile(b *testing.B) {
	for name, source := range slowToCompile {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				Check([]byte(source))
			}
		})
	}
}

func TestEveryLimitAborts(t *testing.T) {
	const chain = "local t = {} for i = 1, 9 do t = setmetatable({}, {__index = t, __newindex = t}) end "
	limits := map[string]string{
		"locals":       "local a" + numbered(",a%d", 200),
		"registers":    "return 1" + strings.Repeat(",1", 300),
		"__index":      chain + "pcall(function() return t.x end)",
		"__newindex":   chain + "pcall(function() t.x = 1 end)",
		"JSON to text": "local t = {} for i = 1, 201 do t = {t} end pcall(cjson.encode, t)",
		"text to JSON": "pcall(cjson.decode, ('['):rep(201))",
	}
	for _, sources := range []map[string]string{limits, uncompilable} {
		for name, source := range sources {
			if result := eval(New(), source); !result.Aborted {
				t.Errorf("%s gave %.200s, and did not abort", name, result.Reply.String())
			}
		}
	}
	for _, mistake := range []string{"return +", "break", "return function() return ... end"} {
		if result := eval(New(), mistake); result.Aborted || result.Reply.Code() == 0 {
			t.Errorf("%s gave %+v, and not an ordinary error", mistake, result)
		}
	}
}

// The comparison with Redis passes over programs that get this error, so it must come no sooner.
func TestProtectedCallsNestEightDeepAndNoMore(t *testing.T) {
	const nest = "local function f(n) if n == 0 then return 7 end return select(2, pcall(f, n - 1)) end for _ = 1, 20 do pcall(error) f(%d) end return f(%[1]d)"
	if got := eval(New(), fmt.Sprintf(nest, 8)).Reply.String(); got != "7" {
		t.Errorf("at 8 it gave %s", got)
	}
	if got := eval(New(), fmt.Sprintf(nest, 9)).Reply.String(); !strings.Contains(got, "pcalls are nested") {
		t.Errorf("at 9 it gave %s", got)
	}
}
