// Package player gives a state machine a history, and notes all that can be seen of it from outside.
//
// It is also copied into the source of an earlier commit and built there, so that two engines can be compared.
// So it may use only what every such commit has, apart from engine.go.
package player

import (
	"encoding/gob"
	"errors"
	"io"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// History is all that one machine is told.
type History struct {
	Secret         string
	Format         format.Number
	Chunks         int
	FeedBytes      int64
	SessionHorizon time.Duration
	OffHeap        bool
	Steps          []Step
	// Disks, if set, are another engine's. The machine then restarts from those, as after an upgrade or a rollback.
	Disks []Saved
}

// Action is what a Step does.
type Action string

// The actions.
const (
	Apply   Action = "apply"   // one job of Batches
	Barrier Action = "barrier" // at Stamp, which puts Format and Ownership in force
	Sweep   Action = "sweep"   // one step of it
	Count   Action = "count"   // sweeps everything, and notes the totals of room
	Browse  Action = "browse"  // scans and lists everything, at Stamp
	Cut     Action = "cut"     // saves a delta
	Merge   Action = "merge"   // the same, and makes a checkpoint of the disk
	Restart Action = "restart" // loads the disk, and does again all that followed the last cut
)

// Step has the fields that its Action names.
type Step struct {
	Action    Action
	Batches   []Batch
	Stamp     command.Time
	Format    format.Number
	Ownership string
}

// Batch is commands that share their timing. Only their proposer asks for their replies.
type Batch struct {
	Commands     []command.Command
	Stamp, Delay command.Time
	Answered     bool
}

// Observation is one thing that was seen at a step: a reply to a command, a state, or else a text.
type Observation struct {
	Step    int
	What    string
	Command command.Command
	Reply   command.Reply
	State   Saved
	Text    string
}

// Record is what came of a History. It has the disk of each restart.
type Record struct {
	Seen  []Observation
	Disks []Saved
}

// Serve answers each History with its Record, in gob, until its input ends.
func Serve(in io.Reader, out io.Writer) error {
	histories, records := gob.NewDecoder(in), gob.NewEncoder(out)
	for {
		var h History
		if err := histories.Decode(&h); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := records.Encode(Play(h, nil)); err != nil {
			return err
		}
	}
}
