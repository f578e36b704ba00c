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

func (c *Client) makeGuest(cmd *pending) {
	if c.config.HasUsers && cmd.holding.Guest == command.Nobody {
		cmd.holding.Guest = command.OwnerOf(cmd.source.User())
	}
}

// invite is makeGuest for a user who has only sent a call. That may be slow, but so far it has taken little room.
func (c *Client) invite(cmd *pending) {
	g := &c.guests
	if len(g.all) < fewGuests || cmd.holding.Guest == command.Nobody && g.byOwner[command.OwnerOf(cmd.source.User())] != nil {
		c.makeGuest(cmd)
	}
}

// accountOf returns the account in whose sessions a write goes.
func (c *Client) accountOf(now time.Duration, user *admit.Holding, source *Source) *account {
	g, owner := &c.guests, user.Guest
	if owner == command.Nobody {
		return &c.own
	}
	a := g.byOwner[owner]
	if a == nil {
		if a = (&account{owner: owner, guest: source.User()}); g.byOwner == nil {
			g.byOwner = map[command.Owner]*account{}
		}
		g.byOwner[owner], g.all = a, append(g.all, a)
	}
	if now < a.refusedUntil {
		return a.lodging
	}
	return a
}

func (cmd *pending) isGuests() bool { return cmd.session != nil && cmd.session.account.guest != "" }

// isCrowdedGuest reports a failure that says nothing about the writes of other users.
func (cmd *pending) isCrowdedGuest() bool {
	return cmd.isGuests() && command.Reply(cmd.refusal).IsCrowded()
}

// disowned handles the reply of a replica that does not know a guest, or does not let the edge
// act for it. The guest is none the less the edge's user, and goes on as a lodger.
func (c *Client) disowned(now time.Duration, cmd *pending) {
	a := cmd.session.account
	if a.lodging == nil {
		a.lodging = &account{owner: c.own.owner, guest: a.guest, isLodging: true}
	}
	a.refusedUntil, cmd.refusal = now+c.config.SessionLife, replyNoSession
	if !cmd.mayRun() {
		cmd.session.acknowledge(cmd.number)
		c.number(now, cmd)
		cmd.asked = 0
	} else if cmd.open > 0 {
		return // that copy's reply decides
	}
	c.reroute(now, cmd, cmd.last)
}

func (c *Client) tendGuests(now time.Duration) {
	g := &c.guests
	if now < g.tendedAt+tendGuestsEvery {
		return
	}
	g.tendedAt = now
	g.all = slices.DeleteFunc(g.all, func(a *account) bool {
		unused := c.tendAccount(now, a) && now >= a.refusedUntil
		unused = (a.lodging == nil || c.tendAccount(now, a.lodging)) && unused
		if unused {
			delete(g.byOwner, a.owner)
		}
		return unused
	})
}

func (c *Client) tendAccount(now time.Duration, a *account) (empty bool) {
	c.tendSessions(now, a)
	for _, s := range a.sessions {
		c.acknowledgeAlone(now, s)
	}
	return len(a.sessions) == 0
}

// lodgerHasRoom reports whether a user may send a command. The replicas hold other guests to their
// shares, but a lodger's replies are kept in the edge's, so the edge must limit them.
func (c *Client) lodgerHasRoom(now time.Duration, user *admit.Holding, cmd command.Command, chained bool) bool {
	a := c.guests.byOwner[user.Guest]
	if a == nil || now >= a.refusedUntil || cmd.Kind() == command.KindNumbered || cmd.IsRead() && !chained {
		return true
	}
	all, long := 0, 0
	for _, s := range a.lodging.sessions {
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
func (c *Client) acknowledgeAlone(now time.Duration, s *session) {
	if s.lastLong <= s.freed || s.finished.len() > 0 || now < s.acknowledgeAt {
		return
	}
	s.acknowledgeAt = now + acknowledgeAgainAfter
	nobodyWaits := &Source{Owner: s}
	c.queue.Close(nobodyWaits)
	c.queue.Submit(now, nobodyWaits, submit.Pack(nil).Append(0, command.Acknowledgement(s.id, s.finished.first)), submit.Terms{User: s.account.guest})
}

func (s *session) confirmAcknowledgement(cmd command.Command) {
	n, _, _ := cmd.Numbering()
	s.freed, s.acknowledgeAt = max(s.freed, n.Acked), 0
}

// linksHaveRoom reports whether a user may send one more command that can wait in a runner. All
// may go to one replica, and some twice, so they get a quarter of the smallest link, and a user no
// more than is left free of that. Beyond it there is another quarter for users who have none in flight.
func (c *Client) linksHaveRoom(user *admit.Holding) bool {
	room := usualRoomBytes
	for i := range c.links {
		if l := &c.links[i]; l.up {
			room = min(room, cmp.Or(l.said.RoomBytes, room))
		}
	}
	if user.RunnerBytes == 0 {
		return c.runnerBytes < room/2
	}
	return user.RunnerBytes+c.runnerBytes < room/4
}
