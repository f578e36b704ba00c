package lua

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
)

func (in *interpreter) openLibraries() {
	stringTable := in.library(stringLibrary, nil)
	in.globals = in.library(baseLibrary, fields{
		"_VERSION": glua.LString("Lua 5.1"),
		"string":   stringTable,
		"table":    in.library(tableLibrary, nil),
		"math":     in.library(mathLibrary, fields{"pi": glua.LNumber(math.Pi), "huge": glua.LNumber(math.Inf(1))}),
		"bit":      in.library(bitLibrary, nil),
		"struct":   in.library(structLibrary, nil),
		"cjson":    in.library(jsonLibrary, fields{"null": jsonNull}),
		"redis":    in.library(redisLibrary, redisConstants),
	})
	in.setGlobal("_G", in.globals)
	in.globals.Metatable = in.library([]function{{"__index", func(f frame) int {
		return f.fail("Script attempted to access nonexistent global variable '%s'", f.string(2))
	}}}, nil)
	in.guard = in.library(nil, nil)
	in.guard.Metatable = in.library([]function{{"__newindex", func(f frame) int { return f.fail(textReadOnly) }}}, fields{"__index": in.globals})

	in.stringMetatable = in.library(stringArithmetic, fields{"__index": stringTable})
	in.shownMetatable = in.library(nil, fields{"__index": stringTable})
	for _, operator := range operators {
		in.operators = append(in.operators, in.wrap(operator))
	}
}

// setGlobal is for between runs, when no script can use the moment in which the globals are writable.
func (in *interpreter) setGlobal(name string, value glua.LValue) {
	in.globals.SetReadOnly(false)
	in.globals.RawSetString(name, value)
	in.globals.SetReadOnly(true)
}

type fields = map[string]glua.LValue

// library returns a read-only table.
func (in *interpreter) library(functions []function, others fields) *glua.LTable {
	t := newTable(0, len(functions)+len(others))
	for _, fn := range functions {
		t.RawSetString(fn.name, in.wrap(fn))
	}
	for _, name := range slices.Sorted(maps.Keys(others)) {
		t.RawSetString(name, others[name])
	}
	t.SetReadOnly(true)
	return t
}

var baseLibrary = []function{
	{"assert", assert},
	{"error", raiseError},
	{"pcall", pcall},
	{"xpcall", xpcall},
	{"type", func(f frame) int { return f.returns(glua.LString(f.value(1).Type().String())) }},
	{"tonumber", tonumber},
	{"tostring", tostring},
	{"select", selectArguments},
	{"unpack", unpack},
	{"ipairs", ipairs},
	{"pairs", pairs},
	{"next", func(f frame) int { return f.returnEntry(f.next(f.table(1), f.Get(2), new(int))) }},
	{"rawequal", func(f frame) int { f.scan(f.value(1)); return f.returns(glua.LBool(f.Get(1) == f.value(2))) }},
	{"rawget", func(f frame) int { f.scan(f.Get(2)); return f.returns(f.table(1).RawGet(f.value(2))) }},
	{"rawset", func(f frame) int {
		f.rawSet(f.writable(f.table(1)), f.value(2), f.value(3))
		return f.returns(f.Get(1))
	}},
	{"getmetatable", getmetatable},
	{"setmetatable", setmetatable},
}

func assert(f frame) int {
	switch {
	case glua.LVAsBool(f.value(1)):
		return f.GetTop()
	case f.omitted(2):
		return f.fail("assertion failed!")
	}
	return f.fail("%s", f.string(2))
}

func raiseError(f frame) int {
	level := f.intOr(2, 1)
	if message, ok := toString(f.Get(1)); ok && level > 0 {
		return f.raise(f.text(f.position(level) + message))
	}
	return f.raise(f.Get(1))
}

// try calls a function on the next thread. It pushes the results, or returns the error.
func (f frame) try(fn glua.LValue, args ...glua.LValue) (failure glua.LValue) {
	if f.depth++; f.depth > maxProtectedCalls {
		f.stop("ERR script stopped: its pcalls are nested more than %d deep", maxProtectedCalls)
	}
	thread := f.thread()
	thread.Push(fn)
	for _, arg := range args {
		thread.Push(arg)
	}
	failure = f.protect(thread, len(args), glua.MultRet)
	for i := range thread.GetTop() {
		f.Push(thread.Get(i + 1))
	}
	thread.SetTop(0)
	f.depth--
	return failure
}

func pcall(f frame) int {
	fn := f.value(1)
	f.allocate(f.GetTop() * bytesPerString)
	args := make([]glua.LValue, f.GetTop()-1)
	for i := range args {
		args[i] = f.Get(i + 2)
	}
	f.SetTop(0)
	f.Push(glua.LTrue)
	failure := f.try(fn, args...)
	if failure == nil {
		return f.GetTop()
	}
	// Redis's pcall turns a command's error back into a string.
	if t, ok := failure.(*glua.LTable); ok && glua.LVCanConvToString(t.RawGetString("err")) {
		failure = t.RawGetString("err")
	}
	return f.returns(glua.LFalse, failure)
}

