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

// MaxCollectionBytes is the largest that PutCollection takes. A machine with short values has short heads.
func (d *Draft) MaxCollectionBytes() int {
	return collection.MaxBytes / (command.MaxValueBytes / d.maxValueBytes)
}

// needsPages says when a collection gets them, for good. That is early enough for several to do so in one commit.
func (d *Draft) needsPages(collectionBytes int) bool {
	return collectionBytes > d.maxValueBytes/4
}

// staysWhole reports that a collection which replaces a value gets no pages. One that format 7 has stored whole
// stays so for as long as it can. Pages take more room, which a full store would not give it even to shrink.
func (d *Draft) staysWhole(key []byte, old *record.Value, kind record.Kind, collectionBytes int) bool {
	if old.Kind == kind && d.needsPages(len(d.ContentsOf(old))) {
		return collectionBytes <= d.maxValueBytes
	}
	return old.Kind != record.KindPaged && !d.needsPages(collectionBytes) && !d.crowdsCommit(key, old, collectionBytes)
}

// crowdsCommit reports a collection of several pages that grows, in a commit of which whole values take half.
// It must get its pages while the commit still has room for them all.
func (d *Draft) crowdsCommit(key []byte, old *record.Value, collectionBytes int) bool {
	if collectionBytes <= collection.PageBytes || !old.Kind.IsOpaque() || collectionBytes <= len(d.ContentsOf(old)) {
		return false
	}
	for i := range d.writes {
		if put := &d.writes[i].put; !bytes.Equal(put.Key, key) {
			collectionBytes += len(put.Hold)
		}
	}
	return collectionBytes > command.MaxCommandBytes/2
}

// draftPages is a draft's large collections.
type draftPages struct {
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

func (p *draftPages) begin(config capacity.Config) {
	const partOfBound = 256
	p.cache.Bytes = int(min(max(config.Bounds().MemoryBytes/partOfBound, collection.MaxBytes), MaxDraftPagesBytes))
	clear(p.byKey)
	p.loadedBytes, p.copiedBytes = 0, 0
}

func (p *draftPages) load(from *store.Store, key []byte, head collection.Head) {
	pages := make([]*collection.Page, 0, head.Len())
	for slot, digest := range head.Pages() {
		page := p.cache.Get(digest)
		if page == nil {
			held := from.Pages.Key(key, slot)
			if from.CheckWhole(&held); from.Get(&held) == nil {
				panic(table.Damage("the pages of a collection"))
			}
			_, data := record.DecodePage(from.Get(&held))
			page, p.copiedBytes = collection.Stored(digest, bytes.Clone(data)), p.copiedBytes+len(data)
			p.cache.Add(page)
		}
		pages, p.loadedBytes = append(pages, page), p.loadedBytes+len(page.Data)
	}
	p.byKey[string(key)] = pages
}

// HasCopiedEnough reports that the machine's other work should not wait for another Load.
func (d *Draft) HasCopiedEnough() bool { return d.pages.copiedBytes > MaxDraftBytes }

// HeadOf is nil for any value but a large collection.
func (d *Draft) HeadOf(v *record.Value) collection.Head {
	if v.Kind != record.KindPaged {
		return nil
	}
	return d.contents[record.Le.Uint32(v.Data)]
}

// Pages is for a key that Get has shown to hold a collection.
func (d *Draft) Pages(key []byte) []*collection.Page {
	if c := d.peek(key); c.Kind != record.KindPaged {
		return []*collection.Page{{Data: d.ContentsOf(&c.Value)}}
	}
	return d.pages.byKey[string(key)]
}

// PutCollection is Put for a hash, a list, a set or a sorted set.
func (d *Draft) PutCollection(key []byte, kind record.Kind, pages []*collection.Page, expiresMs int64) {
	c := d.peek(key)
	if d.staysWhole(key, &c.Value, kind, collection.Bytes(pages)) {
		data := collection.Join(pages)
		d.Put(key, kind, data, expiresMs)
		d.pages.putBytes += len(data)
		return
	}
	w := d.writeOfHead(key, &c.Value)
	if records := w.replacedHead.Records(); len(pages) > records && collection.Bytes(pages) <= w.replacedBytes {
		pages = d.pages.tighten(kind, pages, records)
	}
	head, fresh := w.replacedHead.Next(byte(kind), pages, w.replacedBytes)
	w.put.Hold, w.put.TTLMs, w.pages = head, expiresMs, fresh
	d.pages.byKey[string(key)] = pages
	d.runPut(w.put)
	d.pages.putBytes += len(head)
}

// PackPages follows Start. It is on for a command whose last commit found no room. A collection that
// grows no longer then keeps within its records, though more of its pages must be written for that.
func (d *Draft) PackPages(on bool) { d.pages.packs, d.pages.loosened = on, false }

// LoosenedPages reports whether PackPages might have spared the command's commit some room.
func (d *Draft) LoosenedPages() bool { return d.pages.loosened }

var layouts = map[record.Kind]collection.Layout{
	record.KindHash: collection.NamesThenValues, record.KindList: collection.Names, record.KindSet: collection.Names, record.KindSortedSet: collection.ValuesThenNames,
}

// tighten is for a collection that has more pages than records, and no more bytes than before.
func (p *draftPages) tighten(kind record.Kind, pages []*collection.Page, records int) []*collection.Page {
	if !p.packs {
		p.loosened = true
	} else if packed, ok := collection.Pack(layouts[kind], pages, records); ok {
		return packed
	}
	return pages
}

// TakeBytesPut measures the work of PutCollection since the last call. Apply does some too, to set an expiry.
func (d *Draft) TakeBytesPut() (put int) {
	put, d.pages.putBytes = d.pages.putBytes, 0
	return put
}

// writeOfHead finds the write by which this command has given a key its head, or else adds one.
// Nothing but a TH.ONCE depends on which head that was, so only the last is sent.
func (d *Draft) writeOfHead(key []byte, v *record.Value) *write {
	earlier := d.writes
	for i := len(earlier) - 1; i >= 0 && v.Kind == record.KindPaged && !earlier[i].remembersReply(); i-- {
		if bytes.Equal(earlier[i].put.Key, key) {
			return &earlier[i]
		}
	}
	if v.Kind != record.KindPaged {
		d.emptyEarlierPuts(key)
	}
	put := command.Op{Kind: command.KindPut, Key: slices.Clone(key), N: command.OpaquePaged}
	w := write{put: put, replacedHead: d.HeadOf(v)}
	if v.Kind == record.KindPaged {
		w.replacedBytes = collection.Bytes(d.pages.byKey[string(key)])
	}
	d.writes = append(d.writes, w)
	return &d.writes[len(d.writes)-1]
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
