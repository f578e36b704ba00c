package quota

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/deadlines"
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
			want.Encode(b, tag, 0)
			var got record.Value
			if got.Decode(b, nil); !reflect.DeepEqual(got, want) {
				t.Errorf("stored %+v, and read %+v", want, got)
			}
			small := table.SmallRecordOverheadBytes+size+table.IndexBytesPerRecord <= 48
			if small != (balance >= -most-1 && balance <= most && expiresMs <= latest) {
				t.Errorf("%+v takes %d bytes", want, size)
			}
		}
	}
}

func TestACounterKeepsItsSizeWhenHoldsComeAndGo(t *testing.T) {
	m := NewMachine(worldConfig)
	apply(m, parse("multi set plain 50; set expiring 50; expire expiring 99999"), epoch)
	before := m.store.Usage(record.SpaceKeys)
	for _, line := range []string{"reserve %s a 5 1000", "reserve %s b 7 2000", "settle %s b 1", "settle %s a 2"} {
		for _, key := range []string{"plain", "expiring"} {
			if reply := apply(m, parse(fmt.Sprintf(line, key)), epoch); reply.Code() != 0 || m.store.Usage(record.SpaceKeys) != before {
				t.Fatalf("%q on %s gets %v, and the keys take %+v", line, key, reply, m.store.Usage(record.SpaceKeys))
			}
		}
	}
	if got := apply(m, parse("get expiring"), epoch).String(); !strings.Contains(got, "47") || m.store.Deadlines.Usage() != (deadlines.Usage{}) {
		t.Errorf("the counter has %s, and the pool %+v", got, m.store.Deadlines.Usage())
	}
}
