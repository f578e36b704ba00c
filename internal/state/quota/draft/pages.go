package draft

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// MaxDraftPagesBytes is the most that a Draft holds of large collections.
const MaxDraftPagesBytes = 2 * collection.MaxBytes

// Collections is a draft's large collections.
type Collections struct {
	draft *Draft
	// byKey has the pages of each key that has a head, and may have others.
	byKey map[string][]*collection.Page
	// cache outlasts Begin, so that only the pages that others have changed are copied again.
	cache collection.Cache
	// loadedBytes is the size of all that were loaded, and copiedBytes that of those that the cache lacked.
	loadedBytes, copiedBytes int
	putBytes                 int
	// packs and loosened are of the command in hand.
	packs, loosened bool
}

// MaxBytes is the largest that Put takes. A machine with short values has short heads.
func (cs *Collections) MaxBytes() int {
	return collection.MaxBytes / (command.MaxValueBytes / cs.draft.maxValueBytes)
}

// needsPages says when a collection gets them, for good. That is early enough for several to do so in one commit.
func (cs *Collections) needsPages(collectionBytes int) bool {
	return collectionBytes > cs.draft.maxValueBytes/4
}

// staysWhole reports that a collection which replaces a value gets no pages. One that format 7 has stored whole
// stays so for as long as it can. Pages take more room, which a full store would not give it even to shrink.
func (cs *Collections) staysWhole(key []byte, old *record.Value, kind record.Kind, collectionBytes int) bool {
	if old.Kind == kind && cs.needsPages(len(cs.draft.ContentsOf(old))) {
		return collectionBytes <= cs.draft.maxValueBytes
	}
	return old.Kind != record.KindPaged && !cs.needsPages(collectionBytes) && !cs.crowdsCommit(key, old, collectionBytes)
}

// crowdsCommit reports a collection of several pages that grows, in a commit of which whole values take half.
// It must get its pages while the commit still has room for them all.
func (cs *Collections) crowdsCommit(key []byte, old *record.Value, collectionBytes int) bool {
	if collectionBytes <= collection.PageBytes || !old.Kind.IsOpaque() || collectionBytes <= len(cs.draft.ContentsOf(old)) {
		return false
	}
	for i := range cs.draft.writes {
		if put := &cs.draft.writes[i].put; !bytes.Equal(put.Key, key) {
			collectionBytes += len(put.Hold)
		}
	}
	return collectionBytes > command.MaxCommandBytes/2
}

func (cs *Collections) begin(config capacity.Config) {
	const partOfBound = 256
	cs.cache.Bytes = int(min(max(config.Bounds().MemoryBytes/partOfBound, collection.MaxBytes), MaxDraftPagesBytes))
	clear(cs.byKey)
	cs.loadedBytes, cs.copiedBytes = 0, 0
}

func (cs *Collections) load(from *store.Store, key []byte, head collection.Head) {
	pages := make([]*collection.Page, 0, head.Len())
	for slot, digest := range head.Pages() {
		page := cs.cache.Get(digest)
		if page == nil {
			held := from.Pages.Key(key, slot)
			if from.CheckWhole(&held); from.Get(&held) == nil {
				panic(table.Damage("the pages of a collection"))
			}
			_, data := record.DecodePage(from.Get(&held))
			page, cs.copiedBytes = collection.Stored(digest, bytes.Clone(data)), cs.copiedBytes+len(data)
			cs.cache.Add(page)
		}
		pages, cs.loadedBytes = append(pages, page), cs.loadedBytes+len(page.Data)
	}
	cs.byKey[string(key)] = pages
}

// HeadOf is nil for any value but a large collection.
func (d *Draft) HeadOf(v *record.Value) collection.Head {
	if v.Kind != record.KindPaged {
		return nil
	}
	return d.contents[record.Le.Uint32(v.Data)]
}

