package marker

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const stopwatchSuffix = ".time"

// Times are what a folder's replica took the time for, in Unix nanoseconds.
type Times struct {
	// Folder is as in a Mark.
	Folder          uint64
	Calendar, Floor int64
	// Cluster, unless it is zero, is the one whose settled time they are.
	Cluster uint64
	// Tentative means that the cluster has yet to agree on that time.
	Tentative bool
}

// Stopwatch lets Times run on while no process does, by a clock that nobody can set. Like a
// marker it ends with the machine's boot. It is not safe for concurrent use.
type Stopwatch struct {
	uptime func() time.Duration
	// atBoot is the Times less the uptime at which they were set.
	atBoot Times
	// file is nil for one that ends with the process.
	file *os.File
}

// NewStopwatch returns one that is kept nowhere else.
func NewStopwatch(uptime func() time.Duration) *Stopwatch { return &Stopwatch{uptime: uptime} }

// OpenStopwatch returns the one beside a marker that is open.
func OpenStopwatch(p Place) (*Stopwatch, error) {
	path, _, err := p.locate()
	if err != nil {
		return nil, err
	}
	offset := uptimeOffset(0)
	s := NewStopwatch(func() time.Duration {
		offset = uptimeOffset(offset) // a process that is checkpointed is restored into a new namespace
		return uptime() - offset
	})
	if s.file, err = os.OpenFile(stopwatchBeside(path), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	padded := io.MultiReader(s.file, strings.NewReader("\x00")) // version 0.1 wrote no Tentative
	if err := binary.Read(padded, binary.LittleEndian, &s.atBoot); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		s.atBoot = Times{}
	}
	// This takes all the room that it will ever need, so that Set cannot run out.
	if err := s.write(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Get returns the Times that were last set for a folder, as they are by now, or else zero.
func (s *Stopwatch) Get(folder uint64) Times {
	if s.atBoot == (Times{}) || s.atBoot.Folder != folder {
		return Times{}
	}
	return s.atBoot.plus(s.uptime())
}

// OfCluster is like Get, for a folder that has replaced another of the same cluster.
func (s *Stopwatch) OfCluster(cluster uint64) Times {
	if cluster == 0 || s.atBoot.Cluster != cluster {
		return Times{}
	}
	return s.atBoot.plus(s.uptime())
}

// Set starts the Stopwatch anew, from the Times that read returns. A pause may come between that and the look at the
// uptime, and the next process would be behind by as much. So the Times go back only by what no pause can explain.
func (s *Stopwatch) Set(read func() Times) error {
	was, before := s.atBoot, s.uptime()
	t := read()
	most := t.plus(-before)
	if s.atBoot = t.plus(-s.uptime()); was.Folder == t.Folder {
		s.atBoot.Calendar = max(s.atBoot.Calendar, min(was.Calendar, most.Calendar))
		s.atBoot.Floor = max(s.atBoot.Floor, min(was.Floor, most.Floor))
	}
	return s.write()
}

// Close leaves it running for the next process.
func (s *Stopwatch) Close() error {
	if s.file == nil {
		return nil
	}
	return s.file.Close()
}

func (s *Stopwatch) write() error {
	if s.file == nil {
		return nil
	}
	b, err := binary.Append(nil, binary.LittleEndian, s.atBoot)
	if err == nil {
		_, err = s.file.WriteAt(b, 0)
	}
	return err
}

func (t Times) plus(d time.Duration) Times {
	return Times{t.Folder, t.Calendar + int64(d), t.Floor + int64(d), t.Cluster, t.Tentative}
}

func stopwatchBeside(marker string) string {
	return strings.TrimSuffix(marker, suffix) + stopwatchSuffix
}

// uptime includes suspensions.
func uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(sinceBoot, &now) // it fails only for a clock that the system lacks
	return time.Duration(now.Nano())
}
