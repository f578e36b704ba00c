package uplink

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
)

// After a change of members the replicas say where the voters are. An uplink adds links to those, and drops them again when they
// are no longer named. It keeps the addresses that it was given, since those may be other names for the same machines.

func (g *Group) hasList(l *link) bool {
	return l.told != nil && l.told.Cluster == g.Cluster && g.Cluster != 0 && !g.Dropped()
}

// newestLists returns what the links have been told of the latest epoch of the cluster in use.
func (g *Group) newestLists() (newest *frame.VoterList, all []string) {
	var epoch uint64
	for _, l := range g.links {
		if t := l.told; g.hasList(l) && t.Epoch >= epoch {
			if t.Epoch > epoch {
				epoch, all = t.Epoch, nil
			}
			newest, all = t, append(all, t.Present...)
			if l.client != nil {
				all = append(all, t.Planned...)
			}
		}
	}
	return newest, all
}

// vet takes no replica for ready that knows of fewer changes than others do. It may have been started from an old disk.
func (l *link) vet(pong session.Pong) session.Pong {
	if newest, _ := l.group.newestLists(); newest != nil && newest.Cluster == pong.Cluster && newest.Epoch > l.epoch {
		pong.Ready = false
	}
	return pong
}

// followVoters runs in a turn.
func (u *Uplink) followVoters(g *Group) {
	if !slices.ContainsFunc(g.links, g.hasList) {
		return // which keeps the links that have led to a restored cluster
	}
	newest, wanted := g.newestLists()
	if newest.Epoch != g.epoch {
		g.epoch, g.epochAt = newest.Epoch, time.Now()
	}
	for _, l := range g.links {
		// The first epoch's list names no voters. They are then those that were given, or that have led to a restored cluster.
		if len(newest.Present) > 0 {
			l.unlisted = l.dropped || !slices.Contains(newest.Present, l.address)
		}
		if l.hangUp != nil && l.unlisted && !slices.Contains(wanted, l.address) {
			l.hangUp()
			l.dropped = true
		}
	}
	for _, address := range wanted {
		if !slices.ContainsFunc(g.links, func(l *link) bool { return l.address == address && !l.dropped }) {
			u.addLink(g, address, slices.Contains(newest.Present, address))
		}
	}
	g.Input().List(func(replica int) bool { return !g.links[replica].unlisted })
}

// votersAreChanging reports that a group is about to have other voters, or has only just got them.
func (u *Uplink) votersAreChanging(g *Group) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	tellsOfAChange := func(l *link) bool {
		return g.hasList(l) && l.client != nil && (len(l.told.Planned) > 0 || l.told.Epoch > g.epoch)
	}
	return slices.ContainsFunc(g.links, tellsOfAChange) || time.Since(g.epochAt) < timeouts.DefaultDeadline
}

// addLink takes the place of one that has ended, if there is any. If there is no room, the next that ends will make some.
func (u *Uplink) addLink(g *Group, address string, votes bool) {
	replica := slices.IndexFunc(g.links, func(l *link) bool { return l.ended })
	if replica < 0 && len(g.links) == g.Client().Room() || u.life.Err() != nil {
		return
	}
	if replica < 0 {
		replica, g.links = len(g.links), append(g.links, nil)
	}
	ctx, hangUp := context.WithCancel(cmp.Or(g.life, u.life))
	l := &link{group: g, replica: replica, address: address, hangUp: hangUp, unlisted: !votes}
	g.links[replica] = l
	g.Repoint(replica, address)
	u.running.Go(func() {
		u.keepConnected(ctx, l)
		u.inbox.post(func(time.Duration) { l.ended, g.heard, g.retold = true, true, true })
	})
}

// VotersHTTP returns the HTTP ports of a lone cluster's voters, once those have been changed.
func (u *Uplink) VotersHTTP() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	if newest, _ := u.state.Groups[0].newestLists(); newest != nil && len(u.GroupsInUse()) == 1 {
		return newest.HTTP
	}
	return nil
}
