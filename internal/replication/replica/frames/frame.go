package frames

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// A frame between replicas is a kind, its cluster's name, a format, and a body in that
// format. It is the highest that the sender knows to have been chosen. Any change to a body
// needs a new format, and what precedes the body never changes.
const (
	kindProtocol = iota + 1
	kindBeacon
	kindStreamRequest
	KindStreamPiece
	// kindVacancy has no body, so it means the same in every format.
	kindVacancy
	KindScript
	// kindQuestion is sent by earlier releases in format 7, and is ignored.
	kindQuestion
	KindDetour
	// kindKeptTime is from a blank Node too, which may know no format. So its body is the same in all.
	kindKeptTime
	// These pass between a follower and a voter.
	kindReport
	kindBulletin
	// These prepare a change of members.
	KindInvitation
	KindCandidacy
	// kindFences is the same in every format. One with none asks for them.
	kindFences
	kindRelayed
)

// hasEpoch is added to the kind if the sender's epoch follows the format. The first is left out.
const hasEpoch = 1 << 7

// Vacancy is all that a blank Node says unasked: that it has no folder to vote from.
type Vacancy struct{}

// Frame is a parsed frame.
type Frame struct {
	Name   lineage.Name
	Format format.Number
	Epoch  uint64
	Bytes  int
	// Backlog is the sender's, if the body is the protocol's.
	Backlog Backlog
	// Body is nil if this release does not have the format.
	Body any
}

// Protocol returns what the frame holds for package paxos, or nil.
func (f *Frame) Protocol() *paxos.Frame {
	body, _ := f.Body.(*paxos.Frame)
	return body
}

// IsDetour reports whether a frame goes from one replica to another through a third.
func IsDetour(frame []byte) bool { return len(frame) > 0 && frame[0]&^hasEpoch == KindDetour }

func AppendHeader(dst []byte, kind byte, name lineage.Name, f format.Number, epoch uint64) wire.Writer {
	w := wire.Writer(dst)
	w.Byte(kind)
	name.Write(&w)
	if f.Write(&w); epoch != 0 {
		w[len(dst)] |= hasEpoch
		w.Uint(epoch)
	}
	return w
}

// IsFollowers reports whether a frame is of a kind that followers send. No other of theirs is worth parsing.
func IsFollowers(frame []byte) bool {
	return len(frame) > 0 && slices.Contains([]byte{kindReport, kindStreamRequest, KindCandidacy}, frame[0]&^hasEpoch)
}

// Parse keeps slices of data. It needs no Node, so it can run on the
// goroutine that read the frame.
func Parse(data []byte, decoder *paxos.Decoder, supported format.Range) (f *Frame, err error) {
	r := wire.NewReader(data)
	kind := r.Byte()
	f = &Frame{Name: lineage.Read(r), Format: format.Read(r), Bytes: len(data)}
	if kind&hasEpoch != 0 {
		kind, f.Epoch = kind&^hasEpoch, r.Uint()
	}
	if kind == kindVacancy {
		f.Body = Vacancy{}
		return f, r.End()
	}
	if kind == kindKeptTime {
		f.Body = beacon.ReadKeptTime(r)
		return f, r.End()
	}
	if !supported.Has(f.Format) {
		return f, r.Err()
	}
	switch kind {
	case kindProtocol:
		if f.Format >= format.Ten {
			f.Backlog = readBacklog(r)
		}
		f.Body, err = decoder.Frame(r.Take(len(r.Rest())))
		r.Require(f.Protocol().FitsFormat(f.Format))
	case kindBeacon:
		f.Body = beacon.Read(r, f.Format)
	case kindStreamRequest:
		f.Body = catchup.ReadRequest(r)
	case KindStreamPiece:
		f.Body = catchup.ReadPiece(r)
	case KindScript:
		f.Body = readScriptMessage(r)
	case kindQuestion:
		r.Take(len(r.Rest()))
	case kindReport:
		f.Body = follow.ReadReport(r)
	case kindBulletin:
		f.Body = follow.ReadBulletin(r)
	case KindInvitation:
		f.Body = &Invitation{roster.Read(r)}
	case KindCandidacy:
		f.Body = readCandidacy(r)
	case kindFences:
		f.Body = follow.ReadFences(r)
	case KindDetour:
		f.Body, err = readDetour(r, data, decoder)
	case kindRelayed:
		f.Body, err = readRelayed(r, data, decoder, supported)
	default:
		r.Require(false)
	}
	if err != nil {
		return nil, err
	}
	return f, r.End()
}

// Posted has no frame if it stands for the loss of the peer's connections.
type Posted struct {
	From  int
	Frame *Frame
}
