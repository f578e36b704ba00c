package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// To a replica an edge is one user, so the edge must see to it that none of its own
// users takes all that the replica allows it. There are three such things:
//
//   - Room for sessions. A write's reply is kept until it and all before it are acknowledged.
//   - Room in the runner. A call names its user, but a GET of a long string does not.
//   - The link. A replica stops reading it while too many of its commands are unanswered.
//
// A session for each user at each edge would fill the room by itself, and a pack for each would be
// slow. So users share both until one needs more than a little: it sends a call, has much in flight,
// or gets a long reply. From then on, until it has been idle, it is a guest. Its writes
// go in sessions that it owns, and its reads in packs that name it.
//
// If the replicas do not let the edge act for a guest, it becomes a lodger. It still has sessions to itself,
// so that its slow commands hold back nobody else's acknowledgements, but they are in the edge's share.
const (
	// littleBytes is about 20 ordinary commands in flight.
	littleBytes = 4 << 10
	// shortReplyBytes is more than any single op answers, unless it shows a string.
	shortReplyBytes = 256
	// Once there are fewGuests, a call alone makes no more. The least bounds have room for dozens of such edges.
	fewGuests = 128
	// A lodger may have lodgerWrites that are not acknowledged, and of those lodgerLongWrites that may get
	// long replies. That is at most 17 MiB, or a fifth of what the default bounds allow the edge.
	lodgerWrites, lodgerLongWrites = 8192, 256
	tendGuestsEvery                = time.Second
	acknowledgeAgainAfter          = 5 * time.Second
	// usualRoomBytes stands for the room of a link whose replica has not told it.
	usualRoomBytes = 4 << 20
)

// guests has the accounts of those who have written lately.
type guests struct {
	byOwner map[command.Owner]*account
	// all has the same, in an order that one seed repeats.
	all      []*account
	tendedAt time.Duration
}

func (as *accounts) makeGuest(user *admit.Holding) {
	if as.config.HasUsers && user.Guest == command.Nobody {
		user.Guest = command.OwnerOf(user.User)
	}
}

// invite is makeGuest for a user who has only sent a call. That may be slow, but so far it has taken little room.
// It reports whether the user has become a guest by that.
func (as *accounts) invite(user *admit.Holding) bool {
	if !as.config.HasUsers || user.Guest != command.Nobody {
		return false
	}
	if g := &as.guests; len(g.all) < fewGuests || g.byOwner[command.OwnerOf(user.User)] != nil {
		as.makeGuest(user)
	}
	return user.Guest != command.Nobody
}

// sentFor returns the guest who is named with a read, or with a lodger's write.
func sentFor(cmd command.Command, f form, user *admit.Holding, s *session) command.Owner {
	if f == bare && user.Guest != command.Nobody && cmd.MayNeedRunner() || f.hasOurNumber() && s.account.isLodging {
		return user.Guest
	}
	return command.Nobody
}

// of returns the account in whose sessions a write goes.
func (as *accounts) of(now time.Duration, user *admit.Holding) *account {
	g, owner := &as.guests, user.Guest
	if owner == command.Nobody {
		return &as.own
	}
	a := g.byOwner[owner]
	if a == nil {
		if a = (&account{owner: owner, guest: user.User}); g.byOwner == nil {
			g.byOwner = map[command.Owner]*account{}
		}
		g.byOwner[owner], g.all = a, append(g.all, a)
	}
	if now < a.refusedUntil {
		return a.lodging
	}
	return a
}

func (cmd *stray) isGuests() bool { return cmd.isOurs() && cmd.session.account.guest != "" }

// isCrowdedGuest reports a failure that says nothing about the writes of other users.
func (cmd *stray) isCrowdedGuest() bool { return cmd.isGuests() && cmd.refusal.IsCrowded() }

// lodge makes a lodger of a guest, for as long as a session lives.
func (as *accounts) lodge(now time.Duration, a *account) {
	if a.lodging == nil {
		a.lodging = &account{owner: as.own.owner, guest: a.guest, isLodging: true}
	}
	a.refusedUntil = now + as.config.SessionLife
}

func (as *accounts) tendGuests(now time.Duration) {
	g := &as.guests
	if now < g.tendedAt+tendGuestsEvery {
		return
	}
	g.tendedAt = now
	g.all = slices.DeleteFunc(g.all, func(a *account) bool {
		unused := as.tendAccount(now, a) && now >= a.refusedUntil
		unused = (a.lodging == nil || as.tendAccount(now, a.lodging)) && unused
		if unused {
			delete(g.byOwner, a.owner)
		}
		return unused
	})
}

func (as *accounts) tendAccount(now time.Duration, a *account) (empty bool) {
	as.tendSessions(now, a)
	for _, s := range a.sessions {
		as.acknowledgeAlone(now, s)
	}
	return len(a.sessions) == 0
}

// lodgerHasRoom reports whether a lodging takes a command. The replicas hold other guests to their
// shares, but a lodger's replies are kept in the edge's, so the edge must limit them.
func (a *account) lodgerHasRoom(cmd command.Command) bool {
	all, long := 0, 0
	for _, s := range a.sessions {
		for len(s.long) > 0 && s.long[0] <= s.finished.first {
			s.long = s.long[1:]
		}
		all, long = all+s.finished.len(), long+len(s.long)
	}
	return all < lodgerWrites && (long < lodgerLongWrites || !mayGetLongReply(cmd))
}

func mayGetLongReply(cmd command.Command) bool {
	for op := range cmd.Ops() {
		if op.ShowsValue() {
			return true
		}
	}
	return len(cmd) > shortBody || cmd.HasCall()
}

// acknowledgeAlone frees the last long replies of a guest who has fallen silent. They would
// otherwise take room for as long as the session lasts, since no command carries the news.
// An outage can swallow it, so it is repeated until it has run.
func (as *accounts) acknowledgeAlone(now time.Duration, s *session) {
	if s.lastLong <= s.freed || s.finished.len() > 0 || now < s.acknowledgeAt {
		return
	}
	s.acknowledgeAt = now + acknowledgeAgainAfter
	nobodyWaits := &Source{acknowledges: s}
	nobodyWaits.queued.Owner = nobodyWaits
	as.queue.Close(&nobodyWaits.queued)
	as.queue.Submit(now, &nobodyWaits.queued, submit.Pack(nil).Append(0, command.Acknowledgement(s.id, s.finished.first)), submit.Terms{User: s.account.guest})
}

func (s *session) confirmAcknowledgement(cmd command.Command) {
	n, _, _ := cmd.Numbering()
	s.freed, s.acknowledgeAt = max(s.freed, n.Acked), 0
}

// haveRoom takes the bytes that a user, and all users, have in commands that can wait in a runner. It reports whether the user may send one more. All
// may go to one replica, and some twice, so they get a quarter of the smallest link, and a user no
// more than is left free of that. Beyond it there is another quarter for users who have none in flight.
func (ls *links) haveRoom(own, all int) bool {
	room := usualRoomBytes
	for i := range ls.all {
		if l := &ls.all[i]; l.up {
			room = min(room, cmp.Or(l.said.RoomBytes, room))
		}
	}
	if own == 0 {
		return all < room/2
	}
	return own+all < room/4
}
