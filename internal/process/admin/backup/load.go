package backup

import (
	"cmp"
	"fmt"
	"io"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// Load is Verify, and then loads the state as a restored replica would. Checksums and digests cannot show that
// the entries make a whole, in which every counter has its holds and every collection its pages. It needs a replica's memory.
func Load(r io.Reader, progress Progress) (Summary, error) {
	b, err := open(r)
	if err != nil {
		return Summary{}, err
	}
	defer collectEagerly()()
	var s restored
	cut, summary, err := b.read(progress, func(e *entry.Entry, _ bool) error {
		s.add(e)
		return nil
	})
	if err != nil {
		return summary, err
	}
	if err := quota.Catch(func() error { return s.load(cut) }); err != nil {
		return summary, fmt.Errorf("no replica could start from this backup: %w: %w", err, checkpoint.ErrDamaged)
	}
	return summary, nil
}

func (s *restored) load(cut checkpoint.Cut) error {
	cover, err := paxos.ParseCover(cut.Cover)
	if err != nil {
		return err
	}
	chunks, err := s.chunks(cover.Identity.Secrets, entry.Shift{}, &cut)
	if err != nil {
		return err
	}
	machine := quota.NewMachine(quota.Config{Chunks: bounds.Chunks, FeedBytes: 1, OffHeap: true})
	defer machine.Close()
	machine.SetFormat(max(cover.Format, format.Supported.Oldest))
	machine.SetSecrets(cover.Identity.Secrets)
	machine.Resume(cut.Moment)
	filter := entry.FilterForChunks(cut.Moment)
	var left []byte
	var loaded released
	for chunk := 0; chunk < len(chunks) && err == nil; chunk++ {
		for left = left[:0]; len(chunks[chunk]) > 0; {
			name, value, rest := entry.Cut(chunks[chunk])
			left, chunks[chunk] = filter.Append(left, name, value), rest
		}
		chunks[chunk], err = nil, machine.Load(chunk, left)
		loaded.add(len(left))
	}
	return cmp.Or(err, machine.Loaded())
}
