package backup

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// lag is how far a cluster's time is behind its machines' clocks. A restored cluster goes by the clocks. So
// a restore must move the backup's times forward by the lag, or each key would lose that much of its life.
type lag struct {
	by time.Duration
	// unconfirmed means that no majority of the clocks was seen. Those that were may just be fast.
	unconfirmed bool
}

// If there is a lag, the tool puts this preamble before the replica's backup:
//
//	one of these | the lag in milliseconds (8 bytes) | a checksum of both (8)
const (
	lagMagic            = "tallyhouse backup 3\n"
	unconfirmedLagMagic = "tallyhouse backup 4\n"
)

// leastLag is more than a working time service and the replicas' messages leave between them.
const leastLag = 100 * time.Millisecond

// lagOf goes by what a majority of the replicas' clocks show, or else would if the silent ones were like those that have answered.
func lagOf(view status.View) lag {
	var lags []time.Duration
	for _, m := range view.Replicas {
		if m.Voting() && m.Report != nil {
			lags = append(lags, -time.Duration(m.Report.ClockOffsetSeconds*float64(time.Second)))
		}
	}
	slices.Sort(lags)
	shownBy := func(replicas int) time.Duration {
		if at := len(lags) - max(replicas, 1); at >= 0 && lags[at] >= leastLag {
			return lags[at].Round(time.Millisecond)
		}
		return 0
	}
	majority, silent := quorum.Majority(len(view.Replicas)), len(view.Replicas)-len(lags)
	if by := shownBy(majority); by > 0 {
		return lag{by: by}
	}
	return unconfirmedLag(shownBy(majority - silent))
}

func unconfirmedLag(by time.Duration) lag { return lag{by, by > 0} }

// lagInFolder is none if the machine knew that its own clock was fast.
func lagInFolder(saved clock.Lag) lag {
	if saved == clock.UnknownLag || !saved.Anywhere || !clock.Notable(saved.By) {
		return lag{}
	}
	return unconfirmedLag(time.Duration(saved.By).Round(time.Millisecond))
}

// confirm lets the clock of the machine that restores judge an unconfirmed lag. To
// believe a fast clock would put the new cluster's time ahead, and end windows and periods early.
func (l lag) confirm(taken, now time.Time) error {
	ahead := taken.Add(l.by).Sub(now)
	if !l.unconfirmed || !clock.Notable(command.Time(ahead)) {
		return nil
	}
	return fmt.Errorf("it records that the cluster's time lagged by %v, but few clocks said so, and this machine's is at least %v behind them. "+
		"Give every replica --rewind=0 if they were fast, or --rewind=-%[1]v if they were right", l.by, ahead.Round(time.Millisecond))
}

// preamble returns what must go before the backup, which is mostly nothing.
func (l lag) preamble() []byte {
	if l.by == 0 {
		return nil
	}
	magic := lagMagic
	if l.unconfirmed {
		magic = unconfirmedLagMagic
	}
	preamble := binary.LittleEndian.AppendUint64([]byte(magic), uint64(l.by.Milliseconds()))
	return binary.LittleEndian.AppendUint64(preamble, xxh3.Hash(preamble))
}

// readLag reads what follows a preamble's magic.
func readLag(r io.Reader, magic string) (lag, error) {
	rest := make([]byte, 16)
	_, err := io.ReadFull(r, rest)
	l := lag{time.Duration(binary.LittleEndian.Uint64(rest)) * time.Millisecond, magic == unconfirmedLagMagic}
	if err != nil || magic+string(rest) != string(l.preamble()) {
		return lag{}, fmt.Errorf("the backup's record of its lag is not whole: %w", checkpoint.ErrDamaged)
	}
	return l, nil
}
