package script

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

// keyspace is a draft as one call sees it: the keys that it declared, by their names in its database.
type keyspace struct {
	draft *draft.Draft
	// prefix is the database's. names leave it out, and go with access.
	prefix []byte
	names  [][]byte
	access []command.Access

	// work counts the bytes of values that have been read and written.
	work    int
	scratch []byte
	// whole has, by name, the collections of one page that the call has read, so that it indexes and pays for each once.
	whole map[string][]*collection.Page
}

// open takes the database to be that of the call's first key. Keys of others are out of reach.
func (k *keyspace) open(call command.Call) {
	k.prefix, k.names, k.access = nil, k.names[:0], k.access[:0]
	k.whole = nil
	for key, access := range call.Keys() {
		if len(k.names) == 0 {
			_, name := command.SplitKey(key)
			k.prefix = key[:len(key)-len(name)]
		}
		if name, ok := bytes.CutPrefix(key, k.prefix); ok {
			k.names, k.access = append(k.names, name), append(k.access, access)
		}
	}
}

// accessTo returns what the call may do to a key.
func (k *keyspace) accessTo(name []byte) (access command.Access, declared bool) {
	k.work += len(k.names)
	if i := slices.IndexFunc(k.names, func(n []byte) bool { return bytes.Equal(n, name) }); i >= 0 {
		return k.access[i], true
	}
	return 0, false
}

// stored is valid until the next call.
func (k *keyspace) stored(name []byte) []byte {
	k.scratch = append(append(k.scratch[:0], k.prefix...), name...)
	return k.scratch
}

var entryKinds = [...]record.Kind{
	values.None: record.KindNothing, values.String: record.KindString, values.Hash: record.KindHash,
	values.List: record.KindList, values.SortedSet: record.KindSortedSet, values.Set: record.KindSet,
}

// pagesOf counts all of a single page when the call first meets it. Otherwise a command counts what it uses.
func (k *keyspace) pagesOf(name []byte) (pages []*collection.Page, counted bool) {
	if pages = k.draft.Collections.Pages(k.stored(name)); len(pages) != 1 {
		return pages, false
	}
	if known := k.whole[string(name)]; known != nil && bytes.Equal(known[0].Data, pages[0].Data) {
		return known, false
	}
	if k.work += len(pages[0].Data); len(pages[0].Data) > shortPageBytes {
		if k.whole == nil {
			k.whole = map[string][]*collection.Page{}
		}
		k.whole[string(name)] = pages
	}
	return pages, true
}

// shortPageBytes take less time to index again than to remember.
const shortPageBytes = 256

// The rest is values.Keyspace.

func (k *keyspace) Get(name []byte) values.Value {
	kind, data, expiresMs := k.draft.Get(k.stored(name))
	t := slices.Index(entryKinds[:], kind)
	if t >= 0 && values.Type(t).IsCollection() {
		pages, counted := k.pagesOf(name)
		return values.Value{Type: values.Type(t), Pages: pages, Counted: counted, ExpiresMs: expiresMs}
	}
	if k.work += len(data); t >= 0 {
		wide := kind == record.KindString && k.draft.IsWideCounter(k.stored(name))
		held := (kind == record.KindString || kind == record.KindNothing) && k.draft.HasOpenHolds(k.stored(name))
		parked := kind == record.KindString && k.draft.HasParkedExpiry(k.stored(name))
		return values.Value{Type: values.Type(t), Data: data, ExpiresMs: expiresMs, Wide: wide, Held: held, Parked: parked}
	}
	return values.Value{Type: values.Other, ExpiresMs: expiresMs}
}

func (k *keyspace) Put(name []byte, v values.Value) {
	switch k.work += len(v.Data); {
	case v.ExpiresMs < 0:
		k.Delete(name)
	case v.Held, v.Parked && spellsInt(v.Data):
		if !v.Parked {
			k.draft.EndParkedExpiry(k.stored(name))
		}
		k.draft.Amend(k.stored(name), v.Data, v.ExpiresMs)
	case v.Type.IsCollection():
		k.draft.Collections.Put(k.stored(name), entryKinds[v.Type], v.Pages, v.ExpiresMs)
	default:
		k.draft.Put(k.stored(name), entryKinds[v.Type], v.Data, v.ExpiresMs)
	}
}

func spellsInt(data []byte) bool {
	_, ok := eval.SpelledInt(data)
	return ok
}

func (k *keyspace) Delete(name []byte)       { k.draft.Delete(k.stored(name)) }
func (k *keyspace) ShowExpiry(name []byte)   { k.draft.Lives.ShowExpiry(k.stored(name)) }
func (k *keyspace) NameEnd()                 { k.draft.Lives.NameEnd() }
func (k *keyspace) EndOfLife(ms int64) int64 { return k.draft.Lives.EndOfLife(ms) }
func (k *keyspace) MaxValueBytes() int       { return k.draft.MaxValueBytes() }
func (k *keyspace) MaxCollectionBytes() int  { return k.draft.Collections.MaxBytes() }
func (k *keyspace) Spend(steps int)          { k.work += steps * bytesPerStep }

// Items takes an opaque value apart, as the command that reads all of it would.
func Items(kind record.Kind, data []byte) (items []string) {
	if kind == record.KindString {
		return []string{string(data)}
	}
	args := bytes.Fields([]byte(readsAll[kind]))
	value := oneValue{value: values.Value{Type: values.Type(slices.Index(entryKinds[:], kind)), Pages: []*collection.Page{{Data: data}}}}
	for v, rest, ok := values.Lookup(args[0]).Run(value, args, nil).Next(); ok; v, rest, ok = rest.Next() {
		if !v.Type.HasElements() {
			items = append(items, string(v.Bytes))
		}
	}
	return items
}

var readsAll = [...]string{
	record.KindSet: "smembers k", record.KindHash: "hgetall k", record.KindList: "lrange k 0 -1", record.KindSortedSet: "zrange k 0 -1 withscores",
}

// oneValue is a keyspace that can only be read, and has the same under every key.
type oneValue struct {
	values.Keyspace
	value values.Value
}

func (o oneValue) Get([]byte) values.Value { return o.value }
func (oneValue) Spend(int)                 {}
