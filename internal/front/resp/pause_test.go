package resp

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/submit"
)

func TestOnlyWhatMayHaveLainThroughAPauseIsDoubted(t *testing.T) {
	const s = time.Second
	var p pauses
	p.awakeAt.Store(int64(10 * s))
	p.latest.Store(&span{})
	pause := p.lastAt(13 * s)
	for what, c := range map[string]struct{ emptiedAt, dated, slowedAt, want time.Duration }{
		"input from before it":          {dated: 9 * s},
		"input from its middle":         {dated: 12 * s, want: 2 * s},
		"input that is dated by a PING": {dated: 13*s + leastPause, want: 3*s + leastPause},
		"the next input":                {emptiedAt: 13 * s, dated: 13*s + leastPause},
		"input from long after it":      {dated: 14 * s},
		"input behind long replies":     {dated: 14 * s, slowedAt: 15 * s, want: s},
	} {
		a := admission{emptiedAt: c.emptiedAt, slowedAt: c.slowedAt}
		a.notePause(pause, c.dated)
		once := command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(command.AppendOnce(nil, []byte("id"), 1))
		pack := submit.Pack(nil).Append(0, once)
		a.markDoubt(pack, c.dated, submit.Terms{})
		if _, marked, _, _ := pack.Next(); command.Command(marked).Doubt() != c.want {
			t.Errorf("%s is doubted by %v, want %v", what, command.Command(marked).Doubt(), c.want)
		}
	}
}

func TestAPauseInTheMiddleOfOneInputCastsDoubtOnTheNext(t *testing.T) {
	const now = time.Hour
	pause := span{now - 3*time.Second, now}
	a := admission{lastAt: pause.from}
	a.end()
	a.notePause(pause, now-time.Second)
	a.lastAt = now - time.Second
	a.end()
	if a.notePause(pause, now); a.doubted != pause {
		t.Errorf("it doubts %v, want %v", a.doubted, pause)
	}
}