// Pages is for a key that Get has shown to hold a collection.
func (cs *Collections) Pages(key []byte) []*collection.Page {
	if c := cs.draft.peek(key); c.Kind != record.KindPaged {
		return []*collection.Page{{Data: cs.draft.ContentsOf(&c.Value)}}
	}
	return cs.byKey[string(key)]
}

// Put is the draft's Put for a hash, a list, a set or a sorted set.
func (cs *Collections) Put(key []byte, kind record.Kind, pages []*collection.Page, expiresMs int64) {
	c := cs.draft.peek(key)
	if cs.staysWhole(key, &c.Value, kind, collection.Bytes(pages)) {
		data := collection.Join(pages)
		cs.draft.Put(key, kind, data, expiresMs)
		cs.putBytes += len(data)
		return
	}
	w := cs.writeOfHead(key, &c.Value)
	if records := w.replacedHead.Records(); len(pages) > records && collection.Bytes(pages) <= w.replacedBytes {
		pages = cs.tighten(kind, pages, records)
	}
	head, fresh := w.replacedHead.Next(byte(kind), pages, w.replacedBytes)
	w.put.Hold, w.put.TTLMs, w.pages = head, expiresMs, fresh
	cs.byKey[string(key)] = pages
	cs.draft.runPut(w.put)
	cs.putBytes += len(head)
}

// PackPages follows Start. It is on for a command whose last commit found no room. A collection that
// grows no longer then keeps within its records, though more of its pages must be written for that.
func (cs *Collections) PackPages(on bool) { cs.packs, cs.loosened = on, false }

// LoosenedPages reports whether PackPages might have spared the command's commit some room.
func (cs *Collections) LoosenedPages() bool { return cs.loosened }

var layouts = map[record.Kind]collection.Layout{
	record.KindHash: collection.NamesThenValues, record.KindList: collection.Names, record.KindSet: collection.Names, record.KindSortedSet: collection.ValuesThenNames,
}

// tighten is for a collection that has more pages than records, and no more bytes than before.
func (cs *Collections) tighten(kind record.Kind, pages []*collection.Page, records int) []*collection.Page {
	if !cs.packs {
		cs.loosened = true
	} else if packed, ok := collection.Pack(layouts[kind], pages, records); ok {
		return packed
	}
	return pages
}

// TakeBytesPut measures the work of Put since the last call. Apply does some too, to set an expiry.
func (cs *Collections) TakeBytesPut() (put int) {
	put, cs.putBytes = cs.putBytes, 0
	return put
}

// writeOfHead finds the write by which this command has given a key its head, or else adds one.
// Nothing but a TH.ONCE depends on which head that was, so only the last is sent.
func (cs *Collections) writeOfHead(key []byte, v *record.Value) *write {
	earlier := cs.draft.writes
	for i := len(earlier) - 1; i >= 0 && v.Kind == record.KindPaged && !earlier[i].remembersReply(); i-- {
		if bytes.Equal(earlier[i].put.Key, key) {
			return &earlier[i]
		}
	}
	if v.Kind != record.KindPaged {
		cs.draft.emptyEarlierPuts(key)
	}
	put := command.Op{Kind: command.KindPut, Key: slices.Clone(key), N: command.OpaquePaged}
	w := write{put: put, replacedHead: cs.draft.HeadOf(v)}
	if v.Kind == record.KindPaged {
		w.replacedBytes = collection.Bytes(cs.byKey[string(key)])
	}
	cs.draft.writes = append(cs.draft.writes, w)
	return &cs.draft.writes[len(cs.draft.writes)-1]
}

func (w *write) remembersReply() bool {
	return w.command != nil && w.command.Kind() == command.KindOnce
}

// appendPuts appends the write's KindPut, and one for each of its pages.
func (w *write) appendPuts(dst []byte) []byte {
	dst = w.put.Append(dst)
	for _, p := range w.pages {
		dst = command.Op{Kind: command.KindPut, Key: w.put.Key, Hold: p.Data, N: command.OpaquePage, TTLMs: int64(p.Slot)}.Append(dst)
	}
	return dst
}
