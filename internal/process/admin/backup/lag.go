package backup

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// A cluster's time may lag behind its machines' clocks, and a restored cluster goes by the clocks. So
// a restore must move the backup's times forward by the lag, or each key would lose that much of its life.
//
// No one replica can tell a lag from a clock of its own that is wrong. The tool asks them
// all, and if there is a lag it puts this preamble before the replica's backup:
//
//	lagMagic | the lag in milliseconds (8 bytes) | a checksum of both (8)
const lagMagic = "tallyhouse backup 3\n"

// leastLag is more than a working time service and the replicas' messages leave between them.
const leastLag = 100 * time.Millisecond

// lagOf returns how far the cluster's time is behind what a majority of the replicas' clocks show.
// It is zero unless a majority has answered. possible is the most that it may be, if the silent ones are like those that have.
func lagOf(view status.View) (lag, possible time.Duration) {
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
	return shownBy(majority), shownBy(majority - silent)
}

// lagPreamble returns what must go before the cluster's next backup, which is mostly nothing.
func lagPreamble(view status.View, warnings io.Writer) []byte {
	lag, possible := lagOf(view)
	if lag == 0 && possible > 0 {
		fmt.Fprintf(warnings, "the cluster's time may lag by %v, but too few replicas have answered to tell, so the backup records no lag: "+
			"give --http all their addresses, or if their clocks are right, restore it with --rewind=-%[1]v\n", possible)
	}
	if lag == 0 {
		return nil
	}
	if view.Versions.Format < format.Eight { // version 0.1 must be able to restore it
		fmt.Fprintf(warnings, "the cluster's time lags by %v, which a backup of format %d cannot record: restore it with --rewind=-%[1]v\n", lag, view.Versions.Format)
		return nil
	}
	return appendLag(lag)
}

func appendLag(lag time.Duration) []byte {
	preamble := binary.LittleEndian.AppendUint64([]byte(lagMagic), uint64(lag.Milliseconds()))
	return binary.LittleEndian.AppendUint64(preamble, xxh3.Hash(preamble))
}

// readLag reads what follows lagMagic.
func readLag(r io.Reader) (time.Duration, error) {
	rest := make([]byte, 16)
	_, err := io.ReadFull(r, rest)
	lag := time.Duration(binary.LittleEndian.Uint64(rest)) * time.Millisecond
	if err != nil || lagMagic+string(rest) != string(appendLag(lag)) {
		return 0, fmt.Errorf("the backup's record of its lag is not whole: %w", checkpoint.ErrDamaged)
	}
	return lag, nil
}
