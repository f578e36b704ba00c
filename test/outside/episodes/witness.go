package episodes

import (
	"crypto/rand"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/load"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A witness is a write that was acknowledged just before a fault, and lives for an hour.
// The load would notice a loss too, but only at the end, and could not say which episode caused it.
type witness struct {
	stage      *Stage
	key, value string
	written    bool
	promises   []int // that its loss breaks
}

func (s *Stage) witness(at []int, promises ...int) witness {
	w := witness{stage: s, key: s.load.Key("witness"), value: rand.Text(), promises: promises}
	reply := s.load.Insist(at, "SET", w.key, w.value, "EX", "3600")
	w.written = s.ledger.Of(35).Expect(reply == "OK", "replicas %v take no witness, so this episode shows nothing: %s", at, reply)
	return w
}

func (w witness) judge(reply string) {
	if w.written && talk.Answered(reply) {
		w.stage.ledger.Of(w.promises...).Expect(reply == w.value, "%s was set to %s, and reads %s", w.key, w.value, reply)
	}
}

// question judges every answer that these processes give for a time. They need give none.
func (w witness) question(hold time.Duration, at ...int) {
	for end := ledger.Now() + hold; ledger.Now() < end; time.Sleep(20 * time.Millisecond) {
		w.judge(w.stage.RESP(load.Pick(at...)).Within(500*time.Millisecond).Ask("GET", w.key))
	}
}

// mustSurvive starts everybody, and wants the witness from them.
func (w witness) mustSurvive() {
	s := w.stage
	s.Start(everybody...)
	reply := s.load.Insist(everybody, "GET", w.key)
	s.ledger.Of(37).Expect(talk.Answered(reply), "all have started, and a read still gets %s", reply)
	w.judge(reply)
	w.question(500*time.Millisecond, everybody...)
}
