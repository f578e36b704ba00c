package groups

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// consume reads a page at a time from each client in turn, until it has so many events.
func consume(t *testing.T, q *client.EventQuery, count int, clients ...*client.Client) (seen []string, dropped bool) {
	t.Helper()
	for ctx, turn := localtest.Context(t), 0; len(seen) < count; turn++ {
		page, err := clients[turn%len(clients)].Events(ctx, *q)
		if time.Sleep(10 * time.Millisecond); errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil {
			continue
		}
		must(t, err)
		for _, e := range page.Events {
			seen = append(seen, strings.TrimSpace(fmt.Sprint(e.Kind, " ", e.Key, " ", e.Hold)))
		}
		q.Cursor, dropped = page.Cursor, dropped || page.Dropped
	}
	slices.Sort(seen)
	return seen, dropped
}

func wantEvents(t *testing.T, q *client.EventQuery, want string, wantDropped bool, clients ...*client.Client) {
	t.Helper()
	if got, dropped := consume(t, q, 1+strings.Count(want, ","), clients...); strings.Join(got, ", ") != want || dropped != wantDropped {
		t.Errorf("got %q, dropped: %v; want %s", got, dropped, want)
	}
}

func TestOneCursorFollowsEveryGroupThroughARestartAndARestore(t *testing.T) {
	c := localtest.Start(t, threeGroups(1))
	edge, clients := connect(t, c.Edges[0]), []*client.Client{dial(t, c.Edges[0].Addr), dial(t, c.List(local.RESP))}
	for _, tag := range tags {
		edge.expect("SET "+tag+" 5", "OK", "TH.DEBIT "+tag+" 6", "[0 5]")
	}
	q := client.EventQuery{Count: 1}
	wantEvents(t, &q, "refused {a}, refused {b}, refused {c}", false, clients...)

	folder := filepath.Join(t.TempDir(), "backup")
	tool(t, true, "slots", "backup", folder, "--http", c.Edges[0].HTTP)
	edge.expect("TH.RESERVE {a} h 1 50", "[1 4]", "TH.ADD {b} -9", "OK", "TH.DEBIT {c} 5", "[1 0]")
	c.Kill()
	must(t, c.Start(localtest.Context(t)))
	wantEvents(t, &q, "exhausted {b}, exhausted {c}, lapsed {a} h", false, clients...)

	config := threeGroups(1)
	config.Backup = folder
	wantEvents(t, &q, "refused {a}, refused {b}, refused {c}", true, dial(t, localtest.Start(t, config).Edges[0].Addr))
}

func TestEventsKeepToTheUsersPrefixes(t *testing.T) {
	const secret = "a-secret-that-is-long-enough"
	dir, config := t.TempDir(), threeGroups(1)
	users, secretFile := filepath.Join(dir, "users.yaml"), filepath.Join(dir, "secret")
	must(t, os.WriteFile(secretFile, []byte(secret), 0o600))
	must(t, os.WriteFile(secretFile+"2", []byte(secret+"2"), 0o600))
	must(t, os.WriteFile(users, []byte("users:\n  - {name: ops, role: admin, secret_file: secret}\n"+
		"  - {name: ann, role: read, prefixes: ['a:', 'c:'], secret_file: secret2}\n"), 0o600))
	config.ServeFlags, config.EdgeFlags = append(config.ServeFlags, "--users", users), []string{"--user", "ops", "--secret-file", secretFile, "--users", users}
	c := localtest.Start(t, config)
	ops := connectAs(t, c.Edges[0], "ops", secret)
	ops.expect("TH.DEBIT b:hidden 1", "[0 0]", "TH.SLIDE c:k 2 1 1000", "[0 1 -1 0]", "SET a:k 5", "OK", "TH.RESERVE a:k hidden 1 1", "[1 4]")
	ops.await("TH.EVENTS 0 PREFIX a:", "hidden")

	ann := connectAs(t, c.Edges[0], "ann", secret+"2")
	ann.expect("TH.EVENTS 0 PREFIX b:", "NOPERM", "TH.EVENTS 7", "ERR the cursor", "TH.EVENTS 0 COUNT", "ERR 'COUNT'", "TH.EVENTS 0 COUNT 0", "ERR the count", "TH.EVENTS 0 ONLY x", "ERR only")
	request, _ := http.NewRequestWithContext(t.Context(), "GET", "http://"+c.Edges[0].HTTP+"/v1/events", nil)
	request.SetBasicAuth("ann", secret+"2")
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	var page any
	must(t, json.NewDecoder(response.Body).Decode(&page))
	for _, shown := range []string{ann.ask("TH.EVENTS 0"), fmt.Sprint(page)} {
		if strings.Contains(shown, "hidden") || !strings.Contains(shown, "a:k") || !strings.Contains(shown, "c:k") {
			t.Errorf("ann is shown %s", shown)
		}
	}
	for _, list := range []string{c.Edges[0].Addr, c.List(local.RESP)} {
		native, err := client.Dial(localtest.Context(t), strings.Split(list, ","), client.WithPassword("ann", secret+"2"))
		must(t, err)
		wantEvents(t, &client.EventQuery{}, "lapsed a:k, limited c:k", false, native)
		if _, err := native.Events(t.Context(), client.EventQuery{Prefix: "b"}); !errors.Is(err, client.ErrDenied) {
			t.Errorf("another's prefix gets %v", err)
		}
		native.Close()
	}
}

func TestTheFeedGrowsOnceItIsHalfFull(t *testing.T) {
	c := localtest.Start(t, local.Config{Replicas: 3, ServeFlags: []string{"--max-disk=512MiB", "--max-memory=512MiB"}})
	replica, q := connect(t, c.Replicas[0]), client.EventQuery{Count: 1000}
	clients := []*client.Client{dial(t, c.Replicas[1].Addr), dial(t, c.Replicas[2].Addr)}
	// Each round is a third of the first size. A slow host may drop some before the feed has grown.
	var cursors []string
	for round := range 50 {
		for i := range 200 {
			replica.await(fmt.Sprintf("TH.DEBIT %0400d 1", 200*round+i), "[0 0]")
		}
		consume(t, &q, 200, clients...)
		if cursors = append(cursors, q.Cursor); round >= 4 {
			if _, dropped := consume(t, &client.EventQuery{Cursor: cursors[round-4]}, 1, clients...); !dropped {
				return
			}
		}
	}
	t.Error("the feed never keeps four rounds")
}
