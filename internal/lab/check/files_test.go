package check

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"
)

func writeRecord(t *testing.T, uncertainty time.Duration, ops []Op) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "record")
	recorder, err := CreateRecord(path, uncertainty)
	if err != nil {
		t.Fatal(err)
	}
	var block Block
	for _, op := range ops {
		if block.AddOp(op); block.Full() {
			recorder.Write(&block)
		}
	}
	recorder.Write(&block)
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestGroupsStayWholeAcrossFilesAndShards(t *testing.T) {
	var parts [2][]Op
	for i := range 200 {
		r := recipe{
			verbs: []string{"TH.ALL", "TH.DEBIT", "TH.ADD"}, keys: []string{"a" + strconv.Itoa(i), "b" + strconv.Itoa(i)},
			start: 30, most: 5, ops: 20, conns: 4, overlap: 3, lostShare: 0.05,
		}
		for _, op := range r.recording(rand.New(rand.NewPCG(uint64(i), 0))) {
			parts[op.Conn%2] = append(parts[op.Conn%2], op)
		}
	}
	paths := []string{writeRecord(t, 0, parts[0]), writeRecord(t, 0, parts[1])}
	report, err := Files(t.Context(), paths, FileOptions{ShardOps: 100})
	if err != nil || report.Err() != nil || report.Commands != 200*24 || report.Keys != 400 {
		t.Fatalf("%+v, %v", report, err)
	}
	if report, _ = Files(t.Context(), paths[1:], FileOptions{ShardOps: 100}); !errors.Is(report.Err(), ErrWrong) {
		t.Fatalf("half of the recording: %v", report.Err())
	}
}

func TestUncertainClocksExcuseOnlyThatMuch(t *testing.T) {
	write := writeRecord(t, 0, story("10 11 1 | SET k 1 | OK"))
	for uncertainty, want := range map[time.Duration]error{2 * time.Millisecond: ErrWrong, 4 * time.Millisecond: nil} {
		read := writeRecord(t, uncertainty, story("14 15 1 | GET k | nil"))
		if report, err := Files(t.Context(), []string{write, read}, FileOptions{}); err != nil || !errors.Is(report.Err(), want) {
			t.Errorf("within %v: %v, %v", uncertainty, report.Err(), err)
		}
	}
}

func TestAnUnfinishedRecordIsRefused(t *testing.T) {
	path := writeRecord(t, 0, story("10 11 1 | SET k 1 | OK"))
	whole, _ := os.ReadFile(path)
	for length := range whole {
		os.WriteFile(path, whole[:length], 0o600)
		if _, err := Files(t.Context(), []string{path}, FileOptions{}); err == nil {
			t.Fatalf("accepted %d bytes of %d", length, len(whole))
		}
	}
}

func TestASearchEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	endless := FileOptions{Options: Options{Patience: math.MaxInt}}
	if _, err := Files(ctx, []string{writeRecord(t, 0, oddSumOfEvenAdds())}, endless); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
}
