package order

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Trim takes the place of Done for a ticket that certainly did not run. Its oldest n commands leave it, which must be
// some but not all, and Release returns it again for the rest. It reports false, and changes nothing, if the rest cannot go as one.
func (g *Gate) Trim(t *Ticket, n int) bool {
	if t.apart {
		return false
	}
	parts, amounts := t.parts(), t.amounts
	if shared := t.Copies(); n >= shared {
		parts, amounts = parts[1+n-shared:], amounts[:0]
	} else if len(amounts) > 0 {
		add, _ := parts[0].Op()
		add.N, amounts = 0, amounts[n:]
		for _, amount := range amounts {
			if overflows(add.N, amount) {
				return false
			}
			add.N += amount
		}
		parts[0] = add.Append(nil)
	}
	before := t.sliceBytes()
	t.setParts(parts)
	t.tags, t.amounts = slices.Delete(t.tags, 0, n), append(t.amounts[:0], amounts...)
	g.bytes += t.sliceBytes() - before
	t.next, t.released = nil, false
	g.pushReady(t)
	return true
}

// Sift takes the place of Done for a transaction of the gate's own that some of its parts have got refused. It takes out the
// suspects, and returns their tags. Release returns the ticket again for the rest: as one, or in turn if none was suspect.
// It reports false, and changes nothing, if the ticket is no such transaction or nothing would be left.
func (g *Gate) Sift(t *Ticket, isSuspect func(tag uint64, part command.Command) bool) (removed []uint64, ok bool) {
	if t.apart || len(t.ends) == 0 {
		return nil, false
	}
	var parts []command.Command
	shared := t.Copies() - 1
	tags := slices.Clone(t.tags[:shared])
	for i, part := range t.parts() {
		if tag := t.tags[shared+i]; (i > 0 || shared == 0) && isSuspect(tag, part) {
			removed = append(removed, tag)
		} else {
			parts, tags = append(parts, part), append(tags, tag)
		}
	}
	if len(parts) == 0 {
		return nil, false
	}
	before := t.sliceBytes()
	t.setParts(parts)
	t.tags, t.apart, t.at = append(t.tags[:0], tags...), len(removed) == 0, 0
	g.bytes += t.sliceBytes() - before
	t.next, t.released = nil, false
	g.pushReady(t)
	return removed, true
}

func (t *Ticket) parts() (parts []command.Command) {
	if len(t.ends) == 0 {
		return []command.Command{t.cmd}
	}
	for i := range t.ends {
		parts = append(parts, t.part(i))
	}
	return parts
}

// setParts takes parts that may lie in the ticket's own command. A transaction stays one.
func (t *Ticket) setParts(parts []command.Command) {
	cmd := parts[0]
	if len(t.ends) > 0 {
		cmd, t.ends = command.AppendGroup(nil, command.KindMulti, len(parts)), t.ends[:0]
		for _, part := range parts {
			cmd = append(cmd, part...)
			t.ends = append(t.ends, len(cmd))
		}
	}
	t.cmd = append(t.cmd[:0], cmd...)
}
