package differential

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// programRules make whole programs, to try the compiler where grammar tries the library:
// any number of locals, parameters, closures and loops, in any nesting.
//
// A variable keeps one kind of value: n is a number, s a string, v any scalar or nil, and
// l a list of numbers. A name in angle brackets is one of these rules, or one of the
// directives that [writer.directive] explains. Each rule's first choice ends the recursion.
//
// No "for" has more than three expressions, since Redis's own compiler gets that wrong.
var programRules = map[string][]string{
	"n": choices(`
<get n>
<get n>
<integer>
(<n> + <n>)
<get n> - <get n> * <integer>
(<n> * <n> % 101)
(<n> % -7)
(<n> / 4)
(- <n>)
#(<s>)
#(<l>)
((<l>)[<n> % 3] or <n>)
(<v> and <n> or <n>)
(<n> or <v>)
(<call>)
<call>
(show(<n>, <values>))
select('#', <values>)
math.max(<n>, (<n>))
(<text of n> + 1)
({<v>, k = <n>, <values>}).k
({[<s>] = <v>, <n>})[1]
box(<n>):plus(<n>)
(box(<n>) % <n>)
(<s> .. box(<n>))
box(<n>)[<s> .. '?']
(box(<n>)(<values>))
((<function>)(<arguments>))`),
	"s": choices(`
<get s>
<get s>
<word>
(<s> .. <s>):sub(-12)
(<text of n> .. <get s>:sub(1, 3) .. <text of n>)
(<v> and <s> or <s>)
(<s>):upper()
type((<v>))
table.concat(<l>, '', 1, 0)
((<s>):gsub('%a', function(c) return <get v> and c .. c end, 2))`),
	"v": choices(`
<get v>
<get v>
<constant>
<constant>
<n>
<s>
(<many>)
(not <v>)
(<v> and <v>)
(<v> or <v>)
(<v> and <v> or <v>)
(<get v> or <get v> and <v>)
(<n> <order> <n>)
(<s> <order> <s>)
(box(<n>) <order> box(<n>))
(<v> == <v>)
(<v> ~= <v>)
(<l>)[<n>]`),
	"l": choices(`
<get l>
<get l>
{}
{<n>, (<n>)}
{<n>, k = <many>}
{<n>; unpack({<n>, (<n>)})}
{<n>, <filler><n>, k = <v>, (<s>):byte(1, 2)}
{<n>, <filler><n>, <n>, k = <many>}
(<v> and <l> or <l>)`),
	"many":   {"<dots>", "<dots>", "<call>", "show(<values>)", "show()", "unpack(<l>)", "select(2, <v>, <values>)", "(<s>):find('(%a)(%a?)')"},
	"values": {"<get v>", "<v>", "<many>", "<v>, <values>", "<many>, <values>"},
	// Adding zero hides a constant -0, which a function may take for its constant 0.
	"text of n": {"tostring(<n> + zero)"},
	"integer":   {"1", "0", "2", "3", "-1", "17", "0x1f", "2.5e1"},
	"word":      {"'ab'", "''", "'Quota 9'", `"\116\n"`, " [==[]]]==] "},
	"constant":  {"nil", "false", "true", "0", "'c'"},
	"order":     {"<", "<=", ">", ">="},
	// A constructor stores 50 elements at a time.
	"filler": {"", strings.Repeat("8, ", 47), strings.Repeat("8, ", 48), strings.Repeat("8, ", 49), strings.Repeat("8, ", 98)},
	"statement": choices(`
show(<get n>, <get v>)
show(<values>)
local <new n> = <n><declare>
local <new s> = <s><declare>
local <new v> = <v><declare>
local <new l> = <l><declare>
local <new v><declare>
local <new n>, <new v>, <new v> = <n>, <values><declare>
local <new s>, <new l> = <s>, <l>, <values><declare>
<set n> = <n>
<set n> = <n>
<set s> = <s>
<set v> = <v>
<set v> = <many>
<set l> = <l>
<set n>, <set s> = <n>, <s>
<set n>, <set v>, <set v> = <n>, <values>
<get l>[1], <set l>, <set n> = <n>, <l>, <n>
<get l>[1] = <n>
box(<n>)[<s> .. '?'] = <v>
table.insert(<get l>, (<n>))
<call>
show(<call>)
local function <name f><signature><publish> show(<call>)
local function <name f><signature><publish> show(<call>)
local <name f> = <function><publish> show(<call>)
local <name m> = {} function <its name>:go<signature><publish> show(<call>)
show(pcall(function(...) return (<function>)(<arguments>) end))
show(xpcall(function(...) show((<function>)(<arguments>)) end, show))
do <block> end
if <v> then <block> end
if <v> then <block> <exit> end
if <constant> then <block> else <block> end
if <v> then <block> elseif <v> then <exit> else <block> end
for <new n> = <n> % 3, <n> % 4 do <loop> end
for <new n> = '2', 1, -0.5 do <loop> end
for <new n>, <new v> in ipairs({<n>, <values>}) do <loop> end
for <new n> in pairs({<n>, (<n>)}) do <loop> end
for <new n>, <new n> in next, {<n>, (<n>)} do <loop> end
for <new n>, <new n>, <new v> in show(ipairs)({<n>, (<n>)}) do <loop> end
for <new n>, <new v>, <new v>, <new v> in count, 2, <n> % 2 do <loop> end
for <new s> in (<s>):sub(1, 3):gmatch('.') do <loop> end
do local turns = 0 while turns < 2 and <v> do turns = turns + 1; <loop> end end
do local turns = 0 while true do <loop> turns = turns + 1 if turns > 1 then break end end end
do local turns = 0 repeat turns = turns + 1; <repeat> or turns > 1 end
later[#later + 1] = function() return <get n>, <get v>, <get s> end
do local own = <n> later[#later + 1] = function() own = own + 1 return own end; <block> end
<constants>`),
	"exit":   {"<break>", "<break>", "<break>", "<return>", "<return>", "error(<s>)", "error({err = 'E mine'})", "show(<get v> .. 1)"},
	"result": {"<n>", "<n>, <values>", "<call>"},
}

