package groups

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestAScriptForgetsNoIDInOneGroupAlone(t *testing.T) {
	edge := connect(t, localtest.Start(t, threeGroups(1)).Edges[0])
	edge.expect("TH.ONCE {b}order 60000 INCR {a}", "1")
	if got := edge.ask("EVAL return(redis.call('TH.FORGET',KEYS[1])) 1 {b}order"); !strings.Contains(got, "send TH.FORGET alone") {
		t.Errorf("the script answers %s, and the id lives on", got)
	}
}

func TestARepeatOverSeveralSlotsGetsItsReplyAfterASplit(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const order, closing = "TH.ONCE order 600000 TH.ALL DEBIT a 1 DEBIT b 1", "TH.CLOSE call KEEP 600000 DEBIT a 1 DEBIT b 1"
	c := localtest.Start(t, oneCluster(1))
	edge := connect(t, c.Edges[0])
	edge.expect("MSET a 9 b 9", "OK", order, "[1", "TH.HOLD call 600000 DEBIT a 2 DEBIT b 2", "[1", closing, "[1")
	child := follow(t, c, c.Replicas)
	tool(t, true, "is done", splitOf(c.Replicas)...)
	for _, g := range []gateway{edge, connect(t, child[0])} {
		g.expect(order, "[1", closing, "[1", strings.Replace(order, "order", "other", 1), "CROSSSLOT")
	}
}

func TestASplitFirstSaysThatScriptsWouldForgetNoIDs(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	defer keepSending(connect(t, c.Edges[0]), "EVAL return(redis.call('TH.FORGET',KEYS[1])) 1 {b}order")()
	tool(t, false, "a script that calls TH.FORGET", splitOf(c.Replicas, "--check")...)
}

func TestAHoldOnALongKeyThatWasOpenAtASplitIsForgotten(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	edge, key := connect(t, c.Edges[0]), strings.Repeat("k", 300)
	edge.expect("SET "+key+" 70", "OK", "TH.HOLD call 600000 DEBIT "+key+" 5", "[1")
	follow(t, c, c.Replicas)
	tool(t, true, "is done", splitOf(c.Replicas)...)
	edge.expect("TH.CLOSE call DEBIT "+key+" 5", "[1")
	knownbug.Expect(t, "A hold on a long key that was open at a split cannot be forgotten.", "UNKNOWN not every group", func() error {
		if got := edge.ask("TH.FORGET call"); got != "1" {
			return errors.New(got)
		}
		return nil
	})
}
