package poll

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// contactOf takes the other machine for cut off if it has long been silent, though it was asked again and again.
// One unanswered probe says nothing: those for a client that does not read are minutes apart.
func contactOf(fd int) contact {
	info, known := (&socket{fd: fd}).info()
	isCutOff := known && max(info.Probes, info.Retransmits) > 1 &&
		time.Duration(min(info.Last_ack_recv, info.Last_data_recv))*time.Millisecond >= timeouts.ClientSilent
	return contact{isCutOff, info.Total_retrans, info.Notsent_bytes > 0}
}

// wasUnwatched reports that nobody had looked at a socket for so long before input came, as in a pause
// of the process, that a cut could have gone unseen. The input may then have been sent as that began.
func wasUnwatched(a Arrival) bool { return a.Doubt() > timeouts.ClientSilent }

// backdating is for input that a cut may be holding up. Its times are nil unless it is in use.
type backdating struct {
	ofNextInput  atomic.Pointer[time.Time]
	ofLatestRead *time.Time
}

// backdateNextInput dates all that is read until the socket is next empty. Anyone may call it.
func (s *socket) backdateNextInput(to time.Duration) {
	s.backdating.ofNextInput.Store(new(epoch.Add(to)))
}

// count takes a read that got some bytes.
func (b *backdating) count(n, room int) {
	if b.ofLatestRead = b.ofNextInput.Load(); b.ofLatestRead != nil && n < room {
		b.ofNextInput.Store(nil)
	}
}

// handshakeRetries makes a listener give up after 1+2+4+8 seconds, and not after the usual minute.
const handshakeRetries = 3

// limitHandshakes is for a client that is cut off just as it connects. It has written its command
// by then, while we have no connection yet that we could end.
func limitHandshakes(listener uintptr) {
	_ = unix.SetsockoptInt(int(listener), unix.IPPROTO_TCP, unix.TCP_SYNCNT, handshakeRetries)
}
