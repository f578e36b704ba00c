package poll

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// isCutOff reports that the other machine has long been silent, though it was asked again and again.
// One unanswered probe says nothing: those for a client that does not read are minutes apart.
func isCutOff(fd int) bool {
	info := (&socket{fd: fd}).info()
	return info != nil && max(info.Probes, info.Retransmits) > 1 &&
		time.Duration(min(info.Last_ack_recv, info.Last_data_recv))*time.Millisecond >= timeouts.ClientSilent
}
