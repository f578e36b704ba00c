package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

func TestWhatABacklogTookIsGivenBack(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	answerAll := func() {
		for len(s.wire) > 0 {
			for _, sent := range s.take() {
				s.reply(sent, ok)
			}
		}
	}
	var backlog submit.Pack
	for tag := range uint64(2000) {
		backlog = backlog.Append(1000+tag, get(fmt.Sprint(tag)))
	}
	s.Submit(0, &s.source, backlog, submit.Terms{})
	for range 100 {
		s.wait(ms)
		answerAll()
	}
	if len(s.answers) != 2000 {
		t.Fatalf("%d commands were answered", len(s.answers))
	}
	for range 600 {
		s.submit(get("calm"))
		answerAll()
		s.wait(time.Second)
	}
	room := 0
	for _, p := range s.links.spare.packs {
		room += cap(p.entries)
	}
	if most := max(room, cap(s.strays.all), len(s.links.all[0].packs.items)); most > 100 {
		t.Errorf("after ten minutes of one command at a time, it keeps room for %d", most)
	}
}
