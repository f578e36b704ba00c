package catchup

import (
	"slices"
	"sort"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// Index maps bases to log positions from which all later history follows. It is sparse.
type Index []indexEntry

type indexEntry struct {
	base uint64
	from wal.Position
}

// Two entries are at least 1/indexShare of a piece apart.
const indexShare = 16

// Note adds an entry, unless the last is close.
func (x *Index) Note(base uint64, from wal.Position, pieceBytes int) {
	if last := len(*x) - 1; last < 0 || from >= (*x)[last].from+uint64(pieceBytes/indexShare) {
		*x = append(*x, indexEntry{base, from})
	}
}

// Trim forgets the entries before a position. It always keeps the newest.
func (x *Index) Trim(before wal.Position) {
	for len(*x) > 1 && (*x)[0].from < before {
		*x = (*x)[1:]
	}
}

// BaseAt returns the least base whose history is known to lie at or after a position.
func (x Index) BaseAt(position wal.Position) (base uint64, ok bool) {
	i := sort.Search(len(x), func(i int) bool { return x[i].from >= position })
	if i == len(x) {
		return 0, false
	}
	return x[i].base, true
}

// Newest is a donor's newest cut, and where in its log the history after that begins.
type Newest struct {
	Cut      uint64
	LogStart wal.Position
}

// Start says where the history after a base begins.
func (x Index) Start(base uint64, newest Newest) (from wal.Position, ok bool) {
	i := sort.Search(len(x), func(i int) bool { return x[i].base > base })
	if ok = i > 0; ok {
		from = x[i-1].from
	}
	if base >= newest.Cut {
		// The nearest entry may be in a file that is gone, and this must always be on offer.
		return max(from, newest.LogStart), true
	}
	return from, ok
}

// Survey finds the history that a log still holds from before a start. The replay
// indexes only what follows the newest cut, and peers may need more.
type Survey struct {
	log        *wal.Log
	pieceBytes int
	// It reads from at up to until, or until it has reached head, the cut that the replay began from.
	at, until wal.Position
	head      uint64
	begun     bool

	outline paxos.Outline
	found   Index
}

// NewSurvey returns a Survey of a log that has been replayed from a cut up to a position.
func NewSurvey(config Config, log *wal.Log, head uint64, logEnd wal.Position) *Survey {
	return &Survey{log: log, pieceBytes: config.PieceBytes, until: logEnd, head: head}
}

// surveyPieces is how much one step reads, and so how long a peer's stream may wait behind it.
const surveyPieces = 8

// Step reads a little more, and reports whether the Survey has ended. It is for a worker.
// What it cannot read is simply not offered: no start needs it any more.
func (s *Survey) Step() (done bool) {
	if !s.begun {
		s.begun, s.at = true, s.log.Oldest()
	}
	_, err := s.log.Read(s.at, s.until, surveyPieces*s.pieceBytes, func(group []byte) {
		if !s.reachedHead() {
			if unbroken := s.outline.Add(s.at, group); !unbroken {
				s.found = nil
			}
			if base, from, ok := s.outline.Start(); ok && base < s.head {
				s.found.Note(base, from, s.pieceBytes)
			}
		}
		s.at = wal.After(s.at, len(group))
	})
	if oldest := s.log.Oldest(); err != nil && oldest > s.at { // the log has overtaken it
		s.at, s.outline, s.found = oldest, paxos.Outline{}, nil
		return false
	}
	return err != nil || s.at >= s.until || s.reachedHead()
}

func (s *Survey) reachedHead() bool {
	base, _, ok := s.outline.Start()
	return ok && base >= s.head
}

// Extend puts the entries that the Survey has found before those of an index. They are of use
// only if their history runs on to the cut that the replay began from. It does not if that
// state was fetched from peers.
func (s *Survey) Extend(x Index) Index {
	if !s.reachedHead() {
		return x
	}
	// An entry of the replay may point further back than the last of these.
	older := slices.DeleteFunc(s.found, func(e indexEntry) bool { return len(x) > 0 && e.from > x[0].from })
	return append(older, x...)
}
