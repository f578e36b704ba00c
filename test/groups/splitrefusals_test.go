package groups

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestASplitStrandsNoHoldThatSpansSlots(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	edge := connect(t, c.Edges[0])
	follow(t, c, c.Replicas)
	edge.expect("SET b 1000", "OK", "TH.HOLD call 600000 DEBIT b 400 WINDOW c 400 1000 86400000", "[1")
	tool(t, false, `TH.CLOSE "call"`, splitOf(c.Replicas, "--check", "--wait", "100ms")...)
	tool(t, true, `TH.CLOSE "call"`, splitOf(c.Replicas, "--check", "--abandon-holds")...)
	edge.expect("TH.CLOSE call DEBIT b 300 WINDOW c 300 1000 86400000", "[1", "GET b", "700")

	edge.expect("TH.HOLD tagged 600000 DEBIT b 400 WINDOW {b}c 400 1000 86400000", "[1")
	var closing sync.WaitGroup
	closing.Go(func() {
		time.Sleep(3 * time.Second)
		edge.expect("TH.CLOSE tagged DEBIT b 300 WINDOW {b}c 300 1000 86400000", "[1")
	})
	defer closing.Wait()
	tool(t, true, "The split is done", splitOf(c.Replicas)...)
}

func TestAChildThatIsPausedIsNotLost(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	edge, child := connect(t, c.Edges[0]), follow(t, c, c.Replicas)
	for ctx, out := localtest.Context(t), ""; !strings.Contains(out, "the old one keeps them"); must(t, ctx.Err()) {
		out = tool(t, false, "", splitOf(c.Replicas, "--slots", "8192-16383", "--wait", "1ns")...)
	}
	edge.await("SET {a} 70", "OK")
	follow(t, c, c.Replicas)
	child[0].Freeze()
	tool(t, false, "may only be paused", splitOf(c.Replicas, "--child-lost")...)
	child[0].Thaw()
	edge.await("GET {a}", "70")
}

func TestAChildOnARetiredVoterIsSplitAgain(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	dial(t, c.List(local.RESP))
	parent := follow(t, c, c.Replicas)
	tool(t, true, "", "members", "set", parent[0].Peer, "--http", c.Replicas[0].HTTP)
	tool(t, true, "now belong to "+c.Replicas[0].Peer, splitOf(parent)...)
	follow(t, c, c.Replicas)
	tool(t, true, "The split is done", splitOf(c.Replicas)...)
}

func TestASplitThatIsKilledAfterItsReleaseIsOnlyFinished(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	child := follow(t, c, c.Replicas)
	ctx, kill := context.WithCancel(localtest.Context(t))
	defer kill()
	parent := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.Replicas[0].HTTP})
	parent.ModifyResponse = func(r *http.Response) error { // so that the command learns of no way round
		body, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(strings.NewReader(strings.ReplaceAll(string(body), c.Replicas[0].HTTP, "")))
		r.Header.Del("Content-Length")
		return err
	}
	between := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/save") {
			kill()
		} else {
			parent.ServeHTTP(w, r)
		}
	}))
	defer between.Close()
	exec.CommandContext(ctx, localtest.Binary(t), "split", "--unpinned", "--watch", "200ms", "--http", between.Listener.Addr().String()).Run()

	standby := follow(t, c, c.Replicas)
	tool(t, false, "is unfinished", splitOf(c.Replicas, "--slots", "0-4095")...)
	tool(t, false, "is unfinished", splitOf(c.Replicas, "--to", standby[0].Peer)...)
	if out := tool(t, true, "/"+child[0].HTTP, splitOf(c.Replicas)...); strings.Contains(out, "now belong") {
		t.Errorf("it has split again:\n%s", out)
	}
	tool(t, true, "now belong", splitOf(c.Replicas)...)
}

func TestTheVotersAreNotMovedAwayFromASplitsTrial(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	voter := c.Replicas[0]
	move := []string{"members", "set", addFollower(t, c, voter).Peer, "--http", voter.HTTP}
	for _, step := range []string{stepCount, stepTry} {
		takeStep(t, voter, step)
		tool(t, false, "a split is under way", move...)
	}
	tool(t, true, "", splitOf(c.Replicas, "--undo")...)
	tool(t, true, "", move...)
}
