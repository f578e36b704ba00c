package history

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

func (s state) list(key string) []string { return strings.Fields(s[key].value) }

func (s state) storeList(key, kind string, list []string) {
	s.store(key, kind, strings.Join(list, " "))
}

// items reads a whole collection. A hash's fields and a sorted set's members each have their number after them.
func items(m moment, key string, _ []string) string { return Array(m.list(key)...) }

func push(m moment, key string, args []string) string {
	list := append(m.list(key), args...)
	m.storeList(key, "list", list)
	return strconv.Itoa(len(list))
}

func pop(m moment, key string, _ []string) string {
	list := m.list(key)
	if len(list) == 0 {
		return "nil"
	}
	m.storeList(key, "list", list[1:])
	return list[0]
}

// keepLast is LTRIM key -n -1.
func keepLast(m moment, key string, args []string) string {
	list := m.list(key)
	m.storeList(key, "list", list[max(0, len(list)+Int(args[0])):])
	return "OK"
}

// withField returns a collection, and the place of a name in it. A new name is put last, with the number 0.
// Names are never numbers.
func (s state) withField(key, name string) (list []string, at int, isNew bool) {
	list = s.list(key)
	if at = slices.Index(list, name); at >= 0 {
		return list, at, false
	}
	return append(list, name, "0"), len(list), true
}

func setField(m moment, key string, args []string) string {
	list, at, isNew := m.withField(key, args[0])
	list[at+1] = args[1]
	m.storeList(key, "hash", list)
	return Bit(isNew)
}

func incrField(m moment, key string, args []string) string {
	list, at, _ := m.withField(key, args[0])
	list[at+1] = strconv.Itoa(Int(list[at+1]) + Int(args[1]))
	m.storeList(key, "hash", list)
	return list[at+1]
}

func delField(m moment, key string, args []string) string {
	list, at, isNew := m.withField(key, args[0])
	m.storeList(key, "hash", slices.Delete(list, at, at+2))
	return Bit(!isNew)
}

func incrScore(m moment, key string, args []string) string {
	list, at, _ := m.withField(key, args[1])
	list[at+1] = strconv.Itoa(Int(list[at+1]) + Int(args[0]))
	members := slices.SortedFunc(slices.Chunk(list, 2), func(a, b []string) int {
		return cmp.Or(Int(a[1])-Int(b[1]), strings.Compare(a[0], b[0]))
	})
	m.storeList(key, "zset", slices.Concat(members...))
	return list[at+1]
}

func popLowest(m moment, key string, _ []string) string {
	list := m.list(key)
	lowest := list[:min(2, len(list))]
	m.storeList(key, "zset", list[len(lowest):])
	return Array(lowest...)
}
