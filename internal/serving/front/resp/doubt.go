package resp

import (
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// An id is judged as of its try's arrival. The kernel dates all that waits in a socket by its last packet.
// That is the try's own date if there was no other, or if nothing lies behind the try. Otherwise it
// may have come at any time since its socket was last seen to be empty, and it goes on with that doubt.

// dating is what has been found out about the input that is being run, so that its commands need not each ask.
type dating struct {
	// soonest is the earliest at which it can have come, if that is recent, and otherwise zero.
	soonest time.Duration
	// If isKnown, latest is its date, and doubt how much sooner its first byte may have come.
	isKnown       bool
	latest, doubt time.Duration
}

// markArrival dates a command that has just been read, for now as if its terms would say that it came at zero.
func (r *request) markArrival(cmd command.Command) {
	if cmd.TakesArrival() {
		latest, doubt := r.date()
		cmd.Backdate(-latest)
		cmd.AddDoubt(doubt)
	}
}

// date returns the latest date of the read, and how long before that the command which is being run may have come.
func (r *request) date() (latest, doubt time.Duration) {
	d, a := &r.dating, &r.admission
	if !d.isKnown {
		d.isKnown, d.latest, d.doubt = true, a.arrivedAt, 0
		if arrived := r.socket.Arrival(); !arrived.Latest.IsZero() {
			d.latest, d.doubt = arrived.Latest.Sub(started), arrived.Latest.Sub(cmp.Or(a.firstRead, arrived.Earliest))
		}
	}
	// The least doubt is not worth a system call to be rid of.
	if d.doubt > command.DatePrecision && !(a.last && r.endIsDated()) {
		return d.latest, d.doubt
	}
	return d.latest, 0
}

// earliest returns the soonest that the command which is being run can have come. That matters only
// if it may reserve, and needs the kernel's date only after a long wait.
func (r *request) earliest(cmd command.Command) time.Duration {
	if r.dating.soonest != 0 {
		return r.dating.soonest
	}
	switch notBefore := cmp.Or(r.admission.firstRead, r.socket.NotBefore()); {
	case notBefore.IsZero():
		return r.admission.arrivedAt
	case time.Since(notBefore) <= timeouts.SocketDoubt:
		r.dating.soonest = notBefore.Sub(started)
		return r.dating.soonest
	case !cmd.MayReserve():
		return noReserve
	}
	latest, doubt := r.date()
	return latest - doubt
}

// endIsDated reports that the date of a read which has emptied the socket is that of its last byte. TLS keeps
// back bytes that may be the dated ones, and a client's close renews the date as a byte would.
func (r *request) endIsDated() bool {
	return r.server.config.TLS == nil && r.socket.IsStamped()
}

// keepArrivals makes up for what the terms say, which are shared by a pack and leave some waits out.
func keepArrivals(commands submit.Pack, terms submit.Terms) {
	commands.Backdate(terms.At.Sub(started) - terms.Age)
}
