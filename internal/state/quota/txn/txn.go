package txn

import (
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// Txn is the command in hand. It opens records at the command's time, and gathers its reply.
type Txn struct {
	store *store.Store
	// DraftValues is nil except in a draft.
	DraftValues draftValues
	// See format8_orphans.go.
	Spoiled       spoiledSets
	ReportOrphans func(key []byte)

	Writing          command.Parts // nil in a draft
	IsAlone          bool          // it is no transaction, commit or draft, so nothing follows the holds that it opens
	Stamp            command.Time
	Late             Lateness
	Out              command.Reply
	Alone            record.Cell // of an op that is in no group of checks
	opened           []openedHold
	Drawn            []DrawnLimit
	disowned         [][]byte // the names of joint holds
	Usage            *usage.Sheet
	SparesTombstones bool // its settles of unknown holds leave none
	Answers          bool // its reply is asked for
}

// draftValues has the opaque values of a draft, whose table has only their places.
type draftValues interface {
	ContentsOf(v *record.Value) []byte
	HeadOf(v *record.Value) collection.Head
}

// New returns one that serves every command on a store in turn.
func New(ks *store.Store) *Txn { return &Txn{store: ks} }
