package sim

import (
	"bytes"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
)

// thinWay is the way into one replica id, when that carries only so many bytes a
// second. Live frames pass bulk ones, as they do on connections of their own.
type thinWay struct {
	id             int
	bytesPerSecond int
	delay          time.Duration
	// Each is when the last frame of that kind will have got through.
	liveUntil, bulkUntil time.Duration
	liveBytes, bulkBytes int
	// unsent is the bulk bytes from each replica that are still waiting for the link.
	// Its socket hides the first socketBytes of them from it.
	unsent      [paxos.MaxReplicas]int
	socketBytes int
	// If the way is fair, live frames do not pass: all connections take turns. sending holds
	// the frames of those that have any, in the order of their turns.
	fair    bool
	sending [][]*thinFrame
}

type thinFrame struct {
	from, leftBytes int
	bulk            bool
	through         func()
}

// packetBytes is one connection's turn on a fair way.
const packetBytes = 512

// transmit is send, by way of whatever limits a frame's size and speed.
func (w *world) transmit(from, to int, frame []byte, bulk bool) {
	if w.maxDiskBytes > 0 && len(frame) > mostFrameBytes && len(frame) > w.realBounds().PeerQueueBytes {
		w.failf("replica %d sent a frame of %d bytes", from, len(frame))
	}
	t := w.thin
	if t == nil || t.id != to {
		w.send(from, to, frame)
		return
	}
	frame, addressee := bytes.Clone(frame), w.machines[to].process
	f := &thinFrame{from: from, leftBytes: len(frame), bulk: bulk, through: func() {
		if bulk {
			t.unsent[from] -= len(frame)
		}
		w.after(t.delay, func() {
			if w.machines[to].process == addressee {
				w.send(from, to, frame)
			}
		})
	}}
	if bulk {
		t.bulkBytes, t.unsent[from] = t.bulkBytes+len(frame), t.unsent[from]+len(frame)
	} else {
		t.liveBytes += len(frame)
	}
	if t.fair {
		t.share(w, f)
		return
	}
	until, takes := &t.liveUntil, t.takes(len(frame))
	if bulk {
		until = &t.bulkUntil
	} else {
		t.bulkUntil += takes
	}
	*until = max(*until, w.now) + takes
	w.after(*until-w.now, f.through)
}

func (t *thinWay) takes(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(t.bytesPerSecond)
}

func (t *thinWay) share(w *world, f *thinFrame) {
	for i, frames := range t.sending {
		if frames[0].from == f.from && frames[0].bulk == f.bulk {
			t.sending[i] = append(frames, f)
			return
		}
	}
	if t.sending = append(t.sending, []*thinFrame{f}); len(t.sending) == 1 {
		t.sendPacket(w)
	}
}

func (t *thinWay) sendPacket(w *world) {
	bytes := min(t.sending[0][0].leftBytes, packetBytes)
	w.after(t.takes(bytes), func() {
		frames := t.sending[0]
		if frames[0].leftBytes -= bytes; frames[0].leftBytes == 0 {
			frames[0].through()
			frames = frames[1:]
		}
		if t.sending = t.sending[1:]; len(frames) > 0 {
			t.sending = append(t.sending, frames)
		}
		if len(t.sending) > 0 {
			t.sendPacket(w)
		}
	})
}

func (w *world) unsentBytes(from, to int) int {
	if t := w.thin; t != nil && t.id == to {
		return max(t.unsent[from]-t.socketBytes, 0)
	}
	return 0
}

// mostFrameBytes is all that a replica with the least bounds queues for a peer.
const mostFrameBytes = 1 << 20

// catchUpThinly rebuilds a full store behind a thin link, which may be slow too,
// while the others may go on taking checkpoints. That may take three times as long
// as the link needs for one snapshot, and the link may carry two.
func (s *storm) catchUpThinly() {
	const snapshotBytes = leastDiskBytes / 3
	s.newBallast().fill()
	s.saveCheckpoint()
	m := pick(s.rand, s.machines...)
	s.wipe(m)
	s.over = true
	s.thin = &thinWay{id: m.id, bytesPerSecond: pick(s.rand, 512<<10, 2<<20), delay: pick(s.rand, 0, 10*ms, 100*ms)}
	s.tracef("thin %+v", *s.thin)
	s.loss = 0
	m.start()

	needs := snapshotBytes * time.Second / time.Duration(s.thin.bytesPerSecond)
	deadline, busy := s.now+3*needs+2*time.Second, s.chance(0.5)
	for !s.runUntil(needs/2, m.ready) && s.err == nil && s.now < deadline {
		if busy {
			s.checkpoint(s.machines[(m.id+1)%s.replicas])
		}
	}
	if !m.ready() || s.thin.bulkBytes > 2*snapshotBytes {
		s.failf("replica %d was sent %d bytes, where its link carries a snapshot in %v:%s", m.id, s.thin.bulkBytes, needs, s.describe())
	}
	s.requireAnswers([]*machine{m})
	s.reach("caught up over a thin link")
}
