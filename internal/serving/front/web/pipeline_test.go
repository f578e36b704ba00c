package web

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/web/httpd"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestTheWaitBehindAConnectionsOwnRequestsCountsOnlyUnderANamedDeadline(t *testing.T) {
	const work = 500 * time.Millisecond
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	loop := poll.Start()
	defer loop.Close()
	type dates struct{ age, ageOfID time.Duration }
	seen := make(chan dates, 3)
	note := func(r *http.Request, user *auth.User) (any, error) {
		head, _ := onceHead(r.Header, user, 60_000)
		cmd := command.Command(append(head, command.Op{Kind: command.KindDel, Key: []byte("k")}.Append(nil)...))
		age := ask.Terms(dated(r, user, cmd), user).Age
		seen <- dates{age, age + cmd.Lead()}
		return nil, nil
	}
	server := httpd.NewServer(httpd.Config{
		IsQuick: func(*http.Request) bool { return false }, Loop: loop, Log: slog.New(slog.DiscardHandler),
		Places: share.NewRoom(10, 0), Bytes: share.NewRoom(1<<20, 0),
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/slow" {
				time.Sleep(work)
				return
			}
			nobody, _ := Callers(nil, r)
			withDeadline(r, nobody[0], note)
		}),
	})
	defer server.Close()
	go server.Serve(poll.Watch(port))

	client, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	heads := []string{"GET /slow HTTP/1.1", "GET / HTTP/1.1", "GET / HTTP/1.1\r\nIdempotency-Key: a", "GET / HTTP/1.1\r\n" + deadlineHeader + ": 60000", ""}
	io.WriteString(client, strings.Join(heads, "\r\nHost: h\r\n\r\n"))
	replies := bufio.NewReader(client)
	for range 4 {
		if _, err := http.ReadResponse(replies, nil); err != nil {
			t.Fatal(err)
		}
	}
	plain := <-seen
	withID := <-seen
	named := <-seen
	if named.age-plain.age < work/2 || named.age-withID.age < work/2 {
		t.Errorf("the ages are %v, %v with an id, and %v under a deadline", plain.age, withID.age, named.age)
	}
	if withID.ageOfID < work {
		t.Errorf("the id is dated only %v back", withID.ageOfID)
	}
}
