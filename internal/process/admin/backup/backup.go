// Package backup fetches, verifies, exports and restores backups.
//
// A backup is one checkpoint: the state after a barrier, which every replica
// agrees on. So it is consistent across keys, holds whatever was acknowledged
// before it was asked for, and costs the cluster no pause.
package backup

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Summary describes a backup that was read to its end and found whole.
type Summary struct {
	CheckpointID uint64 `json:"checkpoint_id"`
	// Cluster is empty if the state names none.
	Cluster string `json:"cluster,omitempty"`
	// Digest is the one that replicas show for the same state.
	Digest string `json:"digest"`
	// Taken is the cluster's agreed clock at the barrier.
	Taken time.Time `json:"taken"`
	// Format was in force then. It is zero in the backups of builds before the first release.
	Format format.Number `json:"format"`
	Keys   int64         `json:"keys"`
	Holds  int64         `json:"holds"`
	// Customers are those that have accounts.
	Customers int64 `json:"customers,omitempty"`
	// LagMs is how far the cluster's time was behind its machines' clocks.
	LagMs int64 `json:"lag_ms,omitempty"`
	// Group is there if the cluster was one of several in a store.
	Group *replica.Group `json:"group,omitempty"`
}

func (s Summary) String() string {
	text := fmt.Sprintf("checkpoint %d of %s, digest %s: %s keys, %s open holds",
		s.CheckpointID, s.Taken.Format(time.RFC3339), s.Digest, status.Commas(s.Keys), status.Commas(s.Holds))
	if s.Customers != 0 {
		text += fmt.Sprintf(", %s customers", status.Commas(s.Customers))
	}
	if s.Format != 0 {
		text += fmt.Sprint(", in format ", s.Format)
	}
	if s.Group != nil {
		text += fmt.Sprintf(", with slots %s of store %s", s.Group.Slots, s.Group.Store)
	}
	if s.LagMs != 0 {
		text += fmt.Sprint(", from a cluster whose time lagged by ", time.Duration(s.LagMs)*time.Millisecond)
	}
	return text
}

// Progress is told how many of a backup's chunks have been read.
type Progress func(done, total int)

// Verify reads a whole backup. The stream's checksums show that the bytes are
// those that were sent; the digests, computed afresh from the entries, show
// that they are the state that the replicas compared.
func Verify(r io.Reader, progress Progress) (Summary, error) {
	b, err := open(r)
	if err != nil {
		return Summary{}, err
	}
	_, summary, err := b.read(progress, func(*entry.Entry, bool) error { return nil })
	return summary, err
}

// opened is a backup whose first line, and any preamble, have been read.
type opened struct {
	rest  *bufio.Reader
	magic string
	lag   lag
	// clock is the agreed one. It is known from the first entry on, unless the backup is of format 1.
	clock command.Time
	// ownership is known once reading has begun.
	ownership *slot.Ownership
}

func open(source io.Reader) (b opened, err error) {
	b.rest = bufio.NewReaderSize(source, 1<<20)
	if b.magic, err = readMagic(b.rest); b.magic == lagMagic || b.magic == unconfirmedLagMagic {
		if b.lag, err = readLag(b.rest, b.magic); err == nil {
			b.magic, err = readMagic(b.rest)
		}
	}
	return b, err
}

func readMagic(r io.Reader) (string, error) {
	magic := make([]byte, len(checkpoint.BackupMagic))
	if _, err := io.ReadFull(r, magic); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return "", err
	}
	return string(magic), nil
}

// A visitor is shown an entry, and whether a split has given that to another group, which has the newer value.
type visitor func(e *entry.Entry, hasLeft bool) error

// read shows each entry of a backup, all keys before the holds unless it is of format 1.
func (b *opened) read(progress Progress, each visitor) (cut checkpoint.Cut, s Summary, err error) {
	begin := func(c checkpoint.Cut) {
		b.clock = c.Clock
		b.ownership, _ = ownershipAt(c)
	}
	counting := func(e *entry.Entry) error {
		hasLeft := e.HasLeft(b.ownership)
		if !hasLeft {
			s.count(e)
		}
		return each(e, hasLeft)
	}
	var digest uint64
	switch r, line := b.rest, b.magic; {
	case line == checkpoint.BackupMagic:
		cut, digest, err = readChunks(r, progress, begin, counting)
	case line == format1Magic:
		cut, digest, err = readFormat1(r, progress, counting)
	case strings.HasPrefix(line, "tallyhouse backup "):
		err = fmt.Errorf("%q: %w", line, disk.ErrVersion)
	default:
		err = fmt.Errorf("this is not a Tallyhouse backup: %w", checkpoint.ErrDamaged)
	}
	s.CheckpointID, s.Digest, s.Taken = cut.ID, fmt.Sprintf("%016x", digest), utc(cut.Clock)
	cover, _ := paxos.ParseCover(cut.Cover) // only a restore needs all of it
	s.Format, s.LagMs = cover.Format, b.lag.by.Milliseconds()
	if cover.Identity.Cluster != 0 {
		s.Cluster = fmt.Sprintf("%016x", cover.Identity.Cluster)
	}
	s.Group = replica.DescribeGroup(b.ownership)
	return cut, s, err
}

// readChunks shows the ends of accounts' records in the cluster's time, so no tool need know for how long the group was idle.
func readChunks(r io.Reader, progress Progress, begin func(checkpoint.Cut), each func(*entry.Entry) error) (cut checkpoint.Cut, digest uint64, err error) {
	done, total := 0, 0
	digest, err = checkpoint.ReadBackup(r, func(c checkpoint.Cut, chunks int) error {
		cut, total = c, chunks
		begin(c)
		// A later format may have entries that would pass for damage.
		if cover, _ := paxos.ParseCover(c.Cover); cover.Format > format.Supported.Newest {
			return format.Supported.Check("the backup", cover.Format)
		}
		return nil
	}, func(entries []byte) error {
		done++
		defer progress(done, total)
		return entry.Read(entries, func(e *entry.Entry) error {
			e.InClusterTime(cut.Idle)
			return each(e)
		})
	})
	cut.Idle = 0
	return cut, digest, err
}

func (s *Summary) count(e *entry.Entry) {
	switch kind := e.Kind; {
	case kind == record.KindCounter, kind == record.KindBucket, kind == record.KindWindow, kind == record.KindSliding, kind.IsOpaque():
		s.Keys++
	case kind == record.KindHold:
		s.Holds++
	case kind == record.KindAccount && account.KindOf(e.Key) == account.KindCustomer && account.IsSet(e.Data):
		s.Customers++
	}
	for range e.HeldParts {
		s.Holds++
	}
}

func utc(t command.Time) time.Time { return time.Unix(0, int64(t)).UTC() }
