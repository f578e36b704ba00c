package lua

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// echo answers a command with its last argument, "fail" with an error, and "fatal" fatally.
func echo(args [][]byte) (command.Reply, bool) {
	if name := string(args[0]); name == "fail" || name == "fatal" {
		return command.AppendError(nil, command.CodeNoPerm, "no"), name == "fatal"
	}
	return command.AppendBulk(nil, args[len(args)-1]), false
}

func eval(in *Engine, source string) Result {
	return in.Run(Caller{}, []byte(source), [][]byte{[]byte("key")}, [][]byte{[]byte("5"), []byte("010")}, echo)
}

// evalIn runs a script that compiles in an interpreter that others use too, as no Engine would.
func evalIn(in *interpreter, source string) Result {
	return in.execute(compile([]byte(source)), []byte(source), [][]byte{[]byte("key")}, [][]byte{[]byte("5"), []byte("010")}, run{call: echo})
}

func numbered(format string, n int) string {
	var b strings.Builder
	for i := range n {
		fmt.Fprintf(&b, format, i)
	}
	return b.String()
}

func forever(setup, body string) string { return setup + " while true do " + body + " end" }

const (
	long     = "local s, z = ('a'):rep(5e5), ('a'):rep(5e5) "
	emptied  = "local t = {} for i = 1, 3000 do t[-i] = 1 end for i = 1, 3000 do t[-i] = nil end "
	hollow   = "local t = {} t[60000] = 1 t[60000] = nil "
	thousand = "local t = {} for i = 1, 1000 do t[i] = i * 7919 % 1000 end "
)

