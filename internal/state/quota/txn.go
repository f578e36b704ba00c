package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// txn is the command in hand. It opens records at the command's time, and gathers its reply.
type txn struct {
	*keyspace
	// draftValues is nil except in a draft.
	draftValues draftValues
	// See format8_strays.go.
	spoiled      spoiledSets
	reportStrays func(key []byte)

	writing          command.Parts // nil in a draft
	stamp            command.Time
	late             lateness
	out              command.Reply
	alone            cell // of an op that is in no group of checks
	opened           []openedHold
	drawn            []drawnLimit
	disowned         [][]byte // the names of joint holds
	usage            *usage.Sheet
	sparesTombstones bool // its settles of unknown holds leave none
	answers          bool // its reply is asked for
}

// draftValues has the opaque values of a draft, whose table has only their places.
type draftValues interface {
	contentsOf(v *value) []byte
	headOf(v *value) collection.Head
}

// newTxn returns one that serves every command on a store in turn.
func newTxn(ks *keyspace) *txn { return &txn{keyspace: ks} }
