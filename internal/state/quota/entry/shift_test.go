package entry

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func TestAShiftKnowsEveryKindOfEntryAndNoOther(t *testing.T) {
	shift := Shift{By: command.Second}
	for kind := range record.Kind(255) {
		_, err := shift.Apply(&Entry{Kind: kind, Key: []byte{0}, Reply: command.AppendOK(nil)})
		if known := kind.String() != "unknown"; known != (err == nil) {
			t.Errorf("kind %d (%[1]v): %v", kind, err)
		}
	}
	if _, err := shift.Apply(&Entry{Kind: record.KindOnce, Reply: []byte{200}}); err == nil {
		t.Error("a record of an unknown type was moved")
	}
}
