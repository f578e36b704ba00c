package entry

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// A plan's version follows the time. After a rewind, a backup of the store that was abandoned can still bring versions from the
// time that was ahead. So a rewound group has a lead, which it adds to the time. It is stored as the version of a deleted plan.

// LeadName is that plan's. No command can name it.
const LeadName = "lead@"

const (
	// leadMargin is for a rewind that falls short of how far the abandoned store's time has gone.
	leadMargin = uint64(365 * 24 * time.Hour)
	// mostLead leaves room for any time.
	mostLead = 1<<63 - 1
)

// IsLead reports the entry that has a group's lead, in its Fingerprint.
func (e *Entry) IsLead() bool {
	name, isPlan := command.PlanOf(e.Key)
	return isPlan && e.Kind == record.KindOnce && string(name) == LeadName
}

// Lead returns that entry for a group that the shift rewinds, given the lead that it had.
func (s Shift) Lead(before uint64) *Entry {
	lead := min(before, mostLead) + min(uint64(-s.By)+leadMargin, mostLead)
	return &Entry{
		Kind: record.KindOnce, Key: command.AppendPlanID(nil, []byte(LeadName)), Deadline: command.Never,
		Fingerprint: min(lead, mostLead), Reply: command.AppendBytes([]byte{byte(command.TypePlan)}, ""),
	}
}
