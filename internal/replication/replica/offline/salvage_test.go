package offline

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// It takes millions of customers to outgrow the bounds that a salvage guesses, so the test shrinks those.
func TestASalvageHoldsAStateThatIsBeyondItsGuess(t *testing.T) {
	s, err := salvageSettings(nil, label.Label{Replicas: 1}, 0, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	m := quota.NewMachine(s.Bounds.Machine)
	defer m.Close()
	s.Bounds.Machine.MaxMemoryBytes = 1
	s.Bounds.Machine.MaxSnapshotBytes = 1
	if err := errors.Join(s.Bounds.HoldAtLoad(m), s.Bounds.Hold(m)); err != nil {
		t.Error(err)
	}
}
