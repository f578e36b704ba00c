package lua

import (
	"fmt"
	"strings"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
)

// function is an operator, or a function of the library. It returns how many values at
// the top of the stack are its results.
type function struct {
	name string
	run  func(frame) int
}

// frame is one call of a function. Its arguments are numbered from 1.
type frame struct {
	*glua.LState
	*interpreter
	name string
}

func (in *interpreter) wrap(fn function) *glua.LFunction {
	return &glua.LFunction{IsG: true, GFunction: func(thread *glua.LState) int {
		args := thread.GetTop()
		results := fn.run(frame{thread, in, fn.name})
		in.spend(stepsPerLibraryCall + (args+results)/2)
		return results
	}}
}

// iterator returns a function that holds the state of one loop.
func (f frame) iterator(next func(frame) int) glua.LValue {
	f.allocate(2 * bytesPerClosure)
	return f.wrap(function{"(for generator)", next})
}

// raise is Lua's error, with nothing added to the value.
func (f frame) raise(value glua.LValue) int {
	f.scan(value)
	f.raised, f.raisedAt = true, ""
	for level := 1; f.raisedAt == "" && level <= 2; level++ {
		f.raisedAt = strings.TrimSpace(f.position(level))
	}
	f.Error(value, 0)
	return 0
}

// position is "user_script:7: " for a caller that is written in Lua, and otherwise empty.
func (f frame) position(level int) string {
	if where := f.Where(level); strings.HasPrefix(where, chunkName) {
		return where + " "
	}
	return ""
}

// fail raises an error at the caller's line. Like raise, it does not return.
func (f frame) fail(format string, args ...any) int {
	return f.raise(f.text(f.position(1) + fmt.Sprintf(format, args...)))
}

func (f frame) badArgument(i int, format string, args ...any) int {
	return f.fail("bad argument #%d to '%s' (%s)", i, f.name, fmt.Sprintf(format, args...))
}

func (f frame) wrongType(i int, wanted string) {
	got := "no value"
	if i <= f.GetTop() {
		got = f.Get(i).Type().String()
	}
	f.badArgument(i, "%s expected, got %s", wanted, got)
}

func (f frame) omitted(i int) bool { return f.Get(i) == glua.LNil }

func (f frame) value(i int) glua.LValue {
	if i > f.GetTop() {
		f.badArgument(i, "value expected")
	}
	return f.Get(i)
}

func (f frame) table(i int) *glua.LTable {
	t, ok := f.Get(i).(*glua.LTable)
	if !ok {
		f.wrongType(i, "table")
	}
	return t
}

func (f frame) string(i int) string {
	if s, ok := f.Get(i).(glua.LString); ok {
		return string(s)
	}
	s, ok := toString(f.Get(i))
	if !ok {
		f.wrongType(i, "string")
	}
	f.spend(stepsPerConversion)
	return s
}

func (f frame) number(i int) float64 {
	n, ok := f.toNumber(f.Get(i))
	if !ok {
		f.wrongType(i, "number")
	}
	return n
}

// int is small enough that sums of a few cannot overflow.
func (f frame) int(i int) int { return int(min(max(truncate(f.number(i)), -1<<31), 1<<31-1)) }

func (f frame) intOr(i, otherwise int) int {
	if f.omitted(i) {
		return otherwise
	}
	return f.int(i)
}

func (f frame) returns(values ...glua.LValue) int {
	for _, v := range values {
		f.Push(v)
	}
	return len(values)
}

func (f frame) returnNumber(n float64) int { return f.returns(glua.LNumber(n)) }
func (f frame) returnInt(n int) int        { return f.returns(glua.LNumber(n)) }
func (f frame) returnString(s string) int  { return f.returns(f.text(s)) }

// invoke calls a function for one result.
func (f frame) invoke(fn glua.LValue, args ...glua.LValue) glua.LValue {
	f.spend(stepsPerLibraryCall)
	f.Push(fn)
	f.Call(f.returns(args...), 1)
	result := f.Get(-1)
	f.Pop(1)
	return result
}

// text pays for a string that has been made, and so must be short or already paid for.
func (b *budget) text(s string) glua.LValue {
	b.allocate(bytesPerString + len(s))
	return glua.LString(s)
}

// list returns an empty table with room for n elements.
func (in *interpreter) list(n int) *glua.LTable {
	in.allocate(bytesPerTable + n*bytesPerSlot)
	return newTable(n, 0)
}

// record returns a table of one field.
func (in *interpreter) record(name string, value glua.LValue) *glua.LTable {
	in.allocate(bytesPerTable + 3*bytesPerKey)
	t := newTable(0, 1)
	t.RawSetString(name, value)
	return t
}

func (in *interpreter) stringList(items [][]byte) *glua.LTable {
	t := in.list(len(items))
	for _, item := range items {
		t.Append(in.text(string(item)))
	}
	return t
}

// newTable needs no thread, though gopher-lua asks for one.
func newTable(slots, keys int) *glua.LTable { return (*glua.LState)(nil).CreateTable(slots, keys) }

// builder is a string that pays as it grows.
type builder struct {
	*budget
	bytes []byte
}

func (b *builder) add(s string) {
	b.reserve(len(s))
	b.bytes = append(b.bytes, s...)
}

func (b *builder) addByte(c byte) {
	b.reserve(1)
	b.bytes = append(b.bytes, c)
}

func (b *builder) reserve(n int) {
	if need := len(b.bytes) + n; need > cap(b.bytes) {
		size := max(need, 2*cap(b.bytes), 32)
		b.allocate(size)
		b.bytes = append(make([]byte, 0, size), b.bytes...)
	}
}

func (f frame) builder() builder { return builder{budget: &f.budget} }

func (b *builder) value() glua.LValue {
	b.allocate(bytesPerString + len(b.bytes))
	return glua.LString(b.bytes)
}
