package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/table"
)

// Listing asks for a page of the records that Scan does not show.
type Listing struct {
	// Holds asks for the holds on keys with the prefix, and not for the ids with it.
	Holds  bool
	Prefix []byte
	// Cursor and Count are as for Scan.
	Cursor uint64
	Count  int
}

// List is Scan for live ids or open holds. Each item is a Reply: [id, ms left],
// or [key, hold, amount, ms left].
func (m *Machine) List(l Listing, stamp Time) (next uint64, items [][]byte) {
	now := max(m.clock, stamp)
	next = m.walk(l.Cursor, l.Count, func(space table.Space, name, b []byte) (listed bool) {
		var item Reply
		switch {
		case space == spaceOnce && !l.Holds:
			if ends := decodeRemembered(b).deadline; ends > now && bytes.HasPrefix(name, l.Prefix) {
				item = AppendInt(AppendBulk(AppendArray(nil, 2), name), ceilMs(ends-now))
			}
		case space == spaceHolds && l.Holds:
			key, hold := splitHoldName(name)
			if !bytes.HasPrefix(key, l.Prefix) {
				break
			}
			if h, owner := decodeHold(b), m.owner(name); owner.owns(h, now) {
				item = AppendBulk(AppendBulk(AppendArray(nil, 4), key), hold)
				item = AppendInt(AppendInt(item, h.amount), ceilMs(h.deadline-now))
			}
		}
		if item != nil {
			items = append(items, item)
		}
		return item != nil
	})
	return next, items
}

// Removal returns the command that removes one of the listing's items. Its reply
// is, or starts with, 1 if the item was still there. A hold's amount comes back,
// as at its deadline. A malformed item gives a command that is not valid.
func (l Listing) Removal(item Reply) Command {
	_, rest, _ := item.Next()
	name, rest, _ := rest.Next()
	if !l.Holds {
		return Op{Kind: KindForget, Key: name.Bytes}.Append(nil)
	}
	hold, _, _ := rest.Next()
	return Op{Kind: KindSettle, Key: name.Bytes, Hold: hold.Bytes}.Append(nil)
}
