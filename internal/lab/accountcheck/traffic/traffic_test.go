package traffic

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// A store is the model behind a lock, with a bug.
type store struct {
	sync.Mutex
	model *accountcheck.Model
	log   []entry
	late  [][]string // whose replies were lost, and which have yet to run
	bug   bug
}

type entry struct {
	at    int64
	words []string
}

// A bug answers a command in the store's place.
type bug func(s *store, words []string) any

func (s *store) do(words []string) any {
	at := now() / 1e6
	s.log = append(s.log, entry{at, words})
	return s.model.Do(at, words...)
}

// replayed returns a store that has had the first so many commands.
func (s *store) replayed(n int) *store {
	twin := &store{model: accountcheck.NewModel(), bug: (*store).do}
	for _, e := range s.log[:n] {
		twin.model.Do(e.at, e.words...)
	}
	return twin
}

// port refuses some commands and loses some replies, if it is unreliable.
func (s *store) port(unreliable bool) Port {
	return Port{Name: "memory", Pipelines: true, Send: func(commands ...[]string) (replies []any) {
		if unreliable {
			time.Sleep(rand.N(2 * time.Millisecond))
			defer time.Sleep(rand.N(2 * time.Millisecond))
		}
		s.Lock()
		defer s.Unlock()
		for _, words := range commands {
			switch n := rand.N(200); {
			case !unreliable || n > 4:
				replies = append(replies, s.bug(s, words))
			case n == 0:
				replies = append(replies, accountcheck.Error("TRYAGAIN"))
			case n == 1:
				replies = append(replies, accountcheck.Lost)
			default:
				s.late, replies = append(s.late, words), append(replies, accountcheck.Lost)
			}
			if unreliable && len(s.late) > 0 && rand.N(3) == 0 {
				s.do(s.late[0])
				s.late = s.late[1:]
			}
		}
		return replies
	}}
}

// play returns the rules that are broken, with the first failure of each. A backup is taken half way, and lacks so many commands.
func play(t *testing.T, timed bool, steps, backupLacks int, b bug) map[Rule]error {
	s, broken, counts := &store{model: accountcheck.NewModel(), bug: b}, map[Rule]error{}, map[string]int{}
	var counting sync.Mutex
	traffic := New(Config{
		Prefix: "a:", Crowded: "b:", Timed: timed, Tolerance: 20 * time.Millisecond,
		Check: func(rule Rule, err error) {
			if err != nil && broken[rule] == nil {
				broken[rule] = err
			}
		},
		Count: func(what string, n int) { counting.Lock(); counts[what] += n; counting.Unlock() },
	})
	work := func() {
		var clients sync.WaitGroup
		for range 6 {
			clients.Go(func() {
				for range steps / 2 {
					traffic.Step(s.port(true))
				}
			})
		}
		clients.Wait()
	}
	work()
	from, backup := time.Now(), s.replayed(len(s.log)-backupLacks)
	to := time.Now()
	traffic.tiers.changedAt = time.Time{}
	work()
	traffic.ReadBack(s.port(false), time.Minute)
	traffic.ReadCopy(backup.port(false), time.Minute, from, to)
	traffic.Judge(t.TempDir())
	t.Log(counts)
	return broken
}

func TestTheModelPasses(t *testing.T) {
	t.Parallel()
	for rule, err := range play(t, false, 200, 0, (*store).do) {
		t.Errorf("%s: %v", rule, err)
	}
}

// It lasts long enough for calls to lapse.
func TestTheModelPassesWhileTimeRuns(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for rule, err := range play(t, true, 700, 0, (*store).do) {
		t.Errorf("%s: %v", rule, err)
	}
}

// on has a bug strike the commands that begin so, of the customers that are named so.
func on(command, customer string, strike bug) bug {
	return func(s *store, words []string) any {
		if strings.HasPrefix(strings.Join(words, " "), command) && strings.Contains(accountcheck.Customer(words), customer) {
			return strike(s, words)
		}
		return s.do(words)
	}
}

func TestEachBugBreaksItsRule(t *testing.T) {
	longtest.Mark(t)
	forgets := func(reply any) bug { return func(*store, []string) any { return reply } }
	chargesTwice := func(s *store, words []string) any {
		s.do(slices.Concat(words[:2], []string{"again" + words[2]}, words[3:]))
		return s.do(words)
	}
	refusesAndRuns := func(s *store, words []string) any { s.do(words); return accountcheck.Error("TRYAGAIN") }
	setsNoLimit := func(s *store, words []string) any {
		reply := s.do(words)
		if verdict, _ := reply.([]any); len(verdict) > 0 && verdict[0] == int64(0) {
			s.do([]string{"TH.END", words[1], "free" + words[2], "cost", "100", "tokens", "100"})
		}
		return reply
	}
	var first any
	readsStale := func(s *store, words []string) any {
		if reply := s.do(words); first == nil {
			first = reply
		}
		return first
	}
	changesOnce := func(s *store, words []string) any {
		if s.model.Do(0, "TH.TIER", "GET", words[2]) == nil {
			s.do(words)
		}
		return "OK"
	}
	for name, c := range map[string]struct {
		bug
		backupLacks int
		breaks      Rule
	}{
		"a lost end":                   {on("TH.END", "racer", forgets(int64(1))), 0, Linearizable},
		"a second charge":              {on("TH.END", "racer", chargesTwice), 0, Linearizable},
		"a refused command that runs":  {on("TH.CHARGE", "racer", refusesAndRuns), 0, Linearizable},
		"a stale read":                 {on("TH.ACCOUNT GET", "racer", readsStale), 0, Linearizable},
		"a tier that stays as it was":  {on("TH.TIER", "", changesOnce), 0, Linearizable},
		"an empty listing":             {on("TH.ACCOUNT LIST", "", forgets([]any{"0", []any{}})), 0, Linearizable},
		"a regular's lost end":         {on("TH.END", "regular", forgets(int64(1))), 0, MoneyAddsUp},
		"a regular's second charge":    {on("TH.END", "regular", chargesTwice), 0, MoneyAddsUp},
		"a refusal that passes limits": {on("TH.BEGIN", "regular", setsNoLimit), 0, LimitsHold},
		"no room for an end":           {on("TH.END", "regular", forgets(errFull)), 0, EndsAreTaken},
		"an old backup":                {(*store).do, 200, BackedUp},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for range 5 { // the traffic is random, and may not meet the bug
				if broken := play(t, false, 150, c.backupLacks, c.bug); broken[c.breaks] != nil {
					return
				} else if len(broken) > 0 {
					t.Log(slices.Collect(maps.Keys(broken)))
				}
			}
			t.Errorf("it does not break %q", c.breaks)
		})
	}
}
