package lua

import (
	"iter"
	"sort"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
)

var tableLibrary = []function{
	{"insert", tableInsert},
	{"remove", tableRemove},
	{"concat", tableConcat},
	{"sort", tableSort},
	{"getn", func(f frame) int { return f.returnInt(f.length(f.table(1))) }},
	{"maxn", tableMaxn},
	{"foreach", func(f frame) int { return f.visit(f.entries(f.table(1))) }},
	{"foreachi", func(f frame) int { return f.visit(f.elements(f.table(1))) }},
}

// setElement is t[i] = value, without metamethods.
func (f frame) setElement(t *glua.LTable, i int, value glua.LValue) {
	f.spend(2)
	f.rawSet(t, glua.LNumber(i), value)
}

func tableInsert(f frame) int {
	t := f.table(1)
	end := f.length(t) + 1
	position := end
	if f.GetTop() == 3 {
		position = f.int(2)
	} else if f.GetTop() != 2 {
		f.fail("wrong number of arguments to 'insert'")
	}
	f.writable(t)
	for i := end; i > position; i-- {
		f.setElement(t, i, element(t, i-1))
	}
	f.setElement(t, position, f.Get(-1))
	return 0
}

func tableRemove(f frame) int {
	t := f.table(1)
	last := f.length(t)
	position := f.intOr(2, last)
	if position < 1 || position > last {
		return 0
	}
	removed := element(f.writable(t), position)
	for i := position; i <= last; i++ {
		f.setElement(t, i, element(t, i+1))
	}
	return f.returns(removed)
}

func tableConcat(f frame) int {
	separator := ""
	if !f.omitted(2) {
		separator = f.string(2)
	}
	t, out := f.table(1), f.builder()
	for i, last := f.intOr(3, 1), f.intOr(4, f.length(t)); i <= last; i++ {
		f.spend(stepsPerConversion)
		s, ok := toString(element(t, i))
		if !ok {
			f.fail("invalid value (%s) at index %d in table for 'concat'", element(t, i).Type(), i)
		}
		if out.add(s); i < last {
			out.add(separator)
		}
	}
	return f.returns(out.value())
}

func tableSort(f frame) int {
	t, order := f.table(1), f.Get(2)
	if order != glua.LNil && order.Type() != glua.LTFunction {
		f.wrongType(2, "function")
	}
	n := f.length(t)
	f.allocate(n * bytesPerSlot)
	list := make([]glua.LValue, n)
	for i := range list {
		list[i] = element(t, i+1)
	}
	sort.Slice(list, func(i, j int) bool {
		if order != glua.LNil {
			return glua.LVAsBool(f.invoke(order, list[i], list[j]))
		}
		f.spend(1)
		f.scan(list[i])
		return f.LessThan(list[i], list[j])
	})
	for i, v := range list {
		f.setElement(t, i+1, v)
	}
	return 0
}

func tableMaxn(f frame) int {
	var greatest glua.LNumber
	for key := range f.entries(f.table(1)) {
		if n, ok := key.(glua.LNumber); ok && n > greatest {
			greatest = n
		}
	}
	return f.returns(greatest)
}

// visit calls the second argument with each entry, until that returns something.
func (f frame) visit(entries iter.Seq2[glua.LValue, glua.LValue]) int {
	if f.Get(2).Type() != glua.LTFunction {
		f.wrongType(2, "function")
	}
	for key, value := range entries {
		if result := f.invoke(f.Get(2), key, value); result != glua.LNil {
			return f.returns(result)
		}
	}
	return 0
}

// elements is t[1] to t[#t].
func (r *run) elements(t *glua.LTable) iter.Seq2[glua.LValue, glua.LValue] {
	return func(yield func(key, value glua.LValue) bool) {
		for i := range r.length(t) {
			if !yield(glua.LNumber(i+1), element(t, i+1)) {
				return
			}
		}
	}
}

// entries is a table's array, and then its other keys in order of insertion.
func (r *run) entries(t *glua.LTable) func(yield func(key, value glua.LValue) bool) {
	return func(yield func(key, value glua.LValue) bool) {
		paid := 0
		key, value := r.next(t, glua.LNil, &paid)
		for key != glua.LNil && yield(key, value) {
			key, value = r.next(t, key, &paid)
		}
	}
}
