package session

import (
	"bytes"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// settler decides what the end of one copy means for its stray.
type settler struct {
	links    *links
	accounts *accounts
	ledger   *ledger
	strays   *strays
	retrier  *retrier
	stats    *Stats
}

// heard is the reply to a copy.
type heard struct {
	from  *link
	reply command.Reply
	// code is by codeOf, and named means that the copy named predecessors.
	code  command.Code
	named bool
}

func (st *settler) settle(now time.Duration, cmd *stray, h heard) {
	if h.code == command.CodeErr && isTooNew(cmd.body, h.reply) {
		h.reply, h.code = command.NeedsFormat10, codeOf(command.NeedsFormat10)
	}
	switch {
	case h.code == command.CodeAborted && h.reply.IsWrongGroup():
		st.handBack(now, cmd, h.reply)
	case h.code.IsOutcome():
		st.succeed(now, cmd, h.reply)
	default:
		if st.strays.reviewAt = now; !cmd.hasLaterCopy(h.from) {
			cmd.trouble()
		}
		st.refuse(now, cmd, h)
	}
}

// A server of version 0.3 has these replies for an account and a tier.
var (
	replyUnknownKind = command.AppendError(nil, command.CodeErr, "malformed command")
	replyUnknownName = command.AppendError(nil, command.CodeErr, "a plan's name must be 1 to 64 bytes long, without '@'")
)

// isTooNew reports such a reply. It is no outcome, since another copy may run by way of a newer edge.
func isTooNew(cmd command.Command, reply command.Reply) bool {
	if bytes.Equal(reply, replyUnknownKind) || bytes.Equal(reply, replyUnknownName) {
		for op := range cmd.Ops() {
			return op.NeedsFormat10()
		}
	}
	return false
}

func (st *settler) succeed(now time.Duration, cmd *stray, reply command.Reply) {
	if st.ledger.served(now, &cmd.run, 1, cmd.cost); cmd.marks&inCallLimit != 0 {
		cmd.holding.Calls.Judge(now, now-cmd.sentAt, st.ledger.queue.Path())
	}
	long := len(reply) > shortReplyBytes
	if long {
		st.accounts.makeGuest(cmd.holding)
	}
	if s := cmd.session; cmd.form.hasOurNumber() {
		if s.activeAt, st.ledger.failures = st.accounts.clock.nanosAt(cmd.sentAt), (failures{}); long {
			s.lastLong = max(s.lastLong, cmd.number)
		}
	} else if s := cmd.source.acknowledges; s != nil {
		s.confirmAcknowledgement(cmd.body)
	}
	if cmd.body.IsForEveryGroup() {
		st.strays.moves.noteRun(cmd)
	}
	if cmd.mayBeMisdated() {
		st.stats.Unknown++
		reply = replyMisdated
	}
	st.strays.finish(now, cmd, reply)
}

// lose takes a copy whose link has broken.
func (st *settler) lose(now time.Duration, cmd *stray, from *link) {
	if cmd.open, cmd.doubtful = cmd.open-1, true; cmd.last == from {
		cmd.unname()
	}
	st.retrier.reroute(now, cmd, from)
}

// refuse takes a reply that is no outcome.
func (st *settler) refuse(now time.Duration, cmd *stray, h heard) {
	reply := h.reply
	if cmd.form == chained && cmd.body.IsRead() && (reply.IsCrowded() || h.code == command.CodeSessionExpired || isVerdict(h.code) && !reply.IsChainBroken()) {
		cmd.goesAlone = true // without a number it needs no room
	}
	switch {
	case reply.IsWithdrawn():
		st.withdrawn(now, cmd, h.from)
	case reply.IsChainBroken() && cmd.form == chained:
		st.broken(now, cmd, h)
	case reply.IsCrowded():
		st.crowded(now, cmd, h)
	case reply.IsForeignSession() && cmd.isGuests() && !cmd.session.account.isLodging:
		st.disowned(now, cmd)
	case reply.IsGroupDown() && cmd.open == 0 && st.retrier.offerElsewhere(now, cmd): // another edge may reach the group
		cmd.noteRefusal(reply)
	case bytes.Equal(reply, command.NeedsFormat10) && cmd.open == 0 && st.retrier.offerElsewhere(now, cmd): // or be newer
		cmd.noteRefusal(reply)
	case isVerdict(h.code):
		st.hearVerdict(now, cmd, h.from, reply)
	case h.code == command.CodeSessionExpired:
		st.sessionExpired(now, cmd, h)
	case h.code == command.CodeTryAgain || h.code == command.CodeLoading || h.code == command.CodeClusterDown:
		cmd.noteRefusal(reply)
		st.retrier.reroute(now, cmd, h.from)
	default: // UNKNOWN, or an error too new to trust
		cmd.doubtful = true
		st.retrier.reroute(now, cmd, h.from)
	}
}

// broken takes a chained copy that has come before its predecessors. If it named none, it needs a runner.
func (st *settler) broken(now time.Duration, cmd *stray, h heard) {
	st.stats.ChainsBroken++
	if cmd.asked &^= h.from.bit(); !h.named {
		cmd.needRunner()
		st.hearVerdict(now, cmd, h.from, h.reply)
		return
	}
	if cmd.noteRefusal(h.reply); !cmd.mayRun() {
		cmd.dropNumber()
	}
	st.retrier.reroute(now, cmd, h.from)
}

// crowded handles a refusal for what the command's sessions hold in the replicas, or its user's calls do.
func (st *settler) crowded(now time.Duration, cmd *stray, h heard) {
	cmd.refusal = bytes.Clone(h.reply)
	switch {
	case cmd.form != foreign && st.retrier.onlySlowed(now, cmd):
		st.retrier.awaitRoom(now, cmd)
		return
	case cmd.mayRun():
	case !cmd.isOurs():
		// Its owner will retry. Here it would hold a place that other users need.
		st.passRefusal(now, cmd, h.reply)
		return
	case bytes.Equal(h.reply, command.RunnerOverloaded) && !st.mayOutwaitOverload(now, cmd):
		st.stats.Shed++
		st.passRefusal(now, cmd, h.reply)
		return
	default:
		cmd.dropNumber()
	}
	st.retrier.reroute(now, cmd, h.from)
}

// mayOutwaitOverload goes by a long timeout that the caller has named. No replica can, since a pack's is cut short.
func (st *settler) mayOutwaitOverload(now time.Duration, cmd *stray) bool {
	timeout := cmd.patientUntil - cmd.arrivedAt
	return timeout > st.retrier.config.Deadline && !admit.Overstayed(now-cmd.arrivedAt, timeout)
}

// disowned handles the reply of a replica that does not know a guest, or does not let the edge
// act for it. The guest is none the less the edge's user, and goes on as a lodger.
func (st *settler) disowned(now time.Duration, cmd *stray) {
	st.accounts.lodge(now, cmd.session.account)
	if cmd.refusal = replyNoSession; !cmd.mayRun() {
		cmd.dropNumber()
		cmd.asked = 0
	} else if cmd.open > 0 {
		return // that copy's reply decides
	}
	st.retrier.reroute(now, cmd, cmd.last)
}

// sessionExpired handles a reply which says that no copy under this number
// will run from now on. It comes only after a long pause or a leap of the clock.
func (st *settler) sessionExpired(now time.Duration, cmd *stray, h heard) {
	if cmd.isOurs() {
		cmd.session.end()
		// The next session would be refused too, if it were dated by the old time.
		h.from.pingAt = min(h.from.pingAt, now)
	}
	switch {
	case cmd.open > 0:
		// That copy may have run in time, and its reply be on the way.
	case cmd.doubtful:
		st.retrier.fail(now, cmd)
	case !cmd.isOurs():
		st.strays.finish(now, cmd, h.reply) // for its owner to deal with
	default:
		// Every copy was refused, so only now is a new number safe.
		cmd.dropNumber()
		cmd.refusal = replyNoSession
		st.retrier.reroute(now, cmd, h.from)
	}
}

func (st *settler) passRefusal(now time.Duration, cmd *stray, refusal command.Reply) {
	st.ledger.queue.Served(cmd.cost) // it took a place in flight, so the credit must allow for it
	st.strays.finish(now, cmd, refusal)
}
