package entry

import (
	"bytes"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func TestTheFiltersShortCutsChangeNothing(t *testing.T) {
	const written, ends = 1000, 2000
	for _, e := range []Entry{
		{Kind: record.KindCounter, Balance: int128.Of(-7)},
		{Kind: record.KindCounter, Marked: true},
		{Kind: record.KindCounter, ExpiresMs: 1},
		{Kind: record.KindCounter, Generation: 5, Deadline: ends},
		{Kind: record.KindNothing},
		{Kind: record.KindBucket, Deadline: ends, Amount: 3},
		{Kind: record.KindBucket, Deadline: ends, Since: 1},
		{Kind: record.KindWindow, Deadline: ends, Amount: 300},
		{Kind: record.KindWindow, Deadline: ends, Marked: true},
		{Kind: record.KindString, Data: []byte("a value of some length")},
		{Kind: record.KindOnce, Deadline: ends, Fingerprint: 8, Reply: command.AppendInt(nil, 1)},
	} {
		e.Key, e.Time = []byte("k"), written
		for _, clock := range []command.Time{-1, written - 1, written, written + 1, ends - 1, ends, ends + record.IdGrace} {
			var want []byte
			if brought := e; brought.bringTo(Moment{Clock: clock}) {
				want = brought.Append(nil)
			}
			name, value, _ := Cut(e.Append(nil))
			if got := FilterForChunks(Moment{Clock: clock}).Append(nil, name, value); !bytes.Equal(got, want) {
				t.Errorf("at %d, %+v becomes %x, and by the long way %x", clock, e, got, want)
			}
		}
	}
}
