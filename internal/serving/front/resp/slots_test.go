package resp

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestSlotsGiveBackEachUnansweredCommandAsItWasPushed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var q slots
		q.commands.start = math.MaxUint32 - rapid.Uint32Max(2000).Draw(t, "bytes before the positions wrap")
		var want [][]byte // nil for a slot that began with its reply
		item := rapid.SliceOfN(rapid.Byte(), 1, 100)
		t.Repeat(map[string]func(*rapid.T){
			"command": func(t *rapid.T) {
				cmd := item.Draw(t, "command")
				want = append(want, slices.Clone(cmd))
				q.pushCommand(cmd)
				clear(cmd)
			},
			"reply": func(t *rapid.T) {
				want = append(want, nil)
				q.pushReply(item.Draw(t, "reply"))
			},
			"pop": func(t *rapid.T) {
				for range rapid.IntRange(0, len(want)).Draw(t, "count") {
					want = want[1:]
					q.pop()
				}
			},
			"shrink": func(*rapid.T) { q.shrink() },
			"": func(t *rapid.T) {
				for i, cmd := range want {
					if tag := q.head + uint64(i); cmd != nil && !bytes.Equal(q.command(tag), cmd) {
						t.Fatalf("tag %d has %x, and not %x", tag, q.command(tag), cmd)
					}
				}
			},
		})
	})
}

func TestSlotsDoNotGrowWithTheCommandsThatHavePassed(t *testing.T) {
	var q slots
	cmd := make([]byte, 100)
	q.pushCommand(cmd)
	for range 10_000 {
		q.pushCommand(cmd)
		q.pop()
	}
	if q.memory() > 2000 {
		t.Errorf("two commands take %d bytes", q.memory())
	}
}

func TestARefusedCommandIsSentAgainAndNoEarlierOne(t *testing.T) {
	for line, keys := range map[string][]string{
		"TH.ALL RESERVE retried h 1 60000 TAKE rate 1 100 1000": {"retried", "rate"},
		"TH.ONCE id 60000 TH.DEBIT retried 1":                   {"retried"},
		"TH.RESERVE retried h 1 60000":                          {"retried"},
		"PERSIST retried":                                       {"retried"},
	} {
		for _, earlier := range []int{0, 2} {
			backend := submittest.NewBusy("retried")
			_, addr := start(t, Config{Backend: backend})
			w := dial(t, addr)
			for range earlier {
				w.play("HINCRBY earlier n 1 → …")
			}
			w.send(line)
			want := append(slices.Repeat([]string{"earlier"}, earlier), keys...)
			if reply := w.reply(); reply[0] == '-' || !slices.Equal(backend.Ran(), want) {
				t.Errorf("%s gave %s, and what ran is %q", line, reply, backend.Ran())
			}
		}
	}
}
