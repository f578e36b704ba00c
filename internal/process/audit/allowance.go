package audit

import (
	"net/netip"
	"time"
)

const (
	// In each period, a party gets this many lines.
	period        = 10 * time.Second
	linesPerParty = 10
	// maxParties have an allowance of their own for each kind of event in a period, and the rest share one.
	maxParties = 32
)

// party is whoever shares an allowance: a user, or for failed logins a network.
type party struct {
	event        Event
	user, action string
	network      netip.Prefix
	// others stands for all who came after the first maxParties.
	others bool
}

// networkOf groups IPv6 addresses, since one host may have all of a /64.
func networkOf(ip netip.Addr) netip.Prefix {
	network, _ := ip.Prefix(min(ip.BitLen(), 64))
	return network
}

// allowances counts each party's events in one period. The zero value is ready for use.
type allowances struct {
	events  map[party]uint64
	parties map[Event]int
}

// spend counts an event, and reports whether it gets a line.
func (a *allowances) spend(p party) bool {
	if a.events == nil {
		a.events, a.parties = map[party]uint64{}, map[Event]int{}
	}
	if a.events[p] == 0 {
		if a.parties[p.event] < maxParties {
			a.parties[p.event]++
		} else {
			p = party{event: p.event, action: p.action, others: true}
		}
	}
	a.events[p]++
	return a.events[p] <= linesPerParty
}

// renew starts a period, and returns how many events of the last one got no line.
func (a *allowances) renew() (dropped map[party]uint64) {
	dropped = map[party]uint64{}
	for p, events := range a.events {
		if events > linesPerParty {
			dropped[p] = events - linesPerParty
		}
	}
	*a = allowances{}
	return dropped
}
