package store

import (
	"hash/crc32"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// claimBoard is the part of the state that has each proposer's claims on the tenants' shares. The machine
// only keeps them for the proposers, so that one which has restarted knows them too. It reads none.
type claimBoard struct {
	Lists claim.Board
	// Checks are those of the lists' entries.
	Checks [claim.MaxProposers]uint32
	price.Footprint
}

// put keeps a copy of a list, in place of its proposer's last.
func (b *claimBoard) put(l *claim.List) {
	b.drop(l.Proposer)
	l = &claim.List{Proposer: l.Proposer, Ends: l.Ends, Claims: slices.Clone(l.Claims)}
	b.Lists[l.Proposer], b.Checks[l.Proposer] = l, checkOfClaims(l)
	b.Footprint = b.Plus(price.Named(entry.ClaimsEntryBytes, entry.ClaimsEntryBytes, len(l.Claims)))
}

func (b *claimBoard) drop(proposer int) {
	if l := b.Lists[proposer]; l != nil {
		b.Lists[proposer], b.Footprint = nil, b.Minus(price.Named(entry.ClaimsEntryBytes, entry.ClaimsEntryBytes, len(l.Claims)))
	}
}

func checkOfClaims(l *claim.List) uint32 {
	return crc32.Update(uint32(l.Ends)^uint32(l.Ends>>32), changes.Castagnoli, l.Claims)
}

// verified yields the lists that there are, and checks each.
func (b *claimBoard) verified(yield func(*claim.List) bool) {
	for proposer, l := range b.Lists {
		if l != nil && (l.Proposer != proposer || checkOfClaims(l) != b.Checks[proposer]) {
			panic(table.Damage("a replica's claims"))
		}
		if l != nil && !yield(l) {
			return
		}
	}
}

// EndBy drops the lists that have ended by the agreed clock.
func (b *claimBoard) EndBy(clock command.Time) {
	for l := range b.verified {
		if l.Ends <= clock {
			b.drop(l.Proposer)
		}
	}
}

// appendChunk appends the entries that one chunk has.
func (b *claimBoard) appendChunk(dst []byte, config capacity.Config, chunk int) []byte {
	for l := range b.verified {
		if config.ClaimsChunk(l.Proposer) == chunk {
			dst = entry.ClaimsEntry(l).Append(dst)
		}
	}
	return dst
}

func (ld *Loader) loadClaims(chunk int, e *entry.Entry) error {
	if ld.store.ChunkOf(e) != chunk {
		return errMisplaced(e)
	}
	ld.Lock()
	defer ld.Unlock()
	ld.store.Claims.put(e.Claims())
	return nil
}

func (s *Store) ApplyClaims(c command.Command) {
	l, _ := claim.ReadList(c)
	s.Claims.put(l)
	s.Claims.EndBy(s.Clock)
	if changes.Saved {
		s.Changes.Open = entry.ClaimsEntry(l).Append(s.Changes.Begin(s.Config.ClaimsChunk(l.Proposer), entry.ClaimsEntryBytes+len(l.Claims)))
	}
}