// hostile has a script for each way we know to make one instruction or one call costly.
var hostile = map[string]string{
	"loop":                forever("", ""),
	"arithmetic":          forever("local x = 1", "x = x * 1.1 + 2 ^ 1000.5"),
	"loop in pcall":       forever("", "pcall(function() while true do end end)"),
	"loop in handler":     forever("", "xpcall(error, function() while true do end end)"),
	"tail calls":          "local function f() return f() end f()",
	"recursion":           "local function f() return 1 + f() end f()",
	"recursion in pcall":  forever("local function f() return 1 + f() end", "pcall(f)"),
	"nested pcall":        "local function f() pcall(f) end f()",
	"recursive __index":   "local t = setmetatable({}, {__index = function(t, k) return t[k] + 1 end}) return t.x",
	"recursive gsub":      "local function f() return (('a'):gsub('a', f)) end f()",
	"errors":              forever("", "pcall(error, 'x')"),
	"deep errors":         forever("local function f(n) if n == 0 then error('x') end f(n - 1) end", "pcall(f, 190)"),
	"long errors":         forever(long, "pcall(error, s, 0) pcall(function() return (nil)[s] end)"),
	"doubling":            forever("local s = 'a'", "s = s .. s"),
	"wide concatenation":  long + "return s" + strings.Repeat("..s", 150),
	"rep":                 "return ('a'):rep(2^40)",
	"rep of nothing":      forever("", "(''):rep(2^31)"),
	"array":               forever("local t = {}", "t[#t + 1] = 1"),
	"sparse arrays":       forever("", "local t = {} t[60000] = 1"),
	"sparse constructors": forever("", "local t = {[60000] = 1}"),
	"sparse rawset":       forever("", "rawset({}, 60000, 1)"),
	"sparse insert":       forever("", "table.insert({}, 60000, 1)"),
	"insert far back":     "table.insert({}, -2^31, 1)",
	"keys":                forever("local t, i = {}, 0", "i = i - 1 t[i] = i"),
	"tables":              forever("local t", "t = {t}"),
	"small maps":          forever("", "local t = {} t.a = 1"),
	"small arrays":        forever("", "local t = {} t[1] = 1"),
	"records":             forever("", "local t = {a = 1}"),
	"mixed constructors":  forever("local k = 'a'", "local t = {[k] = 1, [0.5] = 1, [1] = 1}"),
	"closures":            forever("local f", "local g = f f = function() return g end"),
	"upvalues":            "local function f(n) local a" + numbered(",a%d", 50) + " local function g() return a" + numbered(",a%d", 50) + " end if n > 0 then f(n - 1) end while true do g() end end f(100)",
	"wide frames":         forever("local function f(x) if x then local a"+numbered(",a%d", 180)+" end end", "f()"),
	"__index chain":       forever("local t = {} for i = 1, 6 do t = setmetatable({}, {__index = t}) end local x", strings.Repeat("x = t.a ", 50)),
	"comparison":          forever(long, "local b = s < z"),
	"equality":            forever(long, "local b = s == z or rawequal(s, z)"),
	"long key":            forever(long+"local t = {"+numbered("a%d = 1,", 20)+"}", "local v = t[s]"),
	"long literal key":    forever("local t = {"+numbered("a%d = 1,", 20)+"}", "local v = t['"+strings.Repeat("a", 60_000)+"']"),
	"deleted long keys":   forever("local s, t = ('a'):rep(9000), {z = 1} for i = 1, 50 do t[s:sub(i)] = 1 t[s:sub(i)] = nil end", "next(t, 'z')"),
	"next":                forever(emptied+"t.z = 1", "next(t)"),
	"pairs":               forever(emptied+"t.z = 1", "for k in pairs(t) do end"),
	"next over holes":     forever(hollow, "next(t)"),
	"length over holes":   forever(hollow, "local n = #t"),
	"varargs":             "local function f(...) while true do select('#', ...) end end f(unpack({}, 1, 7000))",
	"growing varargs":     "local function f(...) return f(1, ...) end f()",
	"many results":        forever("local function f(n) if n == 0 then return unpack({}, 1, 7000) end return 1, f(n - 1) end", "f(150)"),
	"modulo":              forever("local a, b = 1e308, 3e-308", "local c = a % b"),
	"fmod":                forever("", "math.fmod(1e308, 3e-308)"),
	"long number":         forever("local s = ('1'):rep(700) .. 'e-999'", "local n = s + 0"),
	"tiny number":         forever("", "tonumber('4.9e-324')"),
	"number to text":      forever("", "local s = 1e-300 .. ''"),
	"format":              forever("", "string.format('%99.99f', 1e-300)"),
	"format quotes":       forever(long, "string.format('%q', s)"),
	"backtracking":        "return ('a'):rep(40):find(('a*'):rep(20) .. 'b')",
	"lazy backtracking":   long + "return s:find('.-.-.-b')",
	"deep pattern":        long + "return s:find(('a?'):rep(1e5))",
	"long set":            long + "return s:find('[' .. ('b'):rep(1e5) .. ']')",
	"balance":             long + "return s:find('%bab')",
	"plain find":          long + "return s:find(('a'):rep(2e5) .. 'b', 1, true)",
	"gsub":                long + "return s:gsub('', z)",
	"gsub template":       long + "return s:gsub('', ('%0'):rep(1e5))",
	"gmatch":              forever(long, "for _ in s:gmatch('') do end"),
	"upper":               forever(long, "s:upper()"),
	"byte":                forever("local s = ('\\200'):rep(7000)", "s:byte(1, -1)"),
	"sort":                forever(thousand, "table.sort(t) t[1] = 2000"),
	"sort long strings":   long + "local t = {} for i = 1, 1000 do t[i] = s end table.sort(t)",
	"insert in front":     forever("local t = {}", "table.insert(t, 1, 1)"),
	"table.concat":        long + thousand + "return table.concat(t, s)",
	"foreach":             forever(thousand, "table.foreach(t, rawequal) table.foreachi({}, type)"),
	"arg":                 forever("local function f(...) return arg end", "f(unpack({}, 1, 7000))"),
	"pairs from anywhere": forever(emptied+"t.y, t.z = 1, 1 local f = pairs(t)", "f(t)"),
	"maxn":                forever(thousand, "table.maxn(t)"),
	"sha1hex":             forever(long, "redis.sha1hex(s)"),
	"struct":              forever("local f = ('i32'):rep(1000)", "struct.size(f) struct.pack(('x'):rep(1e4))"),
	"encode a lattice":    "local t = {} for i = 1, 100 do t = {t, t} end return cjson.encode(t)",
	"decode":              "return cjson.decode('[' .. ('{\"a\":1},'):rep(5e4) .. '1]')",
	"decode numbers":      forever("local s = '1' .. ('e'):rep(400)", "pcall(cjson.decode, s)"),
	"commands":            forever("", "redis.call('get', 'a')"),
	"long commands":       forever(long, "redis.pcall('set', 'a', s)"),
	"fatal in pcall":      "pcall(redis.pcall, 'fatal') return 1",
	"addresses":           forever("", "tostring({})"),
	"long reply":          long + "return s",
	"endless reply":       "local t = {} t[1] = t return t",
	"lattice reply":       "local t = {} for i = 1, 30 do t = {t, t} end return t",
}