func xpcall(f frame) int {
	fn, handler := f.Get(1), f.value(2)
	f.SetTop(0)
	f.Push(glua.LTrue)
	failure := f.try(fn)
	if failure == nil {
		return f.GetTop()
	}
	if f.try(handler, failure) != nil {
		return f.returns(glua.LFalse, glua.LString("error in error handling"))
	}
	return f.returns(glua.LFalse, f.Get(2))
}

func tonumber(f frame) int {
	base := f.intOr(2, 10)
	if base == 10 {
		if n, ok := f.toNumber(f.value(1)); ok {
			return f.returnNumber(n)
		}
		return f.returns(glua.LNil)
	}
	text := f.string(1)
	if base < 2 || base > 36 {
		f.badArgument(2, "base out of range")
	}
	f.spend(2*stepsPerConversion + len(text))
	text, _, _ = strings.Cut(text, "\x00")
	text, negative := strings.CutPrefix(strings.Trim(text, spaces), "-")
	if base == 16 && len(text) > 2 && strings.EqualFold(text[:2], "0x") {
		text = text[2:]
	}
	const digits = "0123456789abcdefghijklmnopqrstuvwxyz"
	if text = strings.TrimPrefix(text, "+"); text == "" || strings.Trim(text, digits[:base]+strings.ToUpper(digits[:base])) != "" {
		return f.returns(glua.LNil)
	}
	n, err := strconv.ParseUint(text, base, 64) // too great a number becomes the greatest, as in C
	if negative && err == nil {
		n = -n
	}
	return f.returnNumber(float64(n))
}

func tostring(f frame) int {
	v := f.value(1)
	if method := metamethod(v, "__tostring"); method != glua.LNil {
		return f.returns(f.invoke(method, v))
	}
	if v.Type() == glua.LTString {
		return f.returns(v)
	}
	f.spend(stepsPerConversion)
	return f.returnString(f.show(v))
}

func (r *run) show(v glua.LValue) string {
	if s, ok := toString(v); ok {
		return s
	}
	switch v.Type() {
	case glua.LTNil, glua.LTBool:
		return v.String()
	case glua.LTUserData:
		return "userdata: (nil)"
	}
	if r.addresses == nil {
		r.addresses = map[glua.LValue]int{}
	}
	if r.addresses[v] == 0 {
		r.allocate(bytesPerKey)
		r.addresses[v] = len(r.addresses) + 1
	}
	return fmt.Sprintf("%s: 0x%012x", v.Type(), r.addresses[v])
}

func selectArguments(f frame) int {
	top := f.GetTop()
	if s, ok := f.Get(1).(glua.LString); ok && strings.HasPrefix(string(s), "#") {
		return f.returnInt(top - 1)
	}
	i := f.int(1)
	if i < 0 {
		i += top
	}
	if i < 1 {
		f.badArgument(1, "index out of range")
	}
	return top - min(i, top)
}

func unpack(f frame) int {
	t := f.table(1)
	first, last := f.intOr(2, 1), f.intOr(3, f.length(t))
	if last-first >= maxResults {
		f.fail("too many results to unpack")
	}
	for i := first; i <= last; i++ {
		f.Push(element(t, i))
	}
	return max(last-first+1, 0)
}

// element is t[i], without metamethods.
func element(t *glua.LTable, i int) glua.LValue {
	if 0 < i && i < glua.MaxArrayIndex {
		return t.RawGetInt(i)
	}
	return t.RawGetH(glua.LNumber(i))
}

func ipairs(f frame) int {
	t := f.table(1)
	return f.returns(f.iterator(func(f frame) int {
		i := f.int(2) + 1
		return f.returnEntry(glua.LNumber(i), element(f.table(1), i))
	}), t, glua.LNumber(0))
}

func pairs(f frame) int {
	t, last, paid := f.table(1), glua.LNil, 0
	return f.returns(f.iterator(func(f frame) int {
		if from := f.Get(2); f.table(1) != t || from != last || from == glua.LNil {
			t, paid = f.table(1), 0 // this is not the traversal that has paid
		}
		var value glua.LValue
		last, value = f.next(t, f.Get(2), &paid)
		return f.returnEntry(last, value)
	}), t, glua.LNil)
}

func (f frame) returnEntry(key, value glua.LValue) int {
	if value == glua.LNil {
		return f.returns(glua.LNil)
	}
	return f.returns(key, value)
}

func getmetatable(f frame) int {
	if shown := metamethod(f.value(1), "__metatable"); shown != glua.LNil {
		return f.returns(shown)
	}
	switch v := f.Get(1).(type) {
	case *glua.LTable:
		return f.returns(v.Metatable)
	case glua.LString:
		return f.returns(f.shownMetatable)
	}
	return f.returns(glua.LNil)
}

func setmetatable(f frame) int {
	t, metatable := f.table(1), f.Get(2)
	if f.GetTop() < 2 || metatable != glua.LNil && metatable.Type() != glua.LTTable {
		f.badArgument(2, "nil or table expected")
	}
	if metamethod(t, "__metatable") != glua.LNil {
		f.fail("cannot change a protected metatable")
	}
	f.writable(t).Metatable = metatable
	f.surcharge = glua.MaxTableGetLoop / 2
	return f.returns(t)
}
