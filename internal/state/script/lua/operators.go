package lua

import (
	"math"
	"reflect"
	"strings"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
)

// The functions that rewrite puts in place of Lua's operators.
const (
	opConcat = "(concat)"
	opStore  = "(store)"
	opScan   = "(scan)"
	opKey    = "(key)"
	opMade   = "(made)"
	opSpread = "(spread)"
	opLength = "(length)"
	opModulo = "(modulo)"
	opBound  = "(bound)"
	opPack   = "(pack)"
)

var operators = []function{
	{opConcat, concat},
	{opStore, func(f frame) int { f.store(f.Get(1), f.Get(2), f.Get(3)); return 0 }},
	{opScan, func(f frame) int { f.scan(f.Get(1)); return 1 }},
	{opKey, func(f frame) int { f.allocate(f.checkKey(f.Get(1)) * bytesPerSlot); return 1 }},
	{opMade, made},
	{opSpread, func(f frame) int { return f.GetTop() }}, // every function pays for its arguments and results
	{opLength, length},
	{opModulo, arithmetic("__mod", func(a, b float64) float64 { return a - float64(math.Floor(a/b)*b) })},
	{opBound, loopBound},
	{opPack, packArguments},
}

// stringArithmetic takes the place of gopher-lua's conversion of strings to numbers.
var stringArithmetic = []function{
	{"__add", arithmetic("__add", func(a, b float64) float64 { return a + b })},
	{"__sub", arithmetic("__sub", func(a, b float64) float64 { return a - b })},
	{"__mul", arithmetic("__mul", func(a, b float64) float64 { return a * b })},
	{"__div", arithmetic("__div", func(a, b float64) float64 { return a / b })},
	{"__pow", arithmetic("__pow", math.Pow)},
	{"__unm", arithmetic("__unm", func(a, _ float64) float64 { return -a })},
}

func arithmetic(event string, op func(a, b float64) float64) func(frame) int {
	return func(f frame) int {
		left, right := f.Get(1), f.Get(-1)
		a, leftOK := f.toNumber(left)
		b, rightOK := f.toNumber(right)
		if leftOK && rightOK {
			return f.returnNumber(op(a, b))
		}
		culprit := left
		if leftOK {
			culprit = right
		}
		return f.returns(f.byMetamethod(event, left, right, "perform arithmetic on", culprit))
	}
}

// byMetamethod is what is left to try when an operator does not apply to its operands.
func (f frame) byMetamethod(event string, left, right glua.LValue, verb string, culprit glua.LValue) glua.LValue {
	method := metamethod(left, event)
	if method == glua.LNil {
		method = metamethod(right, event)
	}
	if method == glua.LNil {
		f.fail("attempt to %s a %s value", verb, culprit.Type())
	}
	return f.invoke(method, left, right)
}

func metamethod(v glua.LValue, event string) glua.LValue {
	if t, ok := v.(*glua.LTable); ok {
		if metatable, ok := t.Metatable.(*glua.LTable); ok {
			return metatable.RawGetString(event)
		}
	}
	return glua.LNil
}

// concat joins from the right, and as many strings at once as it can.
func concat(f frame) int {
	for top := f.GetTop(); top > 1; top = f.GetTop() {
		first := top + 1
		for first > 1 && glua.LVCanConvToString(f.Get(first-1)) {
			first--
		}
		var joined glua.LValue
		if first < top {
			parts := make([]string, 0, 8)
			for i := first; i <= top; i++ {
				parts = append(parts, f.string(i))
				f.allocate(len(parts[i-first]))
			}
			joined = glua.LString(strings.Join(parts, ""))
		} else {
			first = top - 1
			culprit := f.Get(first)
			if glua.LVCanConvToString(culprit) {
				culprit = f.Get(top)
			}
			joined = f.byMetamethod("__concat", f.Get(first), f.Get(top), "concatenate", culprit)
		}
		f.SetTop(first - 1)
		f.Push(joined)
	}
	return 1
}

func length(f frame) int {
	switch v := f.Get(1).(type) {
	case glua.LString:
		return f.returnInt(len(v))
	case *glua.LTable:
		return f.returnInt(f.length(v))
	}
	return f.fail("attempt to get length of a %s value", f.Get(1).Type())
}

func loopBound(f frame) int {
	n, ok := f.toNumber(f.Get(2))
	if !ok {
		f.fail("'for' %s must be a number", f.Get(1))
	}
	return f.returnNumber(n)
}

func packArguments(f frame) int {
	t := f.list(f.GetTop())
	for i := 1; i <= f.GetTop(); i++ {
		t.RawSetInt(i, f.Get(i))
	}
	f.rawSet(t, glua.LString("n"), glua.LNumber(f.GetTop()))
	return f.returns(t)
}

