package player

import (
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// This file names what has moved between commits. Each commit is built with its own, and version 0.3 with the one in testdata.

type (
	filter     = entry.Filter
	moment     = entry.Moment
	savedEntry = entry.Entry
)

var (
	cutChange        = changes.Cut
	cutEntry         = entry.Cut
	filterForChanges = entry.FilterForChanges
	filterForChunks  = entry.FilterForChunks
	filterForState   = entry.FilterForState
	newAcknowledged  = entry.NewAcknowledged
	readEntries      = entry.Read
)

func metMalformed(f *filter) bool { return f.Malformed() > 0 }
