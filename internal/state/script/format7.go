package script

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script/values"
)

// mayLearn is false in format 7, where a call with learned keys might go to a replica that cannot read it.
func (w *worker) mayLearn() bool { return w.draft.Format() >= format.Eight }

// lacksFormatFor reports whether a command could make the first set, which format 7 cannot store.
func (w *worker) lacksFormatFor(cmd *values.Command) bool {
	return w.draft.Format() < format.Eight && cmd.Name == "sadd"
}

func (k *keyspace) Spelling() command.Spelling {
	return command.Spelling{OfFormat7: k.draft.Format() < format.Eight}
}

func (w *worker) abortTooMany() {
	if most := w.draft.MaxCollectionBytes(); w.draft.Format() < format.Eight {
		w.abort("ERR a value may take at most %d bytes, until the upgrade to format 8 is finished", most)
	} else {
		w.abort("ERR a hash, list, set or sorted set may take at most %d bytes and %d entries", most, collection.MaxEntries)
	}
}
