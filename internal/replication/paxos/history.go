package paxos

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// Excerpt is a stretch of a peer's log.
type Excerpt []message

// AppendExcerpt appends to a frame's body the records of a log group that help
// a replica whose base is the given one: batches, and later chosen extensions.
// It stops when the body has reached limit bytes, and returns the records left.
func AppendExcerpt(body, group []byte, base uint64, limit int) (longer, left []byte) {
	r := wire.NewReader(group)
	for len(r.Rest()) > 0 && len(body) < limit {
		whole := r.Rest()
		k, content := readEnvelope(r)
		if k == kindBatch || k == kindChosen && wire.NewReader(content).Uint() > base {
			body = append(body, whole[:len(whole)-len(r.Rest())]...)
		}
	}
	return body, r.Rest()
}

// LastChosen returns the index of the last extension in what AppendExcerpt gathered, or zero.
func LastChosen(body []byte) (index uint64) {
	for r := wire.NewReader(body); len(r.Rest()) > 0; {
		if k, content := readEnvelope(r); k == kindChosen {
			index = wire.NewReader(content).Uint()
		}
	}
	return index
}

// StepExcerpt takes in a peer's history, as far as its next chosen extension, and returns
// that one's index and what follows it. The caller learns up to there before it goes on.
// The index is zero if the history ended first, or if the log has no room for the rest.
func (r *receiver) StepExcerpt(from int, excerpt Excerpt) (rest Excerpt, index uint64) {
	for i, m := range excerpt {
		switch m := m.(type) {
		case *Batch:
			if l := r.lanes.open(m.Lane); l != nil && m.Position > l.taken() && !r.recorder.room() {
				return excerpt[i:], 0
			}
			r.receive(from, m, true)
		case *chosen:
			r.learner.hearChosen(m)
			return excerpt[i+1:], m.index
		}
	}
	return nil, 0
}

// GatherNext takes the batches of the next chosen extension, and asks the given peer for those
// that are missing. It reports whether that extension is known, and lacks nothing but room.
func (r *receiver) GatherNext(from int) (onlyLacksRoom bool) {
	next := r.learner.next()
	if next == nil {
		return false
	}
	complete := r.gather(next.extension, from)
	return complete || !r.recorder.room()
}

// ParseExcerpt parses what AppendExcerpt gathered, and keeps slices of it.
func (n *Node) ParseExcerpt(body []byte) (Excerpt, error) {
	return n.proposer.currentDecoder().readMessages(wire.NewReader(body))
}

// Outline follows a log that is not being replayed, just closely enough to say
// what HistoryStart said when it was written. It begins at the first restatement.
type Outline struct {
	known bool
	base  uint64
	at    uint64
	// unsettled holds the batches that are not in the base, in the order of the log.
	unsettled []loggedBatch
}

type loggedBatch struct {
	lanePosition
	at uint64
}

// Add takes in the log's next group. It reports false if extensions are missing
// before it, as they are where a fetched state was installed.
func (o *Outline) Add(at uint64, group []byte) (unbroken bool) {
	unbroken, o.at = true, at
	for r := wire.NewReader(group); len(r.Rest()) > 0; {
		k, content := readEnvelope(r)
		switch body := wire.NewReader(content); k {
		case kindRestatement:
			base := body.Uint()
			unbroken = unbroken && (!o.known || base <= o.base)
			o.known, o.base, o.unsettled = true, base, o.unsettled[:0]
		case kindBatch:
			if o.known {
				o.unsettled = append(o.unsettled, loggedBatch{lanePosition{readLaneID(body), body.Uint()}, at})
			}
		case kindChosen:
			if e := readExtension(body); o.known && e.index == o.base+1 {
				o.settle(e)
			} else if o.known {
				o.known, unbroken = false, false
			}
		}
	}
	return unbroken
}

func (o *Outline) settle(e *extension) {
	o.base = e.index
	o.unsettled = slices.DeleteFunc(o.unsettled, func(b loggedBatch) bool {
		return slices.ContainsFunc(e.parts, func(p part) bool { return p.lane == b.lane && b.position <= p.through })
	})
}

// Start returns a base, and a position from which the log holds all history after it.
func (o *Outline) Start() (base, from uint64, ok bool) {
	if len(o.unsettled) > 0 {
		return o.base, o.unsettled[0].at, o.known
	}
	return o.base, o.at, o.known
}
