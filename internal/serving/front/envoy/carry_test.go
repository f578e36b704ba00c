package envoy

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func limitOnUser(limit string) string {
	return "{domain: shop, descriptors: [{key: user, rate_limit: {" + limit + "}}]}"
}

// edited is a server whose rules can be changed at once.
type edited struct {
	*fixture
	t *testing.T
	// admits makes so many calls for Ann at once.
	admits func(calls int) int
}

func startEdited(t *testing.T, f *fixture) edited {
	conn := dial(t, f.listen(t), nil)
	return edited{f, t, func(calls int) int {
		var admitted atomic.Int64
		var callers sync.WaitGroup
		for range calls {
			callers.Go(func() {
				if strings.HasPrefix(callAs(conn, "", "shop", "user=ann"), "OK") {
					admitted.Add(1)
				}
			})
		}
		callers.Wait()
		return int(admitted.Load())
	}}
}

func (e edited) load(text string) {
	before := e.server.config.Rules.Rules()
	e.writeRules(e.t, text)
	eventually(e.t, "the rules are loaded", func() bool { return e.server.config.Rules.Rules() != before })
}

func (e edited) expect(when string, want int) {
	e.t.Helper()
	if got := e.admits(20); got != want {
		e.t.Errorf("%s, %d are admitted, and not %d", when, got, want)
	}
}

func TestCountsOutlastAnEditOfThePeriodOrTheAlgorithm(t *testing.T) {
	t.Parallel()
	limits := []string{"unit: day", "unit: week", "algorithm: sliding, unit: day", "algorithm: bucket, unit: day", "algorithm: bucket, unit: hour"}
	var edits sync.WaitGroup
	for _, before := range limits {
		for _, after := range limits {
			f := start(t, limitOnUser("requests_per_unit: 10, "+before), Config{})
			f.backend.Backend = submittest.New(submittest.Options{Now: f.server.config.Now, MaxDelay: time.Millisecond})
			e := startEdited(t, f)
			edits.Go(func() {
				e.admits(4)
				e.load(limitOnUser("requests_per_unit: 11, " + after))
				e.clock.Add(int64(time.Millisecond)) // a bucket rounds its debt when its rate changes
				e.expect(fmt.Sprintf("from %q to %q", before, after), 7)
			})
		}
	}
	edits.Wait()
}

func TestACarriedCountEndsAsTheNewRuleSays(t *testing.T) {
	t.Parallel()
	for limit, wait := range map[string]time.Duration{
		"unit: minute, requests_per_unit: 3":                     50 * time.Second,
		"algorithm: sliding, unit: minute, requests_per_unit: 3": 64 * time.Second,
		"algorithm: bucket, unit: minute, requests_per_unit: 6":  30 * time.Second,
	} {
		e := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
		e.admits(10)
		e.load(limitOnUser(limit))
		e.expect(limit+": at once", 0)
		e.clock.Add(int64(wait))
		e.expect(limit+": later", 3)
	}
}

func TestCountsOutlastSeveralEdits(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
	e.admits(4)
	e.load(limitOnUser("unit: week, requests_per_unit: 10"))
	e.load(limitOnUser("unit: week, requests_per_unit: 10, name: renamed"))
	e.load(limitOnUser("unit: month, requests_per_unit: 10"))
	e.admits(2)
	e.load(limitOnUser("unit: day, requests_per_unit: 10"))
	e.admits(1)
	e.load("{domain: shop, descriptors: [{key: user, value: ann, rate_limit: {unit: year, requests_per_unit: 10}}]}")
	e.expect("after all edits", 3)
}

func TestCountsOutlastAnEditThatComesWithARestart(t *testing.T) {
	f := start(t, limitOnUser("unit: week, requests_per_unit: 4"), Config{})
	f.backend.Do(command.Op{Kind: command.KindWindow, Key: []byte("shop:user=ann#w86400000"), N: 4, Limit: 4, PeriodMs: 86400000}.Append(nil))
	knownbug.Expect(t, "An edge that starts with an edited Envoy rule carries no counts over.", "^4 more", func() error {
		if admitted := startEdited(t, f).admits(4); admitted > 0 {
			return fmt.Errorf("%d more are admitted", admitted)
		}
		return nil
	})
}