// programPrelude has what the rules use. box is a number behind metamethods.
const programPrelude = `local shown, later, zero = {}, {}, 0 ` +
	`local function show(...) for i = 1, select('#', ...) do local x = select(i, ...) ` +
	`shown[#shown + 1] = type(x) == 'number' and tostring(x + zero) or (type(x) == 'table' or type(x) == 'function') and type(x) or tostring(x) end ` +
	`shown[#shown + 1] = '.' return ... end ` +
	`local function copy(x) return x end ` +
	`local function count(last, i) if i < last then return i + 1, i > 0, nil, 'more' end end ` +
	`local box do local meta = {__mod = function(a, b) return a.n - b end, __concat = function(a, b) return #a + b.n end, ` +
	`__lt = function(a, b) return a.n < b.n end, __call = function(b, ...) return b.n, ... end, __newindex = function(_, k, x) show(k, x) end, ` +
	`__index = function(_, k) return k == 'plus' and function(b, n) return b.n + n end or #k end} ` +
	`function box(n) return setmetatable({n = n}, meta) end end `

// variable is a local. A function's kind is f, and it calls only older ones, so that every program ends.
type variable struct {
	name, kind string
	level      int // of the function that declares it
	// shared lets inner functions assign to it. It is then read through a call, since Lua
	// does not say whether "x + f()" sees what f does to x.
	shared     bool
	parameters []string // the kinds of a function's
}

// writer writes one program from left to right, and knows what is in scope.
type writer struct {
	generator
	place
	names      int
	statements int // how many more to write
}

// place is what ends with a block.
type place struct {
	scope           []variable
	level, depth    int
	inLoop, hasDots bool
}

