package quota

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

func TestSpendsOfAnAllowanceAreContestedThoughTheKeyIsMissing(t *testing.T) {
	for _, f := range []format.Number{format.Eight, format.Nine} {
		m, spend := NewMachine(worldConfig), parse("spend 1 k=p")
		m.SetFormat(f)
		apply(m, parse("plan set p 99 0 month1"), epoch)
		apply(m, spend, epoch)
		m.Barrier(at(1))
		d := draftOf(m, at(2), spend)
		d.Start(eval.ReadsOf(spend), 0)
		d.Insist(1)
		commit, _ := d.Commit(nil, spend, d.Apply(nil, spend))
		apply(m, spend, at(3))
		if reply := apply(m, commit, at(3)); !reply.NeedsRunner() || !m.committer.Contests.Has([]byte("k"), at(2)) {
			t.Errorf("in format %d the commit got %v, and the contests are %v", f, reply, m.committer.Contests)
		}
	}
}
