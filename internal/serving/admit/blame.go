package admit

import (
	"math"
	"slices"
	"time"
)

// Whether there is an overload is a fact about the queue, however many users share it: see standing.go.
// This file decides whose commands are then refused early.

const (
	// demandSpan is the time over which a user's demand is averaged.
	demandSpan = 160 * time.Millisecond
	// sharedPart of what is served is divided into fair shares. The rest is room to work off the backlog.
	sharedPart = 7.0 / 8
	// keptWaitingFor is how long a user counts as kept waiting after one of its commands was old or refused.
	keptWaitingFor = shortestOverload
)

// demand is how much one user asks for, and how it fares.
type demand struct {
	// These are of the present interval. asked and taken count hurried commands, and the others are costs.
	asked, taken, takenCost, patientCost int
	// commandCost is the mean of the last interval in which any hurried command was taken.
	commandCost float64
	// perSecond is the mean cost that it asks for. Patient callers ask for what they are given.
	perSecond float64
	// Until waitingUntil it counts as kept waiting.
	waitingUntil time.Duration
}

func (d *demand) keepWaiting(now time.Duration) { d.waitingUntil = now + keptWaitingFor }

func (d *demand) follow(w *interval) {
	if d.taken > 0 {
		d.commandCost = float64(d.takenCost) / float64(d.taken)
	}
	cost := float64(d.asked)*max(d.commandCost, 1) + float64(d.patientCost)
	d.perSecond = (d.perSecond*demandSpan.Seconds() + cost) / (demandSpan + w.length()).Seconds()
	*d = demand{commandCost: d.commandCost, perSecond: d.perSecond, waitingUntil: d.waitingUntil}
}

// judge takes an interval that has ended.
func (q *Queue) judge(w *interval) {
	hurried := 0 // the backlog of a bulk load is no overload
	q.sweep(func(s *Source) {
		if !s.patient {
			hurried += s.queued
		}
	})
	q.standing.judge(w, &q.config, hurried, q.credit.inFlight)
	for _, u := range q.known.all {
		u.demand.follow(w)
	}
	q.blame(w)
}

// blame has the users refused who ask for more than a fair share of an overloaded queue, and are kept waiting.
// Shares go by tenant, and then by user.
// A light user's commands are old because of a heavy one. To refuse those would cure nothing.
func (q *Queue) blame(w *interval) {
	tenantsShare := math.Inf(1)
	if q.standing.overloaded {
		tenantsShare = fairShare(q.known.tenants, sharedPart*min(q.credit.rate, askedBy(q.known.tenants)))
	}
	for _, t := range q.known.tenants {
		share := math.Inf(1)
		if q.standing.overloaded && t.asks() > tenantsShare {
			share = fairShare(t.members, tenantsShare)
		}
		for _, u := range t.members {
			u.overloaded = u.asks() > share && w.began < u.demand.waitingUntil
			if u.overloaded {
				u.calmFor.Store(0)
				q.credit.waryUntil = w.ended + wary
			} else {
				u.calmFor.Add(int64(w.length()))
			}
		}
	}
}

// An asker is a tenant or a user, and asks for so much cost in a second.
type asker interface{ asks() float64 }

func (u *user) asks() float64 { return u.demand.perSecond }

func (t *tenant) asks() float64 { return askedBy(t.members) }

func askedBy[T asker](all []T) (asked float64) {
	for _, each := range all {
		asked += each.asks()
	}
	return asked
}

// fairShare divides less than is asked for equally, and gives what the light ones leave to the others.
func fairShare[T asker](all []T, shared float64) (share float64) {
	for before := len(all) + 1; ; {
		left, heavy := shared, 0
		for _, each := range all {
			if asked := each.asks(); asked > share {
				heavy++
			} else {
				left -= asked
			}
		}
		if heavy == 0 || heavy >= before {
			return share
		}
		share = left / float64(heavy)
		before = heavy
	}
}

// Overloaded reports whether any user is.
func (q *Queue) Overloaded() bool {
	return slices.ContainsFunc(q.known.all, func(u *user) bool { return u.overloaded })
}
