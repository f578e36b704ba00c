package limit

import (
	"net/netip"
	"time"
)

const (
	// A storm begins when stormLeavers guests have left within stormSpan, and users inside are giving up too.
	stormLeavers, stormSpan = 128, 250 * time.Millisecond
	// An address is in it once addressLeavers of its guests have left. A filter for mostAddresses fits in every kernel's allowance.
	addressLeavers, mostAddresses = 4, 512
	// The share of their dials that reach the lobby is set once in stormStep. It halves at most mostHalvings times.
	stormStep, mostHalvings = 10 * time.Millisecond, 8
	// The storm is over when no dial has been kept out for stormLingers.
	stormLingers = time.Second
	// It is also over when lastLeavers guests take over stormFades to leave. Patient callers can keep a crowd going by themselves.
	lastLeavers, stormFades = 16, 2 * time.Second
)

// storm keeps most dials of callers who give up away from a lobby, and so leaves the process its time for those who are inside.
//
// To accept and close a connection costs a third of a request, and each request has three tries. So near the capacity a storm
// ends only if dials are turned away for less. Here the lobby gets as many as it can let in, and a decoy the rest.
type storm struct {
	decoy  decoy
	strain *Strain

	// left counts the guests who have, by address and in all. That is since countedFrom, or since the storm began.
	left        map[netip.Addr]int
	leavers     int
	countedFrom time.Time
	// fedAt is when the count last reached a multiple of lastLeavers.
	fedAt time.Time
	// addresses are in the storm. The decoy has been told of so many.
	addresses []netip.Addr
	steered   int

	halvings             int
	steppedAt, lastsTill time.Time
	// hasFailed means that the system does not allow a decoy. Guests still wait while the server is late.
	hasFailed bool
}

func (s *storm) isOn(now time.Time) bool { return now.Before(s.lastsTill) }

// includes is for a storm that is on.
func (s *storm) includes(address netip.Addr) bool { return s.left[address] >= addressLeavers }

// noteLeaver takes a guest that has given up.
func (s *storm) noteLeaver(now time.Time, address netip.Addr) {
	if !s.isOn(now) && now.Sub(s.countedFrom) > stormSpan {
		s.left, s.leavers, s.countedFrom, s.addresses = map[netip.Addr]int{}, 0, now, nil
	}
	if len(s.addresses) < mostAddresses && (len(s.left) < addressLeavers*mostAddresses || s.left[address] > 0) {
		if s.left[address]++; s.left[address] == addressLeavers {
			s.addresses = append(s.addresses, address)
		}
	}
	if s.leavers++; s.leavers%lastLeavers == 0 {
		s.fedAt = now
	}
	if s.leavers >= stormLeavers && !s.isOn(now) && s.strain.AreGivingUp(now) {
		s.lastsTill = now.Add(stormLingers)
	}
}

// step takes the number of the storm's guests, and reports whether it was time for one.
func (s *storm) step(now time.Time, guests func() int) bool {
	if now.Sub(s.steppedAt) < stormStep || s.halvings == 0 && !s.isOn(now) {
		return false
	}
	halvings := s.halvings
	switch waiting := guests(); {
	case now.Sub(s.fedAt) > stormFades:
		halvings, s.lastsTill = 0, now
	case waiting > narrowest && s.strain.IsLate(now):
		halvings += 3 // each that gets in now makes one inside give up
	case waiting > narrowest:
		halvings++
	case waiting <= narrowest/4:
		halvings--
	}
	s.steppedAt = now
	s.keepOut(now, min(max(halvings, 0), mostHalvings))
	return true
}

func (s *storm) keepOut(now time.Time, halvings int) {
	hasChanged := halvings != s.halvings || len(s.addresses) != s.steered
	if s.halvings, s.steered = halvings, len(s.addresses); halvings > 0 {
		s.lastsTill = now.Add(stormLingers)
	}
	if halvings == 0 || s.hasFailed || s.decoy.renew() != nil {
		s.decoy.close()
		s.steered = 0
		return
	}
	if hasChanged && s.decoy.steer(s.addresses, halvings) != nil {
		s.decoy.close() // or it would take any address's dials
		s.hasFailed = true
	}
}
