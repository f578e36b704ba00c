package peer

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

// A replica that follows the cluster gets its traffic over one connection from
// each peer. One that catches up gets all of it from one donor, and must get it
// faster. A TCP connection carries at most its buffer in a round trip, so on a
// long link one connection is not enough. Bulk frames therefore have as many
// routes as there are peers, called stripes.
//
// Each frame is cut into one slice for each stripe:
//
//	the frame's number (8) | its part of the frame
//
// Every stripe keeps its order, so frames become whole in the order in which they
// were sent. When one does, those before it that are not whole never will be.
// That needs no timer, as it would if whole frames took different routes.
//
// While a stripe cannot connect, another carries its slices:
//
//	carriedMark plus the carrier's place (8) | the stripe's place (1) | the slice
//
// No frame has such a number, and it differs on each stripe. So a replica that
// does not know of this waits for the rest of that frame in vain, and no harm comes of it.
const (
	sliceHeaderBytes = 8
	carriedMark      = math.MaxUint64 - math.MaxUint8
	// sliceOverheadBytes is about what a slice takes in memory besides its bytes.
	sliceOverheadBytes = 64
)

// A slicer spreads the bulk frames for one peer over its stripes.
type slicer struct {
	stripes []*route

	mu      sync.Mutex
	number  uint64
	scratch []byte
}

// newSlicer begins at a random number, so that a slice from before a restart is never joined to one from after.
func newSlicer(stripes []*route) *slicer {
	return &slicer{stripes: stripes, number: rand.Uint64N(carriedMark / 2)}
}

func (s *slicer) send(frame []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.number++
	for i := range s.stripes {
		part := frame[len(frame)*i/len(s.stripes) : len(frame)*(i+1)/len(s.stripes)]
		carrier := s.carrierOf(i)
		if s.scratch = s.scratch[:0]; carrier != i {
			s.scratch = append(binary.LittleEndian.AppendUint64(s.scratch, carriedMark+uint64(carrier)), byte(i))
		}
		s.scratch = append(binary.LittleEndian.AppendUint64(s.scratch, s.number), part...)
		s.stripes[carrier].send(s.scratch)
	}
	if cap(s.scratch) > maxIdleBufferBytes {
		s.scratch = nil
	}
}

// carrierOf returns the first stripe, from the given one on, that is not down. If all are, each keeps its own slices.
func (s *slicer) carrierOf(stripe int) int {
	for step := range s.stripes {
		if carrier := (stripe + step) % len(s.stripes); !s.stripes[carrier].down() {
			return carrier
		}
	}
	return stripe
}

func (s *slicer) waitingBytes() (n int) {
	for _, stripe := range s.stripes {
		n += stripe.waitingBytes()
	}
	return n
}

type slice struct {
	number uint64
	part   []byte
}

func (s slice) size() int64 { return int64(len(s.part)) + sliceOverheadBytes }

// sliceRoom is the memory for slices that wait, which all joiners share.
type sliceRoom struct {
	freeBytes atomic.Int64
	mu        sync.Mutex
	joiners   []*joiner
}

func newSliceRoom(bytes int) *sliceRoom {
	r := new(sliceRoom)
	r.freeBytes.Store(int64(bytes))
	return r
}

func (r *sliceRoom) newJoiner(stripes int, deliver func(frame []byte)) *joiner {
	j := &joiner{deliver: deliver, room: r, waiting: make([][]slice, stripes)}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.joiners = append(r.joiners, j)
	return j
}

func (r *sliceRoom) remove(j *joiner) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.joiners = slices.DeleteFunc(r.joiners, func(other *joiner) bool { return other == j })
	j.dropAll()
}

// enforce drops every peer's slices if there are too many. It would not do to drop only those of
// the latest sender: the room may be full of what others left behind before they fell silent.
func (r *sliceRoom) enforce() {
	if r.freeBytes.Load() < 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, j := range r.joiners {
			j.dropAll()
		}
	}
}

// A joiner puts one peer's bulk frames together again.
type joiner struct {
	deliver func(frame []byte)
	room    *sliceRoom

	mu      sync.Mutex
	waiting [][]slice // by stripe, oldest first
}

// hear takes what came over a stripe, and delivers the frame if that was its last slice.
func (j *joiner) hear(stripe int, message []byte) {
	if len(message) > sliceHeaderBytes && binary.LittleEndian.Uint64(message) >= carriedMark {
		stripe, message = int(message[sliceHeaderBytes]), message[sliceHeaderBytes+1:]
	}
	if len(message) < sliceHeaderBytes || stripe >= len(j.waiting) {
		return
	}
	j.add(stripe, slice{binary.LittleEndian.Uint64(message), message[sliceHeaderBytes:]})
	j.room.enforce()
}

func (j *joiner) add(stripe int, heard slice) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.waiting[stripe] = append(j.waiting[stripe], heard)
	j.room.freeBytes.Add(-heard.size())
	if j.isWhole(heard.number) {
		j.deliver(j.take(heard.number))
	}
}

// find returns the place of a frame's slice among those of a stripe, or -1.
func (j *joiner) find(stripe int, number uint64) int {
	return slices.IndexFunc(j.waiting[stripe], func(s slice) bool { return s.number == number })
}

func (j *joiner) isWhole(number uint64) bool {
	for stripe := range j.waiting {
		if j.find(stripe, number) < 0 {
			return false
		}
	}
	return true
}

// take returns a whole frame, and drops what is left of earlier ones.
func (j *joiner) take(number uint64) []byte {
	parts := make([][]byte, len(j.waiting))
	for stripe := range j.waiting {
		at := j.find(stripe, number)
		parts[stripe] = j.waiting[stripe][at].part
		j.dropOldest(stripe, at+1)
	}
	return slices.Concat(parts...)
}

func (j *joiner) dropOldest(stripe, count int) {
	for _, s := range j.waiting[stripe][:count] {
		j.room.freeBytes.Add(s.size())
	}
	j.waiting[stripe] = slices.Delete(j.waiting[stripe], 0, count)
}

func (j *joiner) dropAll() {
	j.mu.Lock()
	defer j.mu.Unlock()
	for stripe, waiting := range j.waiting {
		j.dropOldest(stripe, len(waiting))
	}
}
