package quota

import (
	"hash/crc32"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// claimBoard is the part of the state that has each proposer's claims on the tenants' shares. The machine
// only keeps them for the proposers, so that one which has restarted knows them too. It reads none.
type claimBoard struct {
	lists claim.Board
	// checks are those of the lists' entries.
	checks [claim.MaxProposers]uint32
	Footprint
}

// claimsEntryBytes is the most that an entry takes beyond its claims: its frame, its proposer and its end.
const claimsEntryBytes = entryFrameBytes + 2 + 1 + 8

// ClaimsBytes is the most that a command of KindClaims adds to a machine's Changes, or to its Footprint.
func ClaimsBytes(c command.Command) int { return 2 + claimsEntryBytes + len(c) }

func claimsEntry(l *claim.List) *Entry {
	return &Entry{Kind: EntryClaims, Number: uint64(l.Proposer), Deadline: l.Ends, Data: l.Claims}
}

func (e *Entry) claims() *claim.List {
	return &claim.List{Proposer: int(e.Number), Ends: e.Deadline, Claims: e.Data}
}

func (e *Entry) appendClaims(dst []byte) []byte {
	value := append(le.AppendUint64(nil, uint64(e.Deadline)), e.Data...)
	return command.AppendBytes(appendName(dst, spaceClaims, []byte{byte(e.Number)}), value)
}

func (c Config) claimsChunk(proposer int) int { return proposer % c.Chunks }

// put keeps a copy of a list, in place of its proposer's last.
func (b *claimBoard) put(l *claim.List) {
	b.drop(l.Proposer)
	l = &claim.List{Proposer: l.Proposer, Ends: l.Ends, Claims: slices.Clone(l.Claims)}
	b.lists[l.Proposer], b.checks[l.Proposer] = l, checkOfClaims(l)
	b.Footprint = b.plus(named(claimsEntryBytes, claimsEntryBytes, len(l.Claims)))
}

func (b *claimBoard) drop(proposer int) {
	if l := b.lists[proposer]; l != nil {
		b.lists[proposer], b.Footprint = nil, b.minus(named(claimsEntryBytes, claimsEntryBytes, len(l.Claims)))
	}
}

func checkOfClaims(l *claim.List) uint32 {
	return crc32.Update(uint32(l.Ends)^uint32(l.Ends>>32), castagnoli, l.Claims)
}

// verified yields the lists that there are, and checks each.
func (b *claimBoard) verified(yield func(*claim.List) bool) {
	for proposer, l := range b.lists {
		if l != nil && (l.Proposer != proposer || checkOfClaims(l) != b.checks[proposer]) {
			panic(table.Damage("a replica's claims"))
		}
		if l != nil && !yield(l) {
			return
		}
	}
}

// endBy drops the lists that have ended by the agreed clock.
func (b *claimBoard) endBy(clock command.Time) {
	for l := range b.verified {
		if l.Ends <= clock {
			b.drop(l.Proposer)
		}
	}
}

// appendChunk appends the entries that one chunk has.
func (b *claimBoard) appendChunk(dst []byte, config Config, chunk int) []byte {
	for l := range b.verified {
		if config.claimsChunk(l.Proposer) == chunk {
			dst = claimsEntry(l).Append(dst)
		}
	}
	return dst
}

func (m *loader) loadClaims(chunk int, e *Entry) error {
	if m.ChunkOf(e) != chunk {
		return errMisplaced(e)
	}
	m.Lock()
	defer m.Unlock()
	m.claims.put(e.claims())
	return nil
}

// applyUpkeep runs a batch's i-th command, which is a valid one of a kind that IsUpkeep.
func (m *Machine) applyUpkeep(batch *Batch, i int) {
	if c := batch.Commands[i]; c.Kind() == command.KindClaims {
		m.applyClaims(c)
	} else if bytes, _ := c.FeedBytes(); m.hasFeed() {
		m.resizeFeed(bytes)
	}
	if batch.Reply != nil {
		batch.Reply(i, command.AppendOK(m.out[:0]))
	}
}

func (m *keyspace) applyClaims(c command.Command) {
	l, _ := claim.ReadList(c)
	m.claims.put(l)
	m.claims.endBy(m.clock)
	if SavesChanges {
		m.changes.open = claimsEntry(l).Append(m.changes.begin(m.config.claimsChunk(l.Proposer), claimsEntryBytes+len(l.Claims)))
	}
}

// meetsConditions reports whether a command of KindConditional may run. That depends only on the agreed
// clock and on the records that it writes, so commands that commute without their conditions still do.
func (m *Machine) meetsConditions(wrapped command.Command, j *job) bool {
	conditions, _ := claim.Unwrap(wrapped)
	if conditions.Before != 0 && m.clock >= conditions.Before {
		return false
	}
	return !conditions.Relies() || m.finder.hasPaid(&conditions, j.Parts, m.timeOfJob(j.Parts))
}
