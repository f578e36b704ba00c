package edge

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/script/library"
)

// serveScripts serves a library to two tenants, a gateway that may act for both, and an admin. It returns how to log in.
func serveScripts(t *testing.T, scripts *library.Library) (login func(user string) *Edge) {
	const secret = "a secret that is long enough"
	text := "users:\n"
	for name, rights := range map[string]string{
		"root":    "role: admin",
		"gateway": "role: spend, prefixes: ['acme:', 'globex:']",
		"acme":    "role: spend, prefixes: ['acme:']",
		"globex":  "role: spend, prefixes: ['globex:']",
	} {
		text += fmt.Sprintf("- {name: %s, %s, secret_sha256: ['%x']}\n", name, rights, sha256.Sum256([]byte(secret)))
	}
	path := filepath.Join(t.TempDir(), "users.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	users, err := auth.LoadUsers(path)
	if err != nil {
		t.Fatal(err)
	}
	address := serve(t, submittest.New(submittest.Options{}), always, resp.Config{Scripts: scripts, Users: users})
	return func(user string) *Edge {
		e := start(t, uplink.Config{Replicas: []string{address}, Credentials: func() (string, string, error) { return user, secret, nil }})
		waitUntilUsable(t, e)
		return e
	}
}

// fetches reports whether a client gets a source for its hash, when it claims to ask for a user.
func fetches(t *testing.T, client *Edge, claimed string, source []byte) bool {
	_, ok := client.FetchScript(t.Context(), claimed, []byte(script.HashOf(source).String()))
	return ok
}

func TestAScriptsHashDoesNotGiveAwayItsSource(t *testing.T) {
	scripts := new(library.Library)
	login := serveScripts(t, scripts)
	acme, globex, gateway, root := login("acme"), login("globex"), login("gateway"), login("root")
	direct, relayed := []byte("return 'direct'"), []byte("return 'relayed'")
	acme.SpreadScript(t.Context(), submit.ScriptNews{User: "acme", Source: direct})
	gateway.SpreadScript(t.Context(), submit.ScriptNews{User: "acme", Source: relayed})
	for _, source := range [][]byte{direct, relayed} {
		if _, ok := scripts.Get("globex", script.HashOf(source)); !ok {
			t.Errorf("another tenant cannot call %q", source)
		}
		if fetches(t, globex, "globex", source) || fetches(t, globex, "acme", source) {
			t.Errorf("another tenant has read %q", source)
		}
		if !fetches(t, acme, "acme", source) || !fetches(t, gateway, "globex", source) || !fetches(t, root, "root", source) {
			t.Errorf("%q is kept from its sender, or from one who may act for that", source)
		}
		if globex.SpreadScript(t.Context(), submit.ScriptNews{User: "globex", Source: source}); !fetches(t, globex, "globex", source) {
			t.Errorf("%q is kept from a tenant who has sent it too", source)
		}
	}
}

// An edge fetches with its own rights, whoever asks it.
func TestAnEdgeDoesNotGiveAwayASourceThatItHasFetched(t *testing.T) {
	login, source := serveScripts(t, new(library.Library)), []byte("return 1")
	login("acme").SpreadScript(t.Context(), submit.ScriptNews{User: "acme", Source: source})
	edges := &library.Library{Fetch: login("gateway").FetchScript}
	if _, ok := edges.Find(t.Context(), "globex", []byte(script.HashOf(source).String())); !ok {
		t.Error("another tenant cannot call the script")
	}
	if fetches(t, serveScripts(t, edges)("globex"), "globex", source) {
		t.Error("another tenant has read the script")
	}
}

func TestUsersWhomOnlyTheirEdgeKnowsHaveRoomOfTheirOwnForScripts(t *testing.T) {
	gateway, source := serveScripts(t, new(library.Library))("gateway"), []byte("return 1")
	if gateway.SpreadScript(t.Context(), submit.ScriptNews{User: "light", Source: source}); !fetches(t, gateway, "light", source) {
		t.Fatal("the script was not loaded")
	}
	for i := range 100 {
		gateway.SpreadScript(t.Context(), submit.ScriptNews{User: "heavy", Source: fmt.Appendf(nil, "return %30000d", i)})
	}
	if !fetches(t, gateway, "light", source) {
		t.Error("the light user's only script is gone")
	}
}

func TestAClientThatMakesUpUsersPushesOutOnlyItsOwnScripts(t *testing.T) {
	login, source := serveScripts(t, new(library.Library)), fmt.Appendf(nil, "return %40000d", 1)
	acme, globex := login("acme"), login("globex")
	acme.SpreadScript(t.Context(), submit.ScriptNews{User: "acme", Source: source})
	for i := range 100 {
		globex.SpreadScript(t.Context(), submit.ScriptNews{User: fmt.Sprint("made-up", i), Source: fmt.Appendf(nil, "return %30000d", i)})
	}
	if !fetches(t, acme, "acme", source) {
		t.Error("another user's only script is gone")
	}
}

// A limiter that gets NOSCRIPT twice gives up, where a plain command would have waited out the stall.
func TestScriptsWaitForAReplicaAsLongAsACommandWould(t *testing.T) {
	source := []byte("return 1")
	for name, succeeds := range map[string]func(*Edge, *library.Library) bool{
		"a load": func(e *Edge, replicas *library.Library) bool {
			e.SpreadScript(t.Context(), submit.ScriptNews{User: "ann", Source: source})
			_, ok := replicas.Get("ann", script.HashOf(source))
			return ok
		},
		"a fetch": func(e *Edge, replicas *library.Library) bool {
			replicas.Add("ann", source)
			return fetches(t, e, "ann", source)
		},
	} {
		var ready atomic.Bool
		ready.Store(true)
		replicas := new(library.Library)
		e := start(t, uplink.Config{Replicas: []string{serve(t, submittest.New(submittest.Options{}), ready.Load, resp.Config{Scripts: replicas})}})
		uplink.Await(t.Context(), e.Uplink.Ready)
		ready.Store(false)
		uplink.Await(t.Context(), func() bool { return !e.Uplink.Ready() })
		began := time.Now()
		time.AfterFunc(100*time.Millisecond, func() { ready.Store(true) })
		if !succeeds(e, replicas) && time.Since(began) < timeouts.DefaultDeadline {
			t.Errorf("%s gave up after %v", name, time.Since(began))
		}
	}
}

// edgeOfLibraries returns an edge that has heard from a replica for each.
func edgeOfLibraries(t *testing.T, libraries ...*library.Library) *Edge {
	var addresses []string
	for _, l := range libraries {
		addresses = append(addresses, serve(t, submittest.New(submittest.Options{}), always, resp.Config{Scripts: l}))
	}
	e := start(t, uplink.Config{Replicas: addresses})
	isUnheard := func(l session.LinkStats) bool { return l.Health > session.Silent }
	for deadline := time.Now().Add(20 * time.Second); slices.ContainsFunc(e.Stats().Links, isUnheard); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("some replicas are never reached")
		}
	}
	return e
}

// The first replica has restarted since the script was loaded.
func TestAReplicaThatLacksAScriptDoesNotSpeakForTheOthers(t *testing.T) {
	source, loaded := []byte("return 1"), new(library.Library)
	loaded.Add("ann", source)
	if e := edgeOfLibraries(t, new(library.Library), loaded, loaded); !fetches(t, e, "ann", source) {
		t.Error("a script that most replicas have is not found")
	}
}

func TestAMissingScriptDoesNotWaitForAFrozenReplica(t *testing.T) {
	frozen := &library.Library{Fetch: func(context.Context, string, []byte) ([]byte, bool) {
		<-t.Context().Done()
		return nil, false
	}}
	e := edgeOfLibraries(t, new(library.Library), new(library.Library), frozen)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, ok := e.FetchScript(ctx, "ann", []byte(script.HashOf(nil).String())); ok || ctx.Err() != nil {
		t.Errorf("it is found: %t; %v", ok, ctx.Err())
	}
}
