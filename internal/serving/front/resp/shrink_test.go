package resp

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The pipeline is never empty.
func TestABusyPipelineGivesBackWhatABacklogTook(t *testing.T) {
	var p pipeline
	var unanswered []uint64
	sent, answered := 0, 0
	keepInFlight := func(depth int) {
		for ; p.depth() < depth; sent++ {
			p.add(command.Op{Kind: command.KindGet, Key: fmt.Append(nil, sent)}.Append(nil), false, dates{})
		}
	}
	answerDownTo := func(depth int) {
		for p.depth() > depth {
			ready, _ := p.takeReady()
			for tag, _, rest, ok := ready.Next(); ok; tag, _, rest, ok = rest.Next() {
				unanswered = append(unanswered, tag)
			}
			p.complete(unanswered[0], command.AppendInt(nil, 1))
			unanswered, answered, p.out = unanswered[1:], answered+1, p.out[:0]
		}
	}
	keepInFlight(4000)
	answerDownTo(4)
	swollen := p.memory()
	for range 3 {
		p.shrink()
		keepInFlight(8)
		answerDownTo(4)
	}
	if bytes := p.memory(); bytes > swollen/50 {
		t.Errorf("it keeps %d bytes of %d", bytes, swollen)
	}
	if answerDownTo(0); answered != sent {
		t.Errorf("%d of %d commands were answered", answered, sent)
	}
}
