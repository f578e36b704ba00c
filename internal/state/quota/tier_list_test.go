package quota

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A proposer bounds the cost that is in flight, and nothing else bounds the replies of reads.
func TestAListOfTiersCostsAsMuchAsItsLongestReply(t *testing.T) {
	m := NewMachine(worldConfig)
	defer m.Close()
	for i := range account.MaxTiers {
		apply(m, onAccount("TH.TIER SET %064d", i), epoch)
	}
	list := onAccount("TH.TIER LIST")
	replyBytes := len(apply(m, list, epoch))
	if replyBytes < 64*account.MaxTiers {
		t.Fatalf("the reply has only %d bytes", replyBytes)
	}
	for _, cost := range []int{list.Cost(), list.Decoded().Cost()} {
		if cost*command.BytesPerCost < replyBytes {
			t.Errorf("a reply of %d bytes costs %d", replyBytes, cost)
		}
	}
}
