package backup_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

func unwatched(done, total int) {}

// everyKind returns a backup with each kind of row.
func everyKind(t *testing.T) []byte {
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	client := connect(t, c.Replicas[0])
	const hour, year = 3_600_000, 365 * 86_400_000
	for _, command := range [][]any{
		{"SET", "a:budget", 100},
		{"TH.RESERVE", "a:budget", "call-1", 30, hour},
		{"SET", `a:"odd", key`, -5, "PXAT", 4_102_444_800_000},
		{"TH.ADD", "a:wide", 1<<63 - 1},
		{"TH.ADD", "a:wide", 1<<63 - 1},
		{"TH.WINDOW", "a:window", 7, 10, year},
		{"TH.TAKE", "a:bucket", 1, 1, hour},
		{"TH.ONCE", "a:id", hour, "INCR", "a:\xff"},
		{"SET", "b:other", 1},
	} {
		must(t, client.Do(t.Context(), command...).Err())
	}
	path, _ := save(t, c.Replicas[0])
	data, err := os.ReadFile(path)
	must(t, err)
	return data
}

func TestExport(t *testing.T) {
	t.Parallel()
	whole, soon := everyKind(t), regexp.MustCompile(`20\d\d-[-T:.0-9]+Z`)
	for export, want := range map[backup.Export]string{
		{Prefix: "a:"}: `key,kind,value,hold,expires
a:budget,counter,70,,
a:budget,hold,30,call-1,SOON
"a:""odd"", key",counter,-5,,2100-01-01T00:00:00.000Z
a:wide,counter,18446744073709551614,,
a:window,window,7,,SOON
a:bucket,bucket,,,SOON
` + "a:\xff,counter,1,,\n",
		{JSON: true}: `{"key":"a:budget","kind":"counter","value":70}
{"key":"a:budget","kind":"hold","value":30,"hold":"call-1","expires":"SOON"}
{"key":"a:\"odd\", key","kind":"counter","value":-5,"expires":"2100-01-01T00:00:00.000Z"}
{"key":"a:wide","kind":"counter","value":18446744073709551614}
{"key":"a:window","kind":"window","value":7,"expires":"SOON"}
{"key":"a:bucket","kind":"bucket","expires":"SOON"}
{"kind":"counter","value":1,"key_base64":"YTr/"}
{"key":"b:other","kind":"counter","value":1}
`,
	} {
		var out bytes.Buffer
		summary, err := export.Write(&out, bytes.NewReader(whole), unwatched)
		must(t, err)
		got := soon.ReplaceAll(out.Bytes(), []byte("SOON"))
		if !slices.Equal(sortedLines(got), sortedLines([]byte(want))) || summary.Keys != 7 || summary.Holds != 1 {
			t.Errorf("%+v gave %s:\n%s", export, summary, got)
		}
	}
}

// stream is a backup of one empty chunk, with checksums that are all right,
// and with its digest off by the given amount.
func stream(t *testing.T, digestError uint64) []byte {
	var out bytes.Buffer
	writer, err := checkpoint.BeginBackup(&out, checkpoint.Cut{ID: 1}, 1)
	must(t, err)
	must(t, writer.Add(nil))
	must(t, writer.End(writer.Digest()+digestError))
	return out.Bytes()
}

func TestOnlyAWholeBackupReplacesTheLastOne(t *testing.T) {
	whole, last := stream(t, 0), []byte("yesterday's")
	flipped := slices.Clone(whole)
	flipped[len(flipped)-1] ^= 1
	for name, c := range map[string]struct{ sent, kept []byte }{
		"whole":        {whole, whole},
		"cut":          {whole[:len(whole)-1], last},
		"flipped":      {flipped, last},
		"wrong digest": {stream(t, 1), last},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(c.sent) }))
		defer server.Close()
		dir := t.TempDir()
		path := filepath.Join(dir, "backup")
		must(t, os.WriteFile(path, last, 0o600))

		_, err := backup.Save(t.Context(), status.Client{}, []string{server.Listener.Addr().String()}, path, unwatched)
		kept, _ := os.ReadFile(path)
		if files, _ := os.ReadDir(dir); (err == nil) != (name == "whole") || !bytes.Equal(kept, c.kept) || len(files) != 1 {
			t.Errorf("%s: error %v, files %v, kept %q", name, err, files, kept)
		}
	}
}

func TestSaveAsksAgainIfOnlyTheEndIsMissing(t *testing.T) {
	t.Parallel()
	const endBytes = 4 + 8 + 8
	whole := everyKind(t)
	for refusals, wantSaved := range map[int32]bool{2: true, 3: false} {
		var asked atomic.Int32
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost && asked.Add(1) <= refusals {
				w.Write(whole[:len(whole)-endBytes])
				http.NewResponseController(w).Flush()
				panic(http.ErrAbortHandler)
			}
			w.Write(whole)
		}))
		_, err := backup.Save(t.Context(), status.Client{}, []string{replica.Listener.Addr().String()}, filepath.Join(t.TempDir(), "backup"), unwatched)
		if replica.Close(); (err == nil) != wantSaved {
			t.Errorf("after %d refusals: %v", refusals, err)
		}
	}
}

func TestAnExportHasWhatIsHeldOfAnAllowance(t *testing.T) {
	t.Parallel()
	c, long := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds}), "a:"+string(bytes.Repeat([]byte("x"), 300))
	client := connect(t, c.Replicas[0])
	for _, command := range [][]any{
		{"TH.PLAN", "SET", "pro", "ALLOWANCE", 100},
		{"SET", "a:paid", 50},
		{"TH.HOLD", "call", 3_600_000, "SPEND", "a:paid", 120, "PLAN", "pro", "SPEND", long, 70, "PLAN", "pro", "SPEND", "b:other", 5, "PLAN", "pro"},
	} {
		must(t, client.Do(t.Context(), command...).Err())
	}
	path, _ := save(t, c.Replicas[0])
	data, err := os.ReadFile(path)
	must(t, err)
	var out bytes.Buffer
	_, err = backup.Export{Prefix: "a:"}.Write(&out, bytes.NewReader(data), unwatched)
	must(t, err)
	got := regexp.MustCompile(`20\d\d-[-T:.0-9]+Z`).ReplaceAll(out.Bytes(), nil)
	want := "key,kind,value,hold,expires\na:paid,counter,30,,\na:paid,hold,120,call,\n" + long + ",hold,70,call,\n"
	if !slices.Equal(sortedLines(got), sortedLines([]byte(want))) {
		t.Errorf("got:\n%s", got)
	}
}
