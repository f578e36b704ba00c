package status

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
)

func running(id int, inForce, newest format.Number, peers ...replica.PeerStatus) Answer {
	r := voter(id, 1, peers...)
	r.Format, r.NewestFormat = inForce, newest
	return Answer{Report: r}
}

func TestHowFarAnUpgradeHasGot(t *testing.T) {
	const (
		partly = "format 5 is in force; 2 of 3 replicas are seen to have format 6"
		ready  = `the upgrade is not finished: format 5 is in force, so commands behave as in the release before, with its known wrong answers, and a roll back is still possible; to finish it, run "tallyhouse activate 6"`
	)
	silent := Answer{Err: errors.New("refused")}
	for _, c := range []struct {
		answers     []Answer
		line        string
		activatable format.Number
	}{
		{[]Answer{running(0, 5, 5), running(1, 5, 5), running(2, 0, 5)}, "format 5 is in force", 0},
		{[]Answer{running(0, 5, 6), running(1, 5, 5), running(2, 5, 6)}, partly, 0},
		{[]Answer{running(0, 5, 6), running(1, 5, 6, replica.PeerStatus{ID: 2, NewestFormat: 6}), silent}, partly, 0},
		{[]Answer{running(0, 5, 6), running(1, 5, 6, replica.PeerStatus{ID: 2, NewestFormat: 6, Reachable: true}), silent}, ready, 6},
		{[]Answer{running(0, 5, 6), running(1, 6, 6), running(2, 5, 6)}, "format 6 is in force", 0},
	} {
		if v := Combine(c.answers).Versions; !slices.Equal(v.Lines, []string{c.line}) || v.Activatable != c.activatable {
			t.Errorf("got %q and %d, want %q and %d", v.Lines, v.Activatable, c.line, c.activatable)
		}
	}
}

func TestEachCallerIsShownOnce(t *testing.T) {
	answers := []Answer{running(0, 5, 5), running(1, 5, 5), running(2, 5, 5)}
	for id, a := range answers {
		add := func(user, version, edge string, connections int) {
			a.Report.Callers = append(a.Report.Callers, native.Caller{User: user, Program: frame.Program{Version: version, Edge: edge}, Connections: connections})
		}
		for i := id; i < 10; i++ {
			add("edge", "v2", fmt.Sprint("e", i), 1)
		}
		add("edge", "v1", "late", 1)
		add("ann", "v1", "", 1000+id)
		add("bob", "v1", "", 1)
	}
	want := []string{
		"edges at version v1: late (user edge)", "Go clients at version v1: 1,003",
		"edges at version v2: e0, e1, e2, e3, e4, e5, e6, e7, and 2 more (user edge)", "format 5 is in force",
	}
	if got := Combine(answers).Versions.Lines; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestNobodyPassesForAnotherUsersEdgeOrFloodsTheLines(t *testing.T) {
	a := running(0, 5, 5)
	add := func(user, version, edge string) {
		a.Report.Callers = append(a.Report.Callers, native.Caller{User: user, Program: frame.Program{Version: version, Edge: edge}, Connections: 1})
	}
	add("edge", "v1", "real")
	for i := range 500 {
		add("mallory", "v1", fmt.Sprint("fake", i))
		add("mallory", fmt.Sprint("w", i), "fake")
		add("mallory", fmt.Sprint("x", i), "")
	}
	lines := Combine([]Answer{a}).Versions.Lines
	if len(lines) > 10 || lines[0] != "edges at version v1: real (user edge)" {
		t.Errorf("there are %d lines, which start with %q", len(lines), lines[0])
	}
}

func TestAnActivationWhoseAnswerIsLostMayYetComeIntoForce(t *testing.T) {
	for _, c := range []struct {
		answer http.HandlerFunc
		warned bool
	}{
		{func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, true},
		{func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }, true},
		{func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusConflict) }, false},
	} {
		server := httptest.NewServer(c.answer)
		err := Client{}.activateAt(t.Context(), server.Listener.Addr().String(), 7)
		if err == nil || strings.Contains(err.Error(), "may yet come into force") != c.warned {
			t.Errorf("got %v; want a warning: %v", err, c.warned)
		}
		server.Close()
	}
}
