package propose

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// unsettledChanges counts what this replica's unsettled batches may add to the
// changes or the keys of a replica that has yet to apply them. A tiny command can
// change a large value, or start a session.
type unsettledChanges struct {
	batches []batchChanges
	// bytes is the sum over batches, and fillingBytes is for the batch that is being filled.
	bytes, fillingBytes int
	// laneBytes is the lane's part of what the changes may run over by.
	laneBytes int
	// mostBytes is the least Bounds.LaneAddedBytes of the replicas.
	mostBytes int
}

type batchChanges struct {
	position uint64
	bytes    int
}

func (u *unsettledChanges) limit(bytes int) { u.laneBytes, u.mostBytes = bytes, bytes }

// settle does not wait for the executor. Until that has caught up with the base, whatever
// is admitted keeps its allotment, since it can be applied only afterwards.
func (u *unsettledChanges) settle(through uint64) {
	for ; len(u.batches) > 0 && u.batches[0].position <= through; u.batches = u.batches[1:] {
		u.bytes -= u.batches[0].bytes
	}
}

// proposed says that the batch that was being filled has been proposed.
func (u *unsettledChanges) proposed(position uint64) {
	u.batches, u.bytes, u.fillingBytes = append(u.batches, batchChanges{position, u.fillingBytes}), u.bytes+u.fillingBytes, 0
}

// A batch may take a quarter of the lane's part, so one is begun only if that much is left.
func (u *unsettledChanges) mayBeginBatch() bool { return u.bytes < u.laneBytes/4*3 }

func (u *unsettledChanges) batchFull() bool { return u.fillingBytes >= u.laneBytes/4 }

// holdBack refuses a command that is larger than the lane's part, and has one wait that is larger than what is left of it.
func (u *unsettledChanges) holdBack(c *command.Decoded) (instead room.Decision, held bool) {
	left := u.mostBytes - u.bytes - u.fillingBytes
	if left >= price.MostAddedBytes || u.mostBytes == 0 {
		return instead, false
	}
	bytes := price.MaxAddedBytes(c)
	if bytes > u.mostBytes {
		return room.TooLarge(c.Command), true
	}
	return instead, bytes > left
}
