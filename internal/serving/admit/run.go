package admit

import (
	"time"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Run is what is left of one submission. The queue counts its commands, and never decodes them.
type Run struct {
	Source   *Source
	Commands submit.Pack
	Count    int
	// Turn is the cost that may be taken before it is somebody else's turn. One command always may.
	Turn int
	// ArrivedAt is when they reached the machine, and Deadline when their caller stops waiting.
	ArrivedAt, Deadline time.Duration
	// Those that may reserve came to this machine no sooner than Earliest, and to the first
	// no sooner than Date, by the cluster's time. That is zero until somebody has dated them.
	Earliest time.Duration
	Date     command.Time
	// Patient, Persistent and For are as in submit.Terms.
	Patient, Persistent bool
	For                 command.Owner
	// Holding is their user's, for the owner to keep up to date if it calls Favour.
	Holding *Holding
}

// queuedRun is a Run in its source's list.
type queuedRun struct {
	Run
	next *queuedRun
	// buffer holds the commands, unless they are lent.
	buffer []byte
	lent   bool
	// timeout is zero if none was named.
	queuedAt, timeout time.Duration
	// charge is what it counts against Config.Bytes.
	charge int
}

// runBytes is what a submission costs besides its commands.
const runBytes = int(unsafe.Sizeof(queuedRun{}))

// isPatient goes by the source's latest word, so that a pipeline's first commands share what is learnt of it later.
func (r *queuedRun) isPatient() bool { return r.Source.patient && r.timeout == 0 }

// own copies the commands out of the caller's buffer.
func (r *queuedRun) own(spares *spares) {
	r.buffer = append(spares.buffer(len(r.Commands)), r.Commands...)
	r.Commands, r.lent = r.buffer, false
}
