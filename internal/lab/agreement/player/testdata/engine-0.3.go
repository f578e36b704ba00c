package player

import "github.com/tallyhouse/tallyhouse/internal/state/quota"

type (
	filter     = quota.Filter
	moment     = quota.Moment
	savedEntry = quota.Entry
)

var (
	cutChange        = quota.CutChange
	cutEntry         = quota.CutEntry
	filterForChanges = quota.FilterForChanges
	filterForChunks  = quota.FilterForChunks
	filterForState   = quota.FilterForState
	newAcknowledged  = quota.NewAcknowledged
	readEntries      = quota.ReadEntries
)

func metMalformed(*filter) bool { return false } // its filter does not say
