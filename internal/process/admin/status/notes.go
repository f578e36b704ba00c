package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// notableOffset is more than a working time service leaves, and than a message takes.
const notableOffset = time.Second

// notes says what is amiss with a replica. Catching up has a display of its own.
func notes(s replica.Status) (notes []string) {
	if s.NotReady.Stalled() || s.NotReady == health.Unverified || s.NotReady != health.None && s.CatchUp == nil {
		notes = append(notes, "not ready: "+s.NotReady.Explain())
	}
	if s.Halt != nil {
		notes = append(notes, fmt.Sprintf(`halted: %v; see "A replica has halted" in the runbook`, s.Halt))
	}
	offset := time.Duration(s.ClockOffsetSeconds * float64(time.Second))
	switch {
	case offset > notableOffset:
		notes = append(notes, fmt.Sprintf("its clock is %v behind the cluster's time", offset.Round(time.Second)))
	case offset < -notableOffset:
		notes = append(notes, fmt.Sprintf("its clock is %v ahead of the cluster's time", -offset.Round(time.Second)))
	}
	if s.Repairs > 0 {
		notes = append(notes, fmt.Sprintf("damaged parts of its folder that it has written again: %d", s.Repairs))
	}
	return notes
}

// refusals continues a summary with what the cluster has no room for, or has left undone.
func refusals(members []Member) (text string) {
	anywhere := func(refuses func(replica.Status) bool) bool {
		return slices.ContainsFunc(members, func(m Member) bool { return m.Report != nil && refuses(m.Report.Status) })
	}
	if anywhere(replica.Status.RefusesNewKeys) {
		text += "; the store is full, so new keys are refused"
	}
	if anywhere(func(s replica.Status) bool { return s.RefusesNewSessions }) {
		text += "; there is no room for client sessions, so new edges and Go clients cannot write"
	}
	if anywhere(func(s replica.Status) bool { return s.Split != "" }) {
		text += "; a split is unfinished, so run 'tallyhouse split' again if it has stopped"
	}
	if anywhere(func(s replica.Status) bool { return s.Split == replica.SplitProvisional }) {
		text += ", on the parent and with this group in --child-http"
	}
	return text
}
