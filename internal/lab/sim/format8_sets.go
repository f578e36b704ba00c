package sim

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// isStepBeforeSets reports that a batch's command is exactly what a proposer adds for the next one, which a client must have sent.
func isStepBeforeSets(b *paxos.Batch, i int) bool {
	return i+1 < b.Len() && command.Command(b.Command(i)).Kind() == command.KindMulti && bytes.Equal(b.Command(i), quota.StepBeforeSets(claim.Bare(b.Command(i+1)).Decoded()))
}
