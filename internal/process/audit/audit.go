// Package audit logs what matters to security: failed logins, denials, admins'
// actions, and changes to the files that say who may do what.
//
// Clients cause most of these events, so they must not be able to fill a disk with
// them, or to hide one event among others. Every party therefore has an allowance
// of lines of its own for each kind of event, and what passes it is only counted
// (allowance.go). Recording never waits for the output, so the thread that serves
// commands may do it.
//
// Text that a client chose is cut short and goes only into the values of attributes,
// which slog's handlers quote. So it cannot forge a line or a field.
package audit

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// Event is the kind of a line.
type Event string

// The events.
const (
	LoginFailed  Event = "login_failed"
	Denied       Event = "denied"
	Admin        Event = "admin"
	Reloaded     Event = "reloaded"
	ReloadFailed Event = "reload_failed"
)

// Events lists them all.
var Events = []Event{LoginFailed, Denied, Admin, Reloaded, ReloadFailed}

// maxDetailBytes has room for a sentence about the longest key.
const maxDetailBytes = 768

// MostBytes bounds a Log's memory: the lines that all allowances admit in two periods, one of which is being written.
const MostBytes = 3 << 20

// Caller is who caused an event.
type Caller struct {
	// FrontEnd is resp, native, http, grpc or peer.
	FrontEnd string
	From     netip.AddrPort
	// User must be empty or a name from the users file, and never what a client typed:
	// that may be a secret, and each name has an allowance.
	User string
}

// AddrOf converts one end of a TCP connection, without allocating.
func AddrOf(end net.Addr) netip.AddrPort {
	tcp, _ := end.(*net.TCPAddr)
	addr := tcp.AddrPort()
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// OverHTTP describes the caller of a request that net/http has read from that remote address.
func OverHTTP(remote, user string) Caller {
	from, _ := netip.ParseAddrPort(remote)
	return Caller{FrontEnd: "http", From: from, User: user}
}

// Count is how many events of one kind there have been, and how many of them got no line.
type Count struct{ Events, Dropped uint64 }

// Log is safe for concurrent use. A nil *Log records nothing.
type Log struct {
	out               slog.Handler
	wake, stop, ended chan struct{}

	mu sync.Mutex
	// waiting is bounded by the allowances, since only its reader renews them.
	waiting    []slog.Record
	allowances allowances
	counts     map[Event]Count
}

// Start returns a log that writes to out, whatever out's level, until Close.
func Start(out slog.Handler) *Log {
	l := &Log{out: out, wake: make(chan struct{}, 1), stop: make(chan struct{}), ended: make(chan struct{}), counts: map[Event]Count{}}
	go l.write()
	return l
}

// Close writes the lines that are waiting, and the counts of those that were dropped.
// It gives up on an output that has stalled.
func (l *Log) Close() {
	close(l.stop)
	select {
	case <-l.ended:
	case <-time.After(timeouts.LastLogLines):
	}
}

// LoginFailed records a credential that was missing or refused. The caller's User
// is the one that it claimed to be.
func (l *Log) LoginFailed(c Caller, reason string) {
	l.record(party{event: LoginFailed, network: networkOf(c.From.Addr())}, c, reason)
}

// Denied records that a user lacked the right to do something.
func (l *Log) Denied(c Caller, reason string) {
	l.record(party{event: Denied, user: c.User}, c, reason)
}

// Admin records an action that changes or exposes much. The action must come from
// a fixed set, as each has its own allowance: many harmless ones cannot hide a grave one.
func (l *Log) Admin(c Caller, action, detail string) {
	l.record(party{event: Admin, user: c.User, action: action}, c, detail)
}

// Reloaded records a change to the users, the certificates or the rules.
func (l *Log) Reloaded(what, detail string) {
	l.record(party{event: Reloaded, action: what}, Caller{}, detail)
}

// ReloadFailed records a change that was refused.
func (l *Log) ReloadFailed(what string, err error) {
	l.record(party{event: ReloadFailed, action: what}, Caller{}, err.Error())
}

// Count is of the events since the start.
func (l *Log) Count(event Event) Count {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.counts[event]
}

func (l *Log) record(p party, c Caller, detail string) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	count := l.counts[p.event]
	count.Events++
	if l.allowances.spend(p) {
		l.waiting = append(l.waiting, eventLine(p, c, detail))
		select {
		case l.wake <- struct{}{}:
		default:
		}
	} else {
		count.Dropped++
	}
	l.counts[p.event] = count
}

func (l *Log) write() {
	defer close(l.ended)
	periods := time.NewTicker(period)
	defer periods.Stop()
	for {
		select {
		case <-l.wake:
			l.flush(false)
		case <-periods.C:
			l.flush(true)
		case <-l.stop:
			l.flush(true)
			return
		}
	}
}

func (l *Log) flush(endOfPeriod bool) {
	l.mu.Lock()
	lines := l.waiting
	l.waiting = nil
	if endOfPeriod {
		for p, dropped := range l.allowances.renew() {
			lines = append(lines, droppedLine(p, dropped))
		}
	}
	l.mu.Unlock()
	for _, line := range lines {
		l.out.Handle(context.Background(), line) // There is nowhere to report a failure.
	}
}

func eventLine(p party, c Caller, detail string) slog.Record {
	var from string
	if c.From.IsValid() {
		from = c.From.String()
	}
	if len(detail) > maxDetailBytes {
		detail = detail[:maxDetailBytes] + "..."
	}
	return newLine("event", string(p.event), "action", p.action, "user", c.User, "via", c.FrontEnd, "from", from, "detail", detail)
}

func droppedLine(p party, dropped uint64) slog.Record {
	var from string
	if p.network.IsValid() {
		from = p.network.String()
	} else if p.others {
		from = "others"
	}
	line := newLine("event", "dropped", "of", string(p.event), "action", p.action, "user", p.user, "from", from)
	line.AddAttrs(slog.Uint64("lines", dropped))
	return line
}

// newLine takes names and values in turn, and leaves out the empty values.
func newLine(pairs ...string) slog.Record {
	line := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	for i := 0; i < len(pairs); i += 2 {
		if pairs[i+1] != "" {
			line.AddAttrs(slog.String(pairs[i], pairs[i+1]))
		}
	}
	return line
}
