package backup_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
)

// sending returns the addresses of replicas that each send something for a backup, and counts the requests.
func sending(t *testing.T, backups ...[]byte) (addrs []string, asked *atomic.Int32) {
	asked = new(atomic.Int32)
	for _, sent := range backups {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				io.WriteString(w, `{"cluster": "one"}`)
				return
			}
			asked.Add(1)
			w.Write(sent)
		}))
		t.Cleanup(server.Close)
		addrs = append(addrs, server.Listener.Addr().String())
	}
	return addrs, asked
}

// namedPipe returns the path of one, and all that its reader gets.
func namedPipe(t *testing.T) (path string, got <-chan []byte) {
	path, read := filepath.Join(t.TempDir(), "pipe"), make(chan []byte, 1)
	must(t, syscall.Mkfifo(path, 0o600))
	go func() { data, _ := os.ReadFile(path); read <- data }()
	return path, read
}

func TestABackupStreamsIntoANamedPipe(t *testing.T) {
	whole := stream(t, 0)
	addrs, _ := sending(t, nil, whole) // one that sends nothing spoils nothing
	path, got := namedPipe(t)
	saved := make(chan error, 1)
	go func() {
		_, err := backup.Save(t.Context(), status.Client{}, addrs, path, unwatched)
		saved <- err
	}()
	var err error
	select {
	case err = <-saved:
	case <-time.After(30 * time.Second):
		t.Fatal("it hangs, as if it had opened the pipe to read an earlier backup")
	}
	if info, _ := os.Stat(path); err != nil || info.Mode().Type() != os.ModeNamedPipe {
		t.Fatalf("it gave %v, and left %v", err, info.Mode())
	}
	if data := <-got; !bytes.Equal(data, whole) {
		t.Errorf("the reader got %q", data)
	}
}

func TestABackupWhoseReaderStallsEndsAtTheFirstSignal(t *testing.T) {
	addrs, asked := sending(t, stream(t, 0))
	r, w, err := os.Pipe()
	must(t, err)
	defer r.Close()
	defer w.Close()
	w.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	w.Write(make([]byte, 4<<20)) // which leaves the pipe full

	ctx := localtest.Context(t)
	cmd := exec.CommandContext(ctx, localtest.PlainBinary(t), "backup", "-", "--http", addrs[0])
	cmd.Stdout = w
	must(t, cmd.Start())
	for asked.Load() == 0 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(100 * time.Millisecond) // for it to reach the write
	must(t, cmd.Process.Signal(syscall.SIGTERM))
	if err := cmd.Wait(); err == nil || ctx.Err() != nil {
		t.Errorf("it gave %v, and the test's wait %v", err, ctx.Err())
	}
}

func TestAStreamThatBreaksOffFailsAndGetsNoSecondBackup(t *testing.T) {
	whole := stream(t, 0)
	addrs, asked := sending(t, whole[:len(whole)-1], whole)
	path, got := namedPipe(t)
	_, err := backup.Save(t.Context(), status.Client{}, addrs, path, unwatched)
	if err == nil || !strings.Contains(err.Error(), "not a whole backup") || asked.Load() != 1 {
		t.Fatalf("after %d requests it gave %v", asked.Load(), err)
	}
	if _, err := backup.Verify(bytes.NewReader(<-got), unwatched); err == nil {
		t.Error("what the reader got passes for a backup")
	}
}

func TestAFileIsBegunAgainForTheNextReplica(t *testing.T) {
	whole, dir := stream(t, 0), t.TempDir()
	addrs, _ := sending(t, append(stream(t, 1), "and more"...), whole)
	file, link := filepath.Join(dir, "file"), filepath.Join(dir, "link")
	must(t, os.WriteFile(file, nil, 0o600))
	must(t, os.Symlink(file, link))
	_, err := backup.Save(t.Context(), status.Client{}, addrs, link, unwatched)
	if kept, _ := os.ReadFile(file); err != nil || !bytes.Equal(kept, whole) {
		t.Errorf("it gave %v, and the link's file holds %q", err, kept)
	}
}

func TestABadDestinationIsFoundBeforeAnyReplicaWorks(t *testing.T) {
	addrs, asked := sending(t, stream(t, 0), stream(t, 0))
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "file"), nil, 0o600))
	must(t, os.Symlink("unmounted/backup", filepath.Join(dir, "link")))
	for path, cause := range map[string]string{
		dir + "/link":           "link to unmounted/backup, which does not exist",
		dir + "/missing/backup": "missing does not exist",
		dir + "/file/backup":    "not a directory",
		dir:                     "it is a folder",
		"":                      "empty",
	} {
		_, err := backup.Save(t.Context(), status.Client{}, addrs, path, unwatched)
		if err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "replica") || asked.Load() > 0 {
			t.Errorf("%q gave %v, after %d requests", path, err, asked.Load())
		}
	}
}

func TestAFullDestinationBlamesNoReplica(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	addrs, asked := sending(t, stream(t, 0), stream(t, 0))
	_, err := backup.Save(t.Context(), status.Client{}, addrs, "/dev/full", unwatched)
	if err == nil || !strings.HasPrefix(err.Error(), "cannot write the backup") || asked.Load() != 1 {
		t.Errorf("it gave %v, after %d requests", err, asked.Load())
	}
}

func TestABackupGoesThroughStandardOutputAndInput(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	p := c.Replicas[0]
	must(t, connect(t, p).Set(t.Context(), "budget", 7, 0).Err())
	streams := [][]byte{tallyhouse(t, "backup", "-", "--http", p.HTTP), tallyhouse(t, "backup", "/dev/stdout", "--json", "--http", p.HTTP)}
	p.Kill()
	for _, sent := range append(streams, tallyhouse(t, "backup", "-", "--salvage", p.Dir)) {
		must(t, p.Wipe())
		restore := exec.Command(p.Binary, "restore", "--whole-store", "-", "--id=0", "--peers", p.Peer, "--data", p.Dir)
		restore.Stdin = bytes.NewReader(sent)
		if out, err := restore.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		must(t, c.Start(localtest.Context(t)))
		if got := connect(t, p).Get(t.Context(), "budget"); got.Val() != "7" {
			t.Errorf("the restored cluster gave %v", got)
		}
	}
}
