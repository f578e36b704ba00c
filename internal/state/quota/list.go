package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// List is Scan for live ids or open holds. Each item is a Reply: [id, ms left],
// or [key, hold, amount, ms left]. The prefix applies in every database, and a key is as it is stored.
func (m *Machine) List(l command.Listing, stamp command.Time) (next uint64, items [][]byte) {
	now := max(m.clock, stamp)
	next = m.walk(l.Cursor, l.Count, func(space table.Space, name, b []byte) (listed bool) {
		var item command.Reply
		switch {
		case space == spaceOnce && !l.Holds:
			if ends := decodeRemembered(b).deadline; ends > now && bytes.HasPrefix(name, l.Prefix) {
				item = command.AppendInt(command.AppendBulk(command.AppendArray(nil, 2), name), ceilMs(ends-now))
			}
		case space == spaceHolds && l.Holds:
			key, hold := splitHoldName(name)
			if _, inDatabase := command.SplitKey(key); !bytes.HasPrefix(inDatabase, l.Prefix) {
				break
			}
			if h, owner := decodeHold(b), m.owner(name); owner.owns(h, now) {
				item = command.AppendBulk(command.AppendBulk(command.AppendArray(nil, 4), key), hold)
				item = command.AppendInt(command.AppendInt(item, h.amount), ceilMs(h.deadline-now))
			}
		}
		if item != nil {
			items = append(items, item)
		}
		return item != nil
	})
	return next, items
}
