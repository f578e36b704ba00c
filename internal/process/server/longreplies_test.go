package server_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// longKeys is how many keys of each length the pipelines go round.
const longKeys = 40

func bulk(text string) string { return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text) }

// loadLongValues stores strings of 4,000 bytes under mid:N, and of the greatest length under max:N.
func loadLongValues(t *testing.T, p *local.Process) (mid, longest string) {
	mid, longest = strings.Repeat("m", 4000), strings.Repeat("x", command.MaxValueBytes)
	client := connect(t, p)
	for i := range longKeys {
		must(t, insist(t, client, "SET", fmt.Sprint("mid:", i), mid))
		must(t, insist(t, client, "SET", fmt.Sprint("max:", i), longest))
	}
	return bulk(mid), bulk(longest)
}

// pipeIn sends a request so many times, with a key's number for each #, and wants the same replies to each.
// Only a loader that is alone need not declare its patience.
func pipeIn(t *testing.T, addr, request, want string, times int, alone bool) {
	conn := say(t, addr, "")
	if !alone {
		io.WriteString(conn, "TH.DEADLINE 0\r\n")
		reply := make([]byte, len("+OK\r\n"))
		if _, err := io.ReadFull(conn, reply); string(reply) != "+OK\r\n" {
			t.Errorf("its declaration got %q, %v", reply, err)
			return
		}
	}
	go conn.Write(requestsOf(request, times))
	in, got := bufio.NewReader(conn), make([]byte, len(want))
	for i := range times {
		if n, err := io.ReadFull(in, got); string(got[:n]) != want {
			t.Errorf("reply %d is %.200q, %v", i, got[:n], err)
			return
		}
	}
}

// pipeInUndeclared is for loaders that run at once and declare nothing. Those may be refused, but each request
// must get either its own replies or the refusal, in its turn.
func pipeInUndeclared(t *testing.T, addr, request, want string, times int) {
	conn, err := workload.Dial(t.Context(), addr, "", "")
	if err != nil {
		t.Error(err)
		return
	}
	defer conn.Close()
	go conn.Send(requestsOf(request, times), localtest.Timeout)
	for i := range times {
		var replies, last string
		for range 1 + strings.Count(request, "\r\n") {
			reply, err := conn.Receive()
			if err != nil {
				t.Errorf("reply %d is lost: %v", i, err)
				return
			}
			replies, last = replies+string(reply), string(reply)
		}
		if replies != want && !strings.HasPrefix(last, "-TRYAGAIN") {
			t.Errorf("reply %d is %.200q", i, replies)
			return
		}
	}
}

func requestsOf(request string, times int) (text []byte) {
	for i := range times {
		text = append(text, strings.ReplaceAll(request, "#", fmt.Sprint(i%longKeys))+"\r\n"...)
	}
	return text
}

func TestPipelinesOfLongRepliesAreSlowedAndLoseNone(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	replica := startSmall(t, local.Config{Replicas: 1}).Replicas[0]
	// An edge's writes keep their replies in its session, for which the least bounds have too little room.
	edge := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Binary: localtest.PlainBinary(t)}).Edges[0]
	loadLongValues(t, replica)
	mid, longest := loadLongValues(t, edge)
	pipelines := []struct {
		name, request, want string
		loaders, times      int
	}{
		{"GET", "GET mid:#", mid, 1, 1000},
		{"GET by many", "GET mid:#", mid, 8, 600},
		{"GET of the longest", "GET max:#", longest, 1, 600},
		{"GET of one key", "GET max:0", longest, 1, 2000},
		{"MGET", "MGET max:# mid:#", "*2\r\n" + longest + mid, 1, 600},
		{"EXPIRE", "EXPIRE mid:# 1000", ":1\r\n", 1, 1000},
		{"a script", `EVAL "redis.call('TH.ADD', KEYS[1], 1) return redis.call('GET', KEYS[2])" 2 n:# mid:#`, mid, 2, 600},
		{"a transaction", "MULTI\r\nTH.ADD n:# 1\r\nGET mid:#\r\nEXEC", "+OK\r\n+QUEUED\r\n+QUEUED\r\n*2\r\n+OK\r\n" + mid, 2, 600},
	}
	for _, pipeline := range pipelines {
		for _, p := range []*local.Process{replica, edge} {
			t.Run(pipeline.name+" at "+p.Name, func(t *testing.T) {
				var loaders sync.WaitGroup
				for range pipeline.loaders {
					loaders.Go(func() { pipeIn(t, p.Addr, pipeline.request, pipeline.want, pipeline.times, pipeline.loaders == 1) })
				}
				loaders.Wait()
			})
		}
	}
	// These come last, since they could cost a lone loader its patience.
	for _, pipeline := range pipelines {
		for _, p := range []*local.Process{replica, edge} {
			if pipeline.loaders == 1 {
				continue
			}
			t.Run(pipeline.name+", undeclared, at "+p.Name, func(t *testing.T) {
				var loaders sync.WaitGroup
				for range pipeline.loaders {
					loaders.Go(func() { pipeInUndeclared(t, p.Addr, pipeline.request, pipeline.want, pipeline.times) })
				}
				loaders.Wait()
			})
		}
	}
	checkPeak(t, replica, leastMemoryMiB)
}

func TestLongRepliesThatAreNeverReadStayInsideTheBound(t *testing.T) {
	t.Parallel()
	replica := startSmall(t, local.Config{Replicas: 1}).Replicas[0]
	_, longest := loadLongValues(t, replica)
	var requests []byte
	for i := range longKeys {
		requests = fmt.Appendf(requests, "GET max:%d\r\nEVAL \"return redis.call('GET', KEYS[1])\" 1 max:%[1]d\r\n", i)
	}
	hoard(t, replica.Addr, 10, "", requests, 100)
	hoard(t, replica.Addr, 10, "", bytes.Repeat([]byte("EVAL \"return ('x'):rep(48000)\" 0\r\n"), longKeys), 100)
	pipeIn(t, replica.Addr, "GET max:#", longest, 100, true)
	checkPeak(t, replica, leastMemoryMiB)
}
