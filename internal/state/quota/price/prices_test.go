package price

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

func TestALargeRecordTakesNoMoreThanItsPrice(t *testing.T) {
	t.Parallel()
	sum := 0
	for bytes := record.MaxValueBytes + OpaqueBytes(0); bytes <= 60<<10; bytes++ {
		price := largeRecordPrice(bytes)
		if taken := table.RecordBytes(bytes); taken > price {
			t.Fatalf("a record of %d bytes takes %d, and pays %d", bytes, taken, price)
		}
		sum += price
	}
	if want := 2_515_180_420; sum != want {
		t.Errorf("the prices add up to %d, and did to %d in format 9", sum, want)
	}
}
