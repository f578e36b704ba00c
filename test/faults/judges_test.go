package faults

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"
)

func TestWhoMustAnswerAndWhoMustNot(t *testing.T) {
	everyone := allReplicas | setOf(edge)
	for name, c := range map[string]struct {
		now        situation
		majorities []set
		mute       set
	}{
		"calm":        {situation{}, []set{allReplicas}, 0},
		"two down":    {situation{down: setOf(0, 1)}, []set{setOf(2, 3, 4)}, setOf(0, 1)},
		"three down":  {situation{down: setOf(0, 1, 2)}, nil, everyone},
		"partition":   {situation{cut: between(setOf(0, 1), setOf(2, 3, 4))}, []set{setOf(2, 3, 4)}, setOf(0, 1)},
		"unheard":     {situation{cut: oneWay(setOf(0), allReplicas&^1)}, []set{setOf(1, 2, 3, 4)}, setOf(0)},
		"deaf":        {situation{cut: oneWay(allReplicas&^1, setOf(0))}, []set{setOf(1, 2, 3, 4)}, setOf(0)},
		"bridge":      {situation{cut: between(setOf(0, 1), setOf(3, 4))}, []set{setOf(0, 1, 2), setOf(2, 3, 4)}, 0},
		"bridge down": {situation{cut: between(setOf(0, 1), setOf(3, 4)), down: setOf(2)}, nil, everyone},
		"empty third": {situation{down: setOf(0, 1), barred: setOf(2)}, nil, everyone},
		"maybe third": {situation{down: setOf(0, 1), doubtful: setOf(2)}, nil, setOf(0, 1)},
	} {
		if majorities, mute := c.now.majorities(), c.now.mute(); !slices.Equal(majorities, c.majorities) || mute != c.mute {
			t.Errorf("%s: majorities %v and mute %v, want %v and %v", name, majorities, mute, c.majorities, c.mute)
		}
	}
}

func TestMonitorObjects(t *testing.T) {
	objections := 0
	m := monitor{usual: leastBounds, digests: map[string]*sighting{}, broken: func(string, ...any) { objections++ }}
	for i, step := range []struct {
		see     func()
		objects int
	}{
		{func() { m.sawDigest(0, "7", "aa"); m.sawDigest(1, "7", "aa"); m.sawDigest(1, "8", "bb") }, 0},
		{func() { m.sawDigest(2, "7", "ab") }, 1},
		{func() { m.sawUsage("r", maxDiskBytes, maxMemoryBytes) }, 0},
		{func() { m.sawUsage("r", maxDiskBytes+1, 0) }, 1},
		{func() { m.sawUsage("r", 0, maxMemoryBytes+1) }, 1},
	} {
		objections = 0
		if step.see(); objections != step.objects {
			t.Errorf("step %d: %d objections, want %d", i, objections, step.objects)
		}
	}
}

// The cut direction is that of the replies, on a connection that replica 0 dialled.
func TestCutHoldsOneDirectionUntilHealed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	n, err := newNetwork(slices.Repeat([]string{listener.Addr().String()}, replicas))
	if err != nil {
		t.Fatal(err)
	}
	defer n.Close()
	n.setCut(oneWay(setOf(1), setOf(0)), false)
	near, err := net.Dial("tcp", n.via[0][1])
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()

	arrives := func(conn net.Conn, within time.Duration) bool {
		conn.SetReadDeadline(time.Now().Add(within))
		_, err := io.ReadFull(conn, make([]byte, 1))
		return err == nil
	}
	near.Write([]byte{1})
	far.Write([]byte{1})
	if !arrives(far, timeout) || arrives(near, 100*time.Millisecond) {
		t.Fatal("the cut was not one way")
	}
	if n.setCut(links{}, false); !arrives(near, timeout) {
		t.Fatal("the held byte never came")
	}
}