// uncompilable are attacks on the parser and the compiler.
var uncompilable = map[string]string{
	"long source":    "--" + strings.Repeat("a", MaxSourceBytes),
	"parentheses":    "return " + strings.Repeat("(", 60_000),
	"nested tables":  "return " + strings.Repeat("{", 4000) + strings.Repeat("}", 4000),
	"nested blocks":  strings.Repeat("do ", 4000) + strings.Repeat("end ", 4000),
	"long sum":       "return 1" + strings.Repeat("+1", 4000),
	"many constants": "return {" + numbered("%d,", 4000) + "}",
	"many functions": "return {" + strings.Repeat("function() end,", 1500) + "}",
	"many targets":   "local t t.a" + strings.Repeat(",t.a", 2000) + " = 1",
	"long name":      "return " + strings.Repeat("a", 60_000),
}

func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// The prices are estimates, so a script may really allocate somewhat more than MaxBytes.
const mostAllocated = 4 * MaxBytes

func TestHostileScripts(t *testing.T) {
	in := newInterpreter()
	for name, source := range hostile {
		var result Result
		allocated := allocatedBy(func() { result = evalIn(in, source) })
		if text := result.Reply.String(); !result.Aborted || strings.Contains(text, "interpreter failed") {
			t.Errorf("%s: aborted is %v, with %.200s", name, result.Aborted, text)
		}
		if allocated > mostAllocated {
			t.Errorf("%s: it allocated %d KiB", name, allocated>>10)
		}
		if got := evalIn(in, "return redis.call('echo', KEYS[1])").Reply.String(); got != `"key"` {
			t.Errorf("after %s, the next script gave %s", name, got)
		}
	}
}

func TestHostileSources(t *testing.T) {
	for name, source := range uncompilable {
		var reply command.Reply
		allocated := allocatedBy(func() { reply = Check([]byte(source)) })
		if !strings.HasPrefix(reply.String(), "ERR Error compiling script") || allocated > mostAllocated {
			t.Errorf("%s: it allocated %d KiB, and gave %.200s", name, allocated>>10, reply.String())
		}
	}
}

// BenchmarkHostile shows how long each attack holds an interpreter.
func BenchmarkHostile(b *testing.B) {
	for _, scripts := range []map[string]string{hostile, uncompilable} {
		for name, source := range scripts {
			b.Run(name, func(b *testing.B) {
				b.ReportAllocs()
				for in := New(); b.Loop(); {
					eval(in, source)
				}
			})
		}
	}
}

func TestTheCacheIsBounded(t *testing.T) {
	in := New()
	for i := range 1000 {
		eval(in, fmt.Sprint("return ", i))
		if len(in.programs)*bytesPerFunction > maxProgramBytes {
			t.Fatalf("it holds %d programs", len(in.programs))
		}
	}
}

func TestNoScriptSeesAnother(t *testing.T) {
	const observe = `
		local seen = {}
		local function walk(t)
			seen[#seen + 1] = type(getmetatable(t))
			for k, v in pairs(t) do
				seen[#seen + 1] = tostring(k) .. tostring(v)
				if type(v) == 'table' and v ~= _G then walk(v) end
			end
		end
		walk(_G) walk(getmetatable(_G)) walk(getmetatable(''))
		return {redis.sha1hex(table.concat(seen)), false}`
	in := newInterpreter()
	want := evalIn(in, observe)
	if want.Reply.Code() != 0 {
		t.Fatal(want.Reply)
	}
	for _, source := range []string{
		"x = 1", "function x() end", "_G.x = 1", "redis = nil", "redis.call = nil", "local a a, math.pi = 1, 3", "function string:x() end",
		"rawset(math, 'pi', 3)", "rawset(_G, 'x', 1)", "setmetatable(math, {})", "setmetatable(_G, nil)",
		"getmetatable('').__index = {}", "getmetatable(_G).__index = nil", "table.insert(math, 1)",
		"setmetatable({}, {__newindex = math}).x = 1", "KEYS[1] = 'other' setmetatable(ARGV, {})", "redis.setresp(3)",
	} {
		evalIn(in, source)
		if got := evalIn(in, observe); got.Reply.String() != want.Reply.String() {
			t.Fatalf("%q was seen by the next script: %s", source, got.Reply)
		}
	}
}

// FuzzRun wants any source to end within its limits, with a reply, and without a panic.
func FuzzRun(f *testing.F) {
	for _, source := range hostile {
		if len(source) < 1000 {
			f.Add(source)
		}
	}
	in := New()
	f.Fuzz(func(t *testing.T, source string) {
		var result Result
		allocated := allocatedBy(func() { result = eval(in, source) })
		text := result.Reply.String()
		if !result.Reply.Valid() || len(result.Reply) > MaxReplyBytes || allocated > mostAllocated ||
			strings.Contains(text, "interpreter failed") || strings.Contains(text, "runtime error") {
			t.Fatalf("it allocated %d KiB, and gave %.300s", allocated>>10, text)
		}
	})
}
