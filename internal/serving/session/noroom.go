package session

import (
	"hash/maphash"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A refusal for lack of room counts only in its turn, since a predecessor may make the very record that the command needs. If refused
// commands and others alternate on one key, each pair then takes a round trip. Two rules keep that from holding up a connection.
//
// A command whose id no earlier one of its line has used needs room for that id, whatever those do. So its refusal stands at once.
// It becomes void: its followers take its predecessors for their own, and all go again together.
//
// Other commands still take their turns. One that has waited long for such a key is refused, so that those on other keys can go.

const (
	// stuckShare is the part of its time for which a command may keep its connection waiting for such a key.
	stuckShare = 4
	// It gets only stuckTrips round trips if stuckBacklog commands wait behind it. Many more would look like an overload, and all be refused.
	stuckTrips, stuckBacklog = 8, startingCredit / 4
)

var replyKeyIsStuck = command.AppendError(nil, command.CodeTryAgain, "too many commands on its key are waiting for room; the command did not run")

// noteID follows find's look at a command's keys. An account's id is none of those, so it gets a use of its own, which orders nothing.
func (ls *lines) noteID(ln *line, cmd command.Command) {
	ls.hasNewID = cmd.Kind() == command.KindOnce && ls.found[0].after == 0
	if cmd.Kind() == command.KindAccount && cmd.TakesArrival() {
		op, _ := cmd.Op()
		hash := ^maphash.Bytes(hashSeed, op.AccountID())
		position, isUsed := ln.uses.last(hash)
		ls.hasNewID = !isUsed || !ln.isUnanswered(position)
		ls.found = append(ls.found, keyUse{hash: hash})
	}
}

// needsRoomAnyway reports that a verdict on a chained command cannot depend on its predecessors.
func (cmd *stray) needsRoomAnyway(verdict command.Reply) bool {
	return verdict.Code() == command.CodeOOM && cmd.line.places.at(cmd.place).hasNewID
}

// pastVoid takes a use, and returns one more than the place of the last command before it on that key that is not void, or zero.
func (ln *line) pastVoid(use *keyUse) uint64 {
	for use.after > 0 && ln.isUnanswered(use.after-1) && ln.places.at(use.after-1).isVoid {
		use.after = ln.useOf(use.after-1, use.hash).after
	}
	return use.after
}

// useOf finds a place's use of a key that it is known to have.
func (ln *line) useOf(position, hash uint64) *keyUse {
	at := ln.places.at(position).usesEnd - 1
	for ln.uses.at(at).hash != hash {
		at--
	}
	return ln.uses.at(at)
}

// isStuck reports that the run in hand has waited long, while its source's commands are being refused for lack of room.
func (h *inHand) isStuck(trip time.Duration) bool {
	long := (h.Deadline - h.ArrivedAt) / stuckShare
	if h.Patient || h.source.lackedRoomAt == 0 || h.now-h.source.lackedRoomAt > long {
		return false
	}
	if h.Source.Len() >= stuckBacklog {
		long = min(long, stuckTrips*trip)
	}
	return h.now-h.ArrivedAt > long
}

// refusalIfStuck is for a command that cannot be written yet.
func (p *packer) refusalIfStuck(cmd command.Command) command.Reply {
	h := &p.hand
	if h.line == nil || !h.isStuck(p.links.trip.mean) {
		return nil
	}
	p.lines.find(h.line, cmd)
	if !h.line.hasTroubleOn(p.lines.found) {
		return nil
	}
	return replyKeyIsStuck
}

// noteVerdict comes before the verdict on a chained command is passed on, if it stands, or the command goes again.
func (cmd *stray) noteVerdict(now time.Duration, verdict command.Reply) {
	if verdict.Code() == command.CodeOOM {
		cmd.source.lackedRoomAt = now
		cmd.line.places.at(cmd.place).isVoid = cmd.needsRoomAnyway(verdict) && cmd.verdictStands(verdict)
	}
}
