package paxos

import (
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// message is something sent to a peer, or recorded in the log, or both.
type message interface {
	kind() kind
	write(*wire.Writer)
}

// kind is part of the wire and disk formats: add to the end only.
type kind byte

const kindBits = 5

const (
	kindBatch kind = iota + 1
	kindFetchBatches
	kindVotes
	kindResendVotes
	kindExtend
	kindFetchProposal
	kindAcceptance
	kindChosen
	kindPrepare
	kindPromise
	kindReserve
	kindReservations
	kindStatus
	kindVote
	kindVotesDiscarded
	kindAcceptorState
	kindProgress
	kindRestatement
	kindAskWord
	kindWord
	kindLaterRestatement
	kindDescribedBatch
)

// fetchBatches asks for unsettled batches.
type fetchBatches struct {
	lane     LaneID
	from, to uint64
}

// votes carries a stretch of the sender's vote log, numbered from first. The sender has dropped
// its votes before start, whose batches are in its base unless the vote was given a new number.
// Those before durable are synced.
type votes struct {
	member                      bool
	start, base, first, durable uint64
	votes                       []vote
	// time is the sender's, from after it cast them. It is zero in format 7.
	time int64
}

// askWord asks a lane's proposer which commands it has learned fast, through a position.
type askWord struct {
	lane    LaneID
	through uint64
}

// word picks those, and promises that it will learn no others so.
type word part

// resendVotes asks for the vote log again from a number on.
type resendVotes struct{ from uint64 }

// extend is phase 2a. In the log, it records that the extensions were accepted.
type extend struct {
	ballot     ballot
	whole      uint64
	extensions []*extension
}

// fetchProposal asks the coordinator for its extensions from an index on.
type fetchProposal struct{ from uint64 }

// chosen records an applied extension, and a ballot that chose it.
type chosen struct {
	ballot ballot
	*extension
}

// prepare is phase 1a.
type prepare struct{ ballot ballot }

// promise is phase 1b. joined includes the Joins in the tail.
type promise struct {
	ballot   ballot
	base     uint64
	accepted ballot
	tail     []*extension
	joined   rejoin.Incarnations
}

// reserve and reservations carry package rejoin's requests and answers.
type (
	reserve      rejoin.Request
	reservations rejoin.Answer
)

// status is the heartbeat.
type status struct {
	voting, eligible, room bool
	// follows means that the sender is in touch with a coordinator.
	follows bool
	// impatient means that the sender would have that coordinator replaced, for settling too little.
	impatient bool
	// fetching means that the sender is too far behind to use live traffic.
	fetching bool
	// hears has a bit for each replica that the sender has heard lately.
	hears byte
	// base and baseOrigin name the last extension applied, and chosenIn is a ballot that chose it.
	base                 uint64
	baseOrigin, chosenIn ballot
	// loggedBase is how much of that base would outlast a power cut.
	loggedBase uint64
	promised   ballot
	// leads is the sender's ballot and history, if it is the coordinator.
	leads acceptance
	// yours is how far the sender remembers the receiver's disk to have got.
	yours rejoin.Progress
	// taken is how far the sender has each lane, so that the receiver can fetch what it lacks.
	taken []lanePosition
}

type lanePosition struct {
	lane     LaneID
	position uint64
}

// votesDiscarded records that the votes before it no longer count.
type votesDiscarded struct{}

// acceptorState records what an acceptor keeps besides its votes and its tail.
type acceptorState struct {
	rejoin.Record
	promised ballot
}

// progress records how far the disk has got.
type progress struct{ rejoin.Progress }

// restatement opens the records that Restate writes.
type restatement struct {
	base, epoch uint64
}

func (*Batch) kind() kind          { return kindBatch }
func (*describedBatch) kind() kind { return kindDescribedBatch }
func (*fetchBatches) kind() kind   { return kindFetchBatches }
func (*votes) kind() kind          { return kindVotes }
func (*resendVotes) kind() kind    { return kindResendVotes }
func (*extend) kind() kind         { return kindExtend }
func (*fetchProposal) kind() kind  { return kindFetchProposal }
func (*acceptance) kind() kind     { return kindAcceptance }
func (*chosen) kind() kind         { return kindChosen }
func (*prepare) kind() kind        { return kindPrepare }
func (*promise) kind() kind        { return kindPromise }
func (*reserve) kind() kind        { return kindReserve }
func (*reservations) kind() kind   { return kindReservations }
func (*status) kind() kind         { return kindStatus }
func (*vote) kind() kind           { return kindVote }
func (*votesDiscarded) kind() kind { return kindVotesDiscarded }
func (*acceptorState) kind() kind  { return kindAcceptorState }
func (*progress) kind() kind       { return kindProgress }
func (*askWord) kind() kind        { return kindAskWord }
func (*word) kind() kind           { return kindWord }

func (m *restatement) kind() kind {
	if m.epoch != 0 {
		return kindLaterRestatement
	}
	return kindRestatement
}
