package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// hotKey is three replicas, each of which is sent an add to one key in every step.
type hotKey struct {
	*lockstep
	terms    submit.Terms
	numbered bool
	writers  []*propose.Source
	// sentAt is by tag. longest is the longest wait of an add.
	sentAt   []time.Duration
	answered int
	longest  time.Duration
}

func newHotKey(t *testing.T, terms submit.Terms, numbered bool) *hotKey {
	h := &hotKey{lockstep: newLockstep(t, 3, nil), terms: terms, numbered: numbered}
	for range h.nodes {
		h.writers = append(h.writers, &propose.Source{Deliver: h.hear})
	}
	for range 100 {
		h.step()
	}
	return h
}

func (h *hotKey) hear(replies submit.Pack) {
	for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
		if command.Reply(reply).Code() != 0 {
			h.Fatalf("an add gets %v", command.Reply(reply))
		}
		h.answered, h.longest = h.answered+1, max(h.longest, h.now-h.sentAt[tag])
	}
}

func (h *hotKey) add(replica int, key string) { h.addSome(replica, key, 1) }

func (h *hotKey) addSome(replica int, key string, amount int64) {
	tag, cmd := uint64(len(h.sentAt)), command.Op{Kind: command.KindAdd, Key: []byte(key), N: amount}.Append(nil)
	if h.numbered {
		cmd = command.AppendNumbered(nil, cmd, command.NewSessionID(h.nodes[0].Stamp(), tag), 1, 0)
	}
	h.sentAt = append(h.sentAt, h.now)
	h.nodes[replica].Submit(h.writers[replica], submit.Pack(nil).Append(tag, cmd), h.terms)
}

// eval runs a script on the key while the adds go on, and then waits for them all.
func (h *hotKey) eval(source string, readOnly bool) (reply string) {
	caller := &propose.Source{Deliver: func(replies submit.Pack) {
		_, r, _, _ := replies.Next()
		reply = command.Reply(r).String()
	}}
	for step := 0; reply == ""; step++ {
		if step == 20 {
			call := new(script.Builder).Eval([]byte(source), [][]byte{[]byte("hot")}, nil, readOnly)
			h.nodes[1].Submit(caller, submit.Pack(nil).Append(0, call), submit.Terms{})
		}
		for replica := range h.nodes {
			h.add(replica, "hot")
		}
		h.step()
	}
	for h.answered < len(h.sentAt) {
		h.step()
	}
	return reply
}

func TestWritesToAHotKeyYieldToAScript(t *testing.T) {
	t.Parallel()
	for _, numbered := range []bool{false, true} {
		t.Run(fmt.Sprint("from an edge: ", numbered), func(t *testing.T) {
			h := newHotKey(t, submit.Terms{}, numbered)
			for source, readOnly := range map[string]bool{
				"return redis.call('GET', KEYS[1])":                             true,
				"redis.call('TIME') return redis.call('INCRBY', KEYS[1], 1000)": false,
			} {
				if reply := h.eval(source, readOnly); strings.Contains(reply, "TRYAGAIN") {
					t.Errorf("%s gets %s", source, reply)
				}
			}
			if h.longest > 25*time.Millisecond {
				t.Errorf("an add waited for %v, long after the script had its turn", h.longest)
			}
			for _, n := range h.nodes {
				if n.path.Backlog().SetAsideBytes != 0 || n.path.Backlog().YieldingBytes != 0 {
					t.Errorf("%d bytes are left aside", n.path.Backlog().SetAsideBytes)
				}
			}
		})
	}
}

func TestHurriedWritesToAHotKeyLetAScriptRun(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "K44", "gets TRYAGAIN", func() error {
		// Here a round trip takes under a millisecond, so this stands for a real gateway's 20.
		h := newHotKey(t, submit.Terms{Timeout: 2 * time.Millisecond}, false)
		if reply := h.eval("return redis.call('INCRBY', KEYS[1], 1000)", false); strings.Contains(reply, "TRYAGAIN") {
			return fmt.Errorf("the script gets %s", reply)
		}
		return nil
	})
}

func TestHurriedWritesToAHotKeyLetAReadersScriptRun(t *testing.T) {
	t.Parallel()
	h := newHotKey(t, submit.Terms{Timeout: 2 * time.Millisecond}, false)
	if reply := h.eval("return redis.call('GET', KEYS[1])", true); strings.Contains(reply, "TRYAGAIN") {
		t.Errorf("the script gets %s", reply)
	}
}

// slowedBy compares the longest wait of an add beside a script that reads the key with that without one.
func slowedBy(t *testing.T, readOnly bool) error {
	h := newHotKey(t, submit.Terms{}, false)
	for range 100 {
		for replica := range h.nodes {
			h.add(replica, "hot")
		}
		h.step()
	}
	alone := h.longest
	if h.eval("return redis.call('GET', KEYS[1])", readOnly); h.longest > 2*alone {
		return fmt.Errorf("an add takes %v, and %v without the script", h.longest, alone)
	}
	return nil
}

func TestAReadersScriptDoesNotSlowAHotKeysWriters(t *testing.T) {
	if err := slowedBy(t, true); err != nil {
		t.Error(err)
	}
}

func TestAScriptThatMayWriteDoesNotSlowAHotKeysWriters(t *testing.T) {
	knownbug.Expect(t, "K28", `takes [12]\.?\d*ms`, func() error { return slowedBy(t, false) })
}

// Adds commute, so between two other commands each replica applies them in its own order. A reader must not see that.
func TestReadersOfAHotKeySeeOneHistory(t *testing.T) {
	t.Parallel()
	h := newHotKey(t, submit.Terms{}, false)
	const digit = 1000 // each replica counts in one
	var seen [][3]int64
	read := func(replica int) {
		least := h.answered
		caller := &propose.Source{Deliver: func(replies submit.Pack) {
			_, reply, _, _ := replies.Next()
			sum, _, _ := command.Reply(reply).CutInt()
			counts := [3]int64{sum % digit, sum / digit % digit, sum / digit / digit}
			if seen = append(seen, counts); counts[0]+counts[1]+counts[2] < int64(least) {
				t.Errorf("a script that follows %d adds gets %v", least, command.Reply(reply))
			}
		}}
		call := new(script.Builder).Eval([]byte("return tonumber(redis.call('GET', KEYS[1]) or 0)"), [][]byte{[]byte("hot")}, nil, true)
		h.nodes[replica].Submit(caller, submit.Pack(nil).Append(0, call), submit.Terms{})
	}
	const steps, every = 600, 10
	for step := 0; len(seen) < 3*steps/every; step++ {
		for replica, amount := range []int64{1, digit, digit * digit} {
			if step < steps {
				if h.addSome(replica, "hot", amount); step%every == replica {
					read(replica)
				}
			}
		}
		h.step()
	}
	slices.SortFunc(seen, func(a, b [3]int64) int { return slices.Compare(a[:], b[:]) })
	for i, b := range seen[1:] {
		if a := seen[i]; a[1] > b[1] || a[2] > b[2] {
			t.Errorf("of the three replicas' adds, one script saw %v and another %v", a, b)
		}
	}
}
