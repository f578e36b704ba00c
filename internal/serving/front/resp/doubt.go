package resp

import (
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// An id is judged as of its try's arrival. The kernel dates all that waits in a socket by its last packet.
// That is the try's own date if there was no other, or if nothing lies behind the try. Otherwise it
// may have come at any time since its socket was last seen to be empty, and it goes on with that doubt.

// markArrival dates a command that has just been read, for now as if its terms would say that it came at zero.
func (r *request) markArrival(cmd command.Command) {
	if !cmd.TakesArrival() {
		return
	}
	a, arrived := &r.admission, r.socket.Arrival()
	if arrived.Latest.IsZero() {
		cmd.Backdate(-a.arrivedAt)
		return
	}
	cmd.Backdate(-arrived.Latest.Sub(started))
	cmd.AddDoubt(r.doubt(arrived))
}

// doubt returns how long before the latest date of its read the command that is being run may have come.
func (r *request) doubt(arrived poll.Arrival) time.Duration {
	a, doubt := &r.admission, arrived.Doubt()
	if !a.firstRead.IsZero() {
		doubt = arrived.Latest.Sub(a.firstRead)
	}
	// The least doubt is not worth a system call to be rid of.
	if doubt > command.DatePrecision && !(a.last && r.endIsDated()) {
		return doubt
	}
	return 0
}

// earliest returns the soonest that the command which is being run can have come. That matters only
// if it may reserve, and needs the kernel's date only after a long wait.
func (r *request) earliest(cmd command.Command) time.Duration {
	if r.soonest != 0 {
		return r.soonest
	}
	switch notBefore := cmp.Or(r.admission.firstRead, r.socket.NotBefore()); {
	case notBefore.IsZero():
		return r.admission.arrivedAt
	case time.Since(notBefore) <= timeouts.SocketDoubt:
		r.soonest = notBefore.Sub(started)
		return r.soonest
	case !cmd.MayReserve():
		return noReserve
	}
	arrived := r.socket.Arrival()
	return arrived.Latest.Sub(started) - r.doubt(arrived)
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
