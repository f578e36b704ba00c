package audit

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func caller(user, addr string) Caller {
	return Caller{FrontEnd: "resp", From: netip.MustParseAddrPort(addr), User: user}
}

func withoutTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
		return slog.Attr{}
	}
	return a
}

// written returns the text of the log that events make. Its level would silence any other line.
func written(events func(*Log)) string {
	var text strings.Builder
	l := Start(slog.NewTextHandler(&text, &slog.HandlerOptions{Level: slog.LevelError, ReplaceAttr: withoutTime}))
	events(l)
	l.Close()
	return text.String()
}

func wantCounts(t *testing.T, text string, want map[string]int) {
	t.Helper()
	for part, n := range want {
		if got := strings.Count(text, part); got != n {
			t.Errorf("%q occurs %d times, want %d", part, got, n)
		}
	}
}

func TestAFloodHidesNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := written(func(l *Log) {
			for range 1000 {
				l.LoginFailed(caller("ops", "[2001:db8::1]:1"), "wrong secret")
				l.LoginFailed(caller("ops", "[2001:db8::2]:1"), "wrong secret")
				l.Denied(caller("mallory", "192.0.2.1:1"), "no")
				l.Admin(caller("ops", "192.0.2.1:1"), "th.purge", "")
			}
			l.LoginFailed(caller("ops", "192.0.2.7:1"), "wrong secret")
			l.Denied(caller("ann", "192.0.2.1:1"), "no")
			l.Admin(caller("ops", "192.0.2.1:1"), "flushall", "")
			l.Admin(caller("root", "192.0.2.1:1"), "th.purge", "")
			if got, want := l.Count(Denied), (Count{Events: 1001, Dropped: 990}); got != want {
				t.Errorf("denials: %+v, want %+v", got, want)
			}
			time.Sleep(period + time.Second)
			l.Denied(caller("mallory", "192.0.2.1:1"), "later")
		})
		wantCounts(t, text, map[string]int{
			"\n": 3*linesPerParty + 4 + 3 + 1,
			`msg=audit event=login_failed user=ops via=resp from=192.0.2.7:1 detail="wrong secret"`: 1,
			"event=denied user=ann ":                                      1,
			"event=admin action=flushall user=ops ":                       1,
			"event=admin action=th.purge user=root ":                      1,
			"event=dropped of=login_failed from=2001:db8::/64 lines=1990": 1,
			"event=dropped of=denied user=mallory lines=990":              1,
			"event=dropped of=admin action=th.purge user=ops lines=990":   1,
			"detail=later": 1,
		})
	})
}

func TestAFloodFromManyAddressesIsBoundedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := written(func(l *Log) {
			for i := range 60_000 {
				l.LoginFailed(Caller{From: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 1)}, "")
			}
			l.Admin(caller("ops", "192.0.2.1:1"), "backup", "")
		})
		wantCounts(t, text, map[string]int{
			"event=login_failed": maxParties + linesPerParty,
			"event=dropped of=login_failed from=others lines=59958": 1,
			"action=backup": 1,
		})
	})
}

func TestAStuckOutputBlocksNobodyAndHoldsLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out, in := io.Pipe()
		l := Start(slog.NewTextHandler(in, nil))
		for range 10_000 {
			l.Denied(caller("mallory", "192.0.2.1:1"), "no")
			time.Sleep(time.Second)
		}
		l.Admin(caller("ops", "192.0.2.1:1"), "flushall", "")
		if waiting := len(l.waiting); waiting > linesPerParty {
			t.Errorf("%d lines are waiting", waiting)
		}
		go func() { l.Close(); in.Close() }()
		text, _ := io.ReadAll(out)
		wantCounts(t, string(text), map[string]int{"action=flushall": 1, "lines=9990": 1})
	})
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAnyNumberOfUsersStayInsideTheMemory(t *testing.T) {
	// Nothing writes these lines, as if the output were stuck.
	l, before := &Log{counts: map[Event]Count{}}, liveBytes()
	for i := range 5000 {
		c := caller(fmt.Sprintf("%064d", i), fmt.Sprintf("[2001:db8:%x::ffff:ffff:ffff]:65535", i))
		for range linesPerParty {
			detail := strings.Repeat("x", 2*maxDetailBytes)
			l.LoginFailed(c, detail)
			l.Denied(c, detail)
			l.Admin(c, fmt.Sprint("action ", i%10), detail)
		}
	}
	if bytes := liveBytes() - before; bytes > MostBytes/2 {
		t.Errorf("the %d lines of one period take %d bytes", len(l.waiting), bytes)
	}
	lines := len(l.waiting)
	if l.Admin(caller("ops", "192.0.2.1:1"), "flushall", ""); len(l.waiting) == lines {
		t.Error("other actions have hidden a flushall")
	}
}

func TestAClientCannotForgeALineOrAField(t *testing.T) {
	hostile := "k\" user=root\r\nmsg=audit event=admin \x1b[2J\u2028\xff\"}\n{" + strings.Repeat("x", 1<<20)
	text := written(func(l *Log) { l.Denied(caller("mallory", "192.0.2.1:1"), hostile) })
	const want = `msg=audit event=denied user=mallory via=resp from=192.0.2.1:1 detail="k\" user=root\r\nmsg=audit event=admin \x1b[2J\u2028\xff\"}\n{xxx`
	if !strings.HasPrefix(text, want) || strings.Count(text, "\n") != 1 || len(text) > 2*maxDetailBytes {
		t.Errorf("as text: %.300s", text)
	}

	var asJSON strings.Builder
	l := Start(slog.NewJSONHandler(&asJSON, nil))
	l.Denied(caller("mallory", "192.0.2.1:1"), hostile)
	l.Close()
	var fields map[string]string
	if err := json.Unmarshal([]byte(asJSON.String()), &fields); err != nil || fields["user"] != "mallory" || fields["event"] != "denied" {
		t.Errorf("as JSON: %v: %.300s", err, &asJSON)
	}
}

func BenchmarkADroppedLine(b *testing.B) {
	l, c := Start(slog.DiscardHandler), caller("mallory", "192.0.2.1:1")
	defer l.Close()
	for b.Loop() {
		l.Denied(c, "no")
	}
}