var placeholder = regexp.MustCompile(`<[a-z][a-z ]*>`)

func (w *writer) write(template string) string {
	var declaring []variable // the expressions in between may have declarations of their own
	var function, callee variable
	return placeholder.ReplaceAllStringFunc(template, func(match string) string {
		name := strings.Trim(match, "<>")
		verb, kind, _ := strings.Cut(name, " ")
		switch verb {
		case "new":
			declaring = append(declaring, w.newVariable(kind, declaring))
			return declaring[len(declaring)-1].name
		case "declare":
			w.scope = append(w.scope, declaring...)
			return ""
		case "loop":
			return w.block(declaring, true, "")
		case "name":
			w.names++
			function = variable{name: fmt.Sprint(kind, w.names), kind: "f"}
			return function.name
		case "its":
			defer func() { function.name += ":go" }()
			return function.name
		case "function", "signature":
			var text string
			text, callee.parameters = w.function()
			return map[string]string{"function": "function"}[verb] + text
		case "publish":
			function.parameters = callee.parameters
			w.scope = append(w.scope, function)
			return ""
		case "arguments":
			return w.arguments(callee)
		}
		if rule := programRules[name]; rule != nil {
			return w.choose(rule)
		}
		return w.directive(verb, kind)
	})
}

func (w *writer) choose(rule []string) string {
	if w.depth--; w.depth < 0 {
		rule = rule[:1]
	}
	defer func() { w.depth++ }()
	return w.write(w.pick(rule))
}

// directive writes what depends on the place: a variable to get or set, a call of a
// function in scope, and the words that are allowed only in some places.
func (w *writer) directive(verb, kind string) string {
	switch verb {
	case "get":
		if v := w.find(kind, false); v.shared {
			return "copy(" + v.name + ")"
		} else {
			return v.name
		}
	case "set":
		return w.find(kind, true).name
	case "call":
		f := w.find("f", false)
		return f.name + "(" + w.arguments(f) + ")"
	case "dots":
		return map[bool]string{true: "...", false: "count(1, 0)"}[w.hasDots]
	case "break":
		return map[bool]string{true: "break"}[w.inLoop]
	case "return":
		return w.write("return <result>")
	case "block":
		return w.block(nil, w.inLoop, "")
	case "repeat": // its condition sees its locals
		return w.block(nil, true, "until <v>")
	case "constants": // more of them than an operand can name
		if !w.oneIn(8) {
			return "show()"
		}
		var list []string
		for i := range 245 + w.IntN(15) {
			list = append(list, strconv.Itoa(1000+i))
		}
		return "show(#{" + strings.Join(list, ",") + "})"
	}
	panic("there is no rule or directive " + verb)
}

// newVariable sometimes hides an older one of its kind.
func (w *writer) newVariable(kind string, beside []variable) variable {
	w.names++
	v := variable{name: fmt.Sprint(kind, w.names), kind: kind, level: w.level, shared: w.oneIn(4)}
	if old := w.find(kind, false); w.oneIn(8) && len(beside) == 0 && old.level >= 0 {
		v.name = old.name
	}
	return v
}

// find prefers recent variables, since a compiler's mistakes are about neighbouring registers.
func (w *writer) find(kind string, toSet bool) variable {
	var found []variable
	hidden := map[string]bool{}
	for _, v := range slices.Backward(w.scope) {
		if v.kind == kind && !hidden[v.name] && (!toSet || v.shared || v.level == w.level) {
			found = append(found, v)
		}
		hidden[v.name] = true
	}
	return found[w.IntN(1+w.IntN(len(found)))]
}

func (w *writer) arguments(f variable) string {
	var args []string
	for _, kind := range f.parameters {
		args = append(args, "<"+kind+">")
	}
	if len(args) > 0 && args[len(args)-1] == "<v>" && w.oneIn(2) {
		args = args[:len(args)-1]
	} else if w.depth > 0 && w.oneIn(3) {
		args = append(args, "<values>")
	}
	return w.write(strings.Join(args, ", "))
}