// made pays for a new table or closure, whose size the script's own length has bounded.
func made(f frame) int {
	switch v := f.Get(1).(type) {
	case *glua.LTable:
		f.allocate(bytesPerTable + slots(v)*bytesPerSlot + keysEverSet(v)*bytesPerKey)
	case *glua.LFunction:
		open := openUpvalues(f.LState)
		if open > maxOpenUpvalues {
			f.stop("ERR script stopped: its functions share more than %d local variables", maxOpenUpvalues)
		}
		f.spend(open + open*len(v.Upvalues)/slotsScannedPerStep)
		f.allocate(bytesPerClosure + len(v.Upvalues)*bytesPerUpvalue)
	}
	return 1
}

// store is t[key] = value.
func (f frame) store(target, key, value glua.LValue) {
	for range glua.MaxTableGetLoop {
		t, ok := target.(*glua.LTable)
		if !ok {
			f.fail("attempt to index a %s value", target.Type())
		}
		if t.IsReadOnly() {
			f.fail(textReadOnly)
		}
		f.scan(key)
		if target = metamethod(t, "__newindex"); target == glua.LNil || t.RawGet(key) != glua.LNil {
			f.rawSet(t, key, value)
			return
		}
		if target.Type() == glua.LTFunction {
			f.invoke(target, t, key, value)
			return
		}
	}
	f.stopLongChain()
}

const textReadOnly = "Attempt to modify a readonly table"

// writable returns t, unless it is part of the library.
func (f frame) writable(t *glua.LTable) *glua.LTable {
	if t.IsReadOnly() {
		f.raise(glua.LString(textReadOnly))
	}
	return t
}

// rawSet pays for the growth of a table, which must be writable.
func (f frame) rawSet(t *glua.LTable, key, value glua.LValue) {
	index := f.checkKey(key)
	switch {
	case t.RawGet(key) != glua.LNil:
	case value == glua.LNil:
		return
	case index > 0:
		const firstSlots = 32 * 16 / bytesPerSlot // the first array is made with room for 32
		if have := slots(t); have == 0 {
			f.allocate(max(index, firstSlots) * bytesPerSlot)
		} else if index > have {
			f.allocate((index - have) * bytesPerSlot)
		}
	case key == glua.LNumber(glua.MaxArrayIndex) && f.readBack > 0 && slots(t) == glua.MaxArrayIndex-1:
		f.stopLongList()
	case key.Type() == glua.LTString && inspect(t, stringsField).IsNil():
		f.allocate(bytesPerFirstKey)
	default:
		f.allocate(bytesPerKey)
	}
	t.RawSet(key, value)
}

// checkKey pays for hashing a key, and returns its index if it belongs in a table's array.
func (f frame) checkKey(key glua.LValue) (index int) {
	switch key := key.(type) {
	case *glua.LNilType:
		f.fail("table index is nil")
	case glua.LString:
		f.spend(len(key) / bytesScannedPerStep)
		f.longestKey = max(f.longestKey, len(key))
	case glua.LNumber:
		n := float64(key)
		if math.IsNaN(n) {
			f.fail("table index is NaN")
		}
		if 0 < n && n < float64(glua.MaxArrayIndex) && n == math.Trunc(n) {
			return int(n)
		}
	}
	return 0
}

// length is #t, which gopher-lua finds by searching back from the end of the array.
func (b *budget) length(t *glua.LTable) int {
	n := t.Len()
	b.spend((slots(t) - n) / slotsScannedPerStep)
	return n
}

// next is Lua's. gopher-lua steps over every empty slot and every key that was ever
// deleted, which one traversal need pay for only once: paid is what it has paid so far.
func (r *run) next(t *glua.LTable, key glua.LValue, paid *int) (nextKey, value glua.LValue) {
	r.scan(key)
	perKey := 2 + r.longestKey/bytesCopiedPerStep
	deleted := keysEverSet(t) - inspect(t, stringsField).Len() - inspect(t, othersField).Len()
	owed := max(slots(t)/slotsScannedPerStep+deleted*perKey-*paid, 0)
	*paid += owed
	r.spend(owed + 2*perKey)
	return t.Next(key)
}

// What an operation costs depends on sizes that gopher-lua does not export. These only
// read them, and an upgrade that renames one fails every test.
var (
	arrayField   = fieldOf[glua.LTable]("array")
	stringsField = fieldOf[glua.LTable]("strdict")
	othersField  = fieldOf[glua.LTable]("dict")
	keysField    = fieldOf[glua.LTable]("keys")
	openField    = fieldOf[glua.LState]("uvcache")
	nextField    = fieldOf[glua.Upvalue]("next")
)

func fieldOf[T any](name string) int {
	field, _ := reflect.TypeFor[T]().FieldByName(name)
	return field.Index[0]
}

func inspect(pointer any, field int) reflect.Value {
	return reflect.ValueOf(pointer).Elem().Field(field)
}

func slots(t *glua.LTable) int       { return inspect(t, arrayField).Len() }
func keysEverSet(t *glua.LTable) int { return inspect(t, keysField).Len() }

func openUpvalues(thread *glua.LState) (n int) {
	for u := inspect(thread, openField); !u.IsNil(); u = u.Elem().Field(nextField) {
		n++
	}
	return n
}
