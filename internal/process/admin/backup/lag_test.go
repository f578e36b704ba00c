package backup

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// viewOf has five replicas, of which the first few answer with these offsets.
func viewOf(f format.Number, offsetsSeconds ...float64) status.View {
	view := status.View{Replicas: make([]status.Member, 5), Versions: status.Versions{Format: f}}
	for i, offset := range offsetsSeconds {
		view.Replicas[i] = status.Member{State: status.Voter, Report: &status.Report{}}
		view.Replicas[i].Report.ClockOffsetSeconds = offset
	}
	return view
}

func TestALagIsWhatAMajorityOfTheClocksShow(t *testing.T) {
	for _, c := range []struct {
		offsets []float64
		want    time.Duration
	}{
		{[]float64{0.002, -0.003, 0, -0.01, -0.02}, 0},
		{[]float64{-3600, -3600, 0, 0, 0}, 0},
		{[]float64{60, 60, 60, 60, 60}, 0},
		{[]float64{-60, 0, -3600, -61, 0}, time.Minute},
		{[]float64{-0.5, -0.5, -0.5}, 500 * time.Millisecond},
	} {
		if got := lagOf(viewOf(format.Eight, c.offsets...)); got != (lag{by: c.want}) {
			t.Errorf("%v give a lag of %v, and not %v", c.offsets, got, c.want)
		}
	}
}

func TestABackupOfFormat7RecordsItsLagToo(t *testing.T) {
	b, err := open(bytes.NewReader(lagOf(viewOf(format.First, -60, -60, -60)).preamble()))
	if err != nil || b.lag != (lag{by: time.Minute}) {
		t.Errorf("it records %+v (%v)", b.lag, err)
	}
}

func TestALagThatTooFewReplicasShowIsRecordedAsUnconfirmed(t *testing.T) {
	for _, c := range []struct {
		offsets []float64
		want    time.Duration
	}{
		{[]float64{-3600, -3600}, time.Hour},
		{[]float64{-60, -60, 0}, time.Minute},
		{[]float64{-60, -60, 0, 0, 0}, 0},
		{[]float64{0, 0}, 0},
		{nil, 0},
	} {
		b, err := open(bytes.NewReader(lagOf(viewOf(format.Eight, c.offsets...)).preamble()))
		if err != nil || b.lag != unconfirmedLag(c.want) {
			t.Errorf("%v give %+v (%v)", c.offsets, b.lag, err)
		}
	}
}

func TestAMachineThatKnewItsClockWasFastRecordsNoLag(t *testing.T) {
	for _, saved := range []clock.Lag{{By: 3600 * command.Second}, {By: -3600 * command.Second, Anywhere: true}, clock.UnknownLag} {
		if got := lagInFolder(saved); got != (lag{}) {
			t.Errorf("%+v gives %+v", saved, got)
		}
	}
}

func TestADamagedLagIsNotBelieved(t *testing.T) {
	whole := lag{by: time.Minute}.preamble()
	for i := len(lagMagic); i < len(whole); i++ {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 0x80
		for _, damaged := range [][]byte{flipped, whole[:i]} {
			if _, err := open(bytes.NewReader(damaged)); !errors.Is(err, checkpoint.ErrDamaged) {
				t.Errorf("%q gave %v", damaged, err)
			}
		}
	}
}
