package native

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
)

func TestTheRosterListsWhoIsConnected(t *testing.T) {
	s := &Server{Backend: mirror{}, Browser: mirror{}, Ready: server.Ready, Buffers: share.NewPool(1 << 20)}
	edge, hostile := frame.Program{Version: "v1.1", Edge: "edge0:7379"}, frame.Program{Version: "\x1b[2J", Edge: strings.Repeat("é", 1000)}
	var leave []func()
	for i, p := range []frame.Program{edge, edge, hostile, {}} {
		conn, served := serve(t, s, everyone)
		// Not by Open, which would make the text harmless itself.
		var hello wire.Writer
		hello.Bytes([]byte(p.Version))
		hello.Bytes([]byte(p.Edge))
		hello.Int(i + 1)
		go conn.Write(frame.Append(frame.Append(nil, frame.Hello, hello, frame.Version), frame.Ping, nil))
		for frames, k := frame.NewReader(conn), frame.Hello; k != frame.Pong; {
			var err error
			if k, _, err = frames.Next(); err != nil {
				t.Fatal(err)
			}
		}
		leave = append(leave, func() { conn.Close(); <-served })
	}
	name := everyone.Name()
	want := []Caller{{name, frame.Program{Version: "?[2J", Edge: strings.Repeat("?", frame.MaxNameBytes/2)}, 1, 0}, {name, frame.Program{Version: "unknown"}, 1, 0}, {name, edge, 2, 0}}
	if got := s.Roster.Callers(); !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	for _, hangUp := range leave {
		hangUp()
	}
	if len(s.Roster.byUser) > 0 {
		t.Errorf("with nobody connected it holds %v", s.Roster.byUser)
	}
}

func TestOneUserCannotFillTheRoster(t *testing.T) {
	var r Roster
	for i := range 3 * maxUserPrograms {
		r.add("mallory", frame.Program{Version: fmt.Sprint(i)})
	}
	r.add("edge", frame.Program{Version: "v1", Edge: "edge0:7379"})
	callers := r.Callers()
	if len(callers) != maxUserPrograms+2 || !slices.Contains(callers, Caller{"edge", frame.Program{Version: "v1", Edge: "edge0:7379"}, 1, 0}) {
		t.Errorf("it lists %d callers, which end with %v", len(callers), callers[len(callers)-2:])
	}
}

func TestAClientCountsOnceAndBecomesSteady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r Roster
		for _, instance := range []uint64{1, 1, 2} {
			r.add("gateway", frame.Program{Instance: instance})
		}
		time.Sleep(timeouts.SteadyCaller)
		r.add("gateway", frame.Program{Instance: 3})
		if got := r.Callers()[0]; got.Connections != 3 || got.Steady != 2 {
			t.Errorf("it lists %+v", got)
		}
	})
}