// function writes all that follows a function's name. Its first result is a number.
func (w *writer) function() (text string, kinds []string) {
	defer func(outer place) { w.place = outer }(w.place)
	w.level++
	var parameters []variable
	var names []string
	for range w.IntN(4) {
		p := w.newVariable(w.pick([]string{"n", "n", "s", "v", "v", "l"}), parameters)
		parameters, names, kinds = append(parameters, p), append(names, p.name), append(kinds, p.kind)
	}
	if w.hasDots = w.oneIn(3); w.hasDots {
		names = append(names, "...")
	}
	return "(" + strings.Join(names, ", ") + ") " + w.block(parameters, false, "<return>") + " end", kinds
}

// block shows its locals at its end, so that one which was overwritten is noticed.
func (w *writer) block(locals []variable, inLoop bool, last string) string {
	defer func(outer place) { w.place = outer }(w.place)
	outer := len(w.scope)
	w.scope, w.inLoop = append(slices.Clip(w.scope), locals...), inLoop
	var text strings.Builder
	for n := 1 + w.IntN(5); n > 0 && w.statements > 0; n-- {
		w.statements, w.depth = w.statements-1, 1+w.IntN(3)
		text.WriteString(w.write(w.pick(programRules["statement"])) + "; ")
	}
	var names []string
	for _, v := range w.scope[outer:] {
		if v.kind != "f" {
			names = append(names, v.name+map[string]string{"l": "[1]"}[v.kind])
		}
	}
	if len(names) > 0 {
		text.WriteString("show(" + strings.Join(names, ", ") + "); ")
	}
	w.depth = w.IntN(3)
	return text.String() + w.write(last)
}

func (g generator) program() string {
	w := writer{generator: g, statements: 5 + g.IntN(35), place: place{hasDots: true}}
	// These are never hidden, so that there is always a variable of each kind.
	for _, kind := range []string{"n", "s", "v", "l", "f"} {
		w.scope = append(w.scope, variable{name: kind, kind: kind, level: -1, shared: kind != "f"})
	}
	var body strings.Builder
	for w.statements > 0 {
		body.WriteString("show(pcall(function(...) " + w.block(nil, false, "") + " end, 1, nil, 'three')) ")
	}
	return programPrelude + "local n, s, v, l, f = 5, 'seed', nil, {4, 6}, function() return 2, 'f' end " + body.String() +
		"show(n, s, v, unpack(l)) for _, f in ipairs(later) do show(f()) show(f()) end return shown"
}

var beyondALimit = regexp.MustCompile(`^-ERR.*(it took more than|it allocated more than|reply is larger|is too complex|pcalls are nested|more than \d+ tokens)`)

func TestProgramsAgainstRedis(t *testing.T) {
	p := &pair{ours: dial(t, tallyhouse(t), 2), redis: dial(t, localtest.Redis(t), 2)}
	g := generator{Rand: rand.New(rand.NewPCG(*seed, 0))}
	compared, skipped := 0, 0
	for compared < *rounds {
		args := []string{"EVAL", g.program(), "0"}
		got := p.ours.do(args...)
		if beyondALimit.MatchString(got) {
			if skipped++; skipped > 10+compared/10 {
				t.Fatalf("%d programs were beyond a limit, and only %d within: %s", skipped, compared, got)
			}
			continue
		}
		want := p.redis.do(args...)
		if strings.HasPrefix(want, "-") {
			t.Fatalf("%s\nis no sound program:\n ours: %s\nRedis: %s", args[1], got, want)
		}
		p.recent = nil
		p.judge(args, got, want)
		if compared++; compared%1000 == 0 {
			p.redis.do("SCRIPT", "FLUSH") // it keeps every script
		}
	}
	t.Logf("%d programs were compared, and %d more were beyond a limit", compared, skipped)
}
