package resp

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// meddled runs other clients' commands before each page of a listing.
type meddled struct {
	*submittest.Backend
	meddle func(l command.Listing)
}

func (m *meddled) List(ctx context.Context, l command.Listing) (uint64, [][]byte, error) {
	m.meddle(l)
	return m.Backend.List(ctx, l)
}

func (m *meddled) do(line string) string {
	c := must(accounttest.Parse(strings.Fields(line)...))
	return m.Do(c.Append(nil)).String()
}

func purgeWholly(w *wire, prefix string) {
	for cursor, more := "0", true; more; more = cursor != "0" {
		w.send("TH.PURGE ACCOUNTS " + prefix + " " + cursor)
		must(fmt.Sscanf(w.reply(), "[%q", &cursor))
	}
}

func TestAPurgeUnderTrafficLeavesNothing(t *testing.T) {
	for _, liftsSuspension := range []bool{false, true} {
		m, calls := &meddled{Backend: submittest.New(submittest.Options{Now: stoppedClock})}, 0
		m.meddle = func(l command.Listing) {
			if reply := m.do("TH.CHARGE acme/leaked"); strings.HasPrefix(reply, "[1") {
				t.Errorf("a suspended key is served: %s", reply)
			}
			isLifted := liftsSuspension && l.Of == command.AccountLevels
			if isLifted {
				liftsSuspension = false
				m.do("TH.ACCOUNT SET acme suspended -")
			}
			calls++
			m.do(fmt.Sprint("TH.BEGIN acme/ann call", calls))
			if isLifted {
				m.do("TH.ACCOUNT SET acme suspended yes")
			}
		}
		_, addr := start(t, Config{Backend: m})
		w := dial(t, addr)
		w.play("TH.ACCOUNT SET acme → OK\nTH.ACCOUNT SET acme/leaked suspended yes → OK\nTH.GRANT acme paid 7 → 1")
		purgeWholly(w, "acme/")
		if left := m.do("TH.ACCOUNT GET acme"); left != "nil" {
			t.Errorf("the purge has left %s", left)
		}
	}
}
