package poll

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel dates a read by its last packet, and it counts a socket's packets. If
// only one has come besides those that were read before, its date is that of every byte.

// packets follows the reads of one socket.
type packets struct {
	// taken is how many bytes have been read.
	taken uint64
	// At least so many packets had been wholly read before the latest read, and after it.
	before, after uint32
}

// count takes a read that got some bytes. One that is short has reached a packet's end.
func (p *packets) count(n, room int) {
	p.taken, p.before = p.taken+uint64(n), p.after
	if n < room {
		p.after++
	}
}

// arrival dates the latest read, of which no byte came before some time.
func (s *socket) arrival(notBefore time.Duration) Arrival {
	info, known := s.info() // first, or a stall between the two would pass for a clock that was put back
	if from := s.backdating.ofLatestRead; from != nil {
		return Arrival{*from, *from}
	}
	at := time.Now()
	a, age := Arrival{Earliest: epoch.Add(notBefore), Latest: at}, s.ageAt(at)
	isOnePacket := known && s.isOnePacket(&info)
	if age == 0 || !known || !agrees(&info, age) {
		return a
	}
	if a.Latest = at.Add(-age); a.Latest.Before(a.Earliest) {
		a.Latest = a.Earliest // a packet is dated a moment before it can be seen
	}
	if wasUnwatched(a) {
		a.Latest = a.Earliest
	}
	if isOnePacket && !s.heldBack.isActive {
		a.Earliest = a.Latest
	}
	return a
}

// isOnePacket reports that the latest read came from one packet, whose date no close has renewed.
func (s *socket) isOnePacket(info *unix.TCPInfo) bool {
	// The kernel may count a packet a moment before its bytes, so it must be asked for those again.
	unread, err := unix.IoctlGetInt(s.fd, countUnread)
	if err != nil || info.Bytes_received != s.packets.taken+uint64(unread) {
		return false // more has just come; or there was an urgent byte, at which a read stops short
	}
	if unread == 0 {
		s.packets.after = info.Data_segs_in
	}
	return info.State == unix.BPF_TCP_ESTABLISHED && info.Data_segs_in-s.packets.before == 1
}

// coarseTicks is more than the error of a time that the kernel counts in ticks.
const coarseTicks = 20 * time.Millisecond

// agrees reports that the wall clock, which dates packets, has not been put back since one of that age came.
func agrees(info *unix.TCPInfo, age time.Duration) bool {
	return time.Duration(info.Last_data_recv)*time.Millisecond < age+coarseTicks
}

// info allocates nothing, unlike unix.GetsockoptTCPInfo. It is asked of every socket once a second.
func (s *socket) info() (info unix.TCPInfo, known bool) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info, errno == 0
}
