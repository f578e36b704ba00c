package backup

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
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
		{[]float64{-3600, -3600}, 0},
		{[]float64{60, 60, 60, 60, 60}, 0},
		{[]float64{-60, 0, -3600, -61, 0}, time.Minute},
		{[]float64{-0.5, -0.5, -0.5}, 500 * time.Millisecond},
	} {
		if got, _ := lagOf(viewOf(format.Eight, c.offsets...)); got != c.want {
			t.Errorf("%v give a lag of %v, and not %v", c.offsets, got, c.want)
		}
	}
}

func TestABackupOfFormat7KeepsItsBytesAndSaysWhatToDo(t *testing.T) {
	var warning strings.Builder
	if preamble := lagPreamble(viewOf(format.First, -60, -60, -60), &warning); preamble != nil || !strings.Contains(warning.String(), "--rewind=-1m0s") {
		t.Errorf("the preamble is %q, and the warning %q", preamble, &warning)
	}
}

func TestALagThatTooFewReplicasShowIsNotPassedOverInSilence(t *testing.T) {
	for _, c := range []struct {
		offsets []float64
		warns   bool
	}{
		{[]float64{-60, -60}, true},
		{[]float64{-60, -60, 0}, true},
		{[]float64{-60, -60, 0, 0, 0}, false},
		{[]float64{0, 0}, false},
		{nil, false},
	} {
		var warning strings.Builder
		if preamble := lagPreamble(viewOf(format.Eight, c.offsets...), &warning); preamble != nil || strings.Contains(warning.String(), "--rewind=-1m0s") != c.warns {
			t.Errorf("%v give the preamble %q, and the warning %q", c.offsets, preamble, &warning)
		}
	}
}

func TestADamagedLagIsNotBelieved(t *testing.T) {
	whole := appendLag(time.Minute)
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
