package faults

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestAProcessOutlivesTheReaderOfItsLog(t *testing.T) {
	cluster, pipes := startWithPipedLogs(t)
	for _, pipe := range pipes {
		syscall.Close(pipe)
	}
	if err := failOver(t, cluster); err != nil {
		t.Error(err)
	}
}

func TestAReplicaDoesNotWaitForTheReaderOfItsLog(t *testing.T) {
	cluster, pipes := startWithPipedLogs(t)
	for _, pipe := range pipes {
		defer syscall.Close(pipe)
		for err := error(nil); !errors.Is(err, syscall.EAGAIN); {
			_, err = syscall.Write(pipe, []byte{'\n'})
		}
	}
	if err := failOver(t, cluster); err != nil {
		t.Fatal(err)
	}
	for _, p := range cluster.Processes() {
		if p.Running() {
			syscall.Kill(p.PID(), syscall.SIGTERM)
		}
		if !soon(func() bool { return !p.Running() }) {
			t.Errorf("%s does not end when it is asked to", p.Name)
		}
	}
}

// startWithPipedLogs returns the only reader of each process's log. It can write too, and never blocks.
func startWithPipedLogs(t *testing.T) (cluster *local.Cluster, pipes []int) {
	cluster = localtest.New(t, local.Config{Binary: binary(t), Replicas: 3, Edges: 1})
	for _, p := range cluster.Processes() {
		file := p.LogPath
		defer func() { p.LogPath = file }() // whoever quoted the log from the pipe would wait for ever
		p.LogPath += ".pipe"
		if err := syscall.Mkfifo(p.LogPath, 0o600); err != nil {
			t.Fatal(err)
		}
		pipe, err := syscall.Open(p.LogPath, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		pipes = append(pipes, pipe)
	}
	if err := cluster.Start(localtest.Context(t)); err != nil {
		t.Fatal(err)
	}
	return cluster, pipes
}

// failOver kills the coordinator, which gives the others something to log. All of them must then take a write.
func failOver(t *testing.T, cluster *local.Cluster) error {
	var coordinator int
	if !soon(func() bool {
		coordinator = slices.IndexFunc(cluster.Replicas, func(p *local.Process) bool { return user{}.info(t.Context(), p.Addr)["coordinator"] == "1" })
		return coordinator >= 0
	}) {
		return errors.New("no replica coordinates")
	}
	cluster.Replicas[coordinator].Kill()
	for _, p := range slices.Delete(cluster.Processes(), coordinator, coordinator+1) {
		if !soon(func() bool { return !p.Running() || takesAWrite(t, p) }) {
			return fmt.Errorf("%s takes no write", p.Name)
		} else if !p.Running() {
			return fmt.Errorf("%s has ended", p.Name)
		}
	}
	return nil
}

func takesAWrite(t *testing.T, p *local.Process) bool {
	conn, err := user{}.dial(t.Context(), p.Addr)
	if err != nil {
		return false
	}
	defer conn.Close()
	replies, err := exchange(conn, witnessTimeout, [][]string{{"INCR", "a"}})
	return err == nil && replies[0][0] == ':'
}

func soon(done func() bool) bool {
	for deadline := time.Now().Add(2 * timeout); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
