package quota

import (
	"reflect"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

func TestAnExpiringCounterIsPackedOnlyIfNothingIsLost(t *testing.T) {
	const most, latest = 1<<37 - 1, 1<<42 - 1
	for _, balance := range []int64{-most - 2, -most - 1, -1, 0, 1, most, most + 1} {
		for _, expiresMs := range []int64{1, int64(epoch / command.Millisecond), latest, latest + 1} {
			want := record.Value{Kind: record.KindCounter, Last: epoch, Balance: int128.Of(balance), ExpiresMs: expiresMs}
			tag, size := want.TableLayout()
			b := make([]byte, size)
			want.Encode(b, tag)
			var got record.Value
			if got.Decode(b); !reflect.DeepEqual(got, want) {
				t.Errorf("stored %+v, and read %+v", want, got)
			}
			small := table.SmallRecordOverheadBytes+size+table.IndexBytesPerRecord <= 48
			if small != (balance >= -most-1 && balance <= most && expiresMs <= latest) {
				t.Errorf("%+v takes %d bytes", want, size)
			}
		}
	}
}
