package groups

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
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
	knownbug.Expect(t, "K38", "UNKNOWN not every group", func() error {
		if got := edge.ask("TH.FORGET call"); got != "1" {
			return errors.New(got)
		}
		return nil
	})
}

func TestAHoldThatWasOpenAtASplitLeavesNothingInTheParent(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	edge := connect(t, c.Edges[0])
	edge.expect("SET {a} 70", "OK", "TH.HOLD call 600000 DEBIT {a} 5", "[1")
	follow(t, c, c.Replicas)
	tool(t, true, "is done", splitOf(c.Replicas)...)
	edge.expect("TH.CLOSE call DEBIT {a} 5", "[1")
	saved := tool(t, true, "", "backup", "--verify", backUpAlone(t, c.Replicas[0]))
	knownbug.Expect(t, "K50", ` 1 open hold`, func() error {
		if !strings.Contains(saved, " 0 open holds") {
			return errors.New(saved)
		}
		return nil
	})
}

func TestAGoClientBehindAnEdgeUsesIDsInAGroupWhoseTimeIsAhead(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, threeGroups(1))
	c.Edges[0].Kill()
	restoreFrom(t, c.Replicas[2], backUpAlone(t, c.Replicas[2]), "--rewind=-1m", "--whole-store")
	bringUp(t, c.Edges[0])
	connect(t, c.Edges[0]).await("DBSIZE", "0")
	native := dial(t, c.Edges[0].Addr)
	for _, key := range []string{"a", "a", "b", "b"} {
		ctx := localtest.Context(t)
		got, err := native.Once("id", 10*time.Minute).Incr(ctx, key, 1)
		for err != nil && ctx.Err() == nil {
			got, err = native.Once("id", 10*time.Minute).Incr(ctx, key, 1)
		}
		if got != 1 || err != nil {
			t.Fatalf("%s is %d: %v", key, got, err)
		}
	}
}

const stepCount, stepTry = `{"verb":"count","from":0,"version":2}`, `{"verb":"try","from":2,"version":3}`

func postToSplit(t *testing.T, p *local.Process, path string) []byte {
	body, err := status.Client{}.Do(localtest.Context(t), http.MethodPost, p.HTTP, "/admin/split/"+path)
	must(t, err)
	defer body.Close()
	answer, err := io.ReadAll(body)
	must(t, err)
	return answer
}

func takeStep(t *testing.T, p *local.Process, step string) {
	postToSplit(t, p, "step?step="+url.QueryEscape(step))
}

func TestATrialEndsOnceItHasRefusedAScriptThatForgets(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	takeStep(t, c.Replicas[0], stepCount)
	takeStep(t, c.Replicas[0], stepTry)
	defer keepSending(connect(t, c.Edges[0]), "EVAL return(redis.call('TH.FORGET',KEYS[1])) 1 {b}order")()
	if seen := postToSplit(t, c.Replicas[0], "survey?linger=0s&for=1h"); !strings.Contains(string(seen), "a script that calls TH.FORGET") {
		t.Errorf("the trial has seen %.300s", seen)
	}
}
