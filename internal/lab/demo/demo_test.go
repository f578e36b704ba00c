package demo

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestTheDemoPasses(t *testing.T) {
	longtest.Mark(t)
	var out strings.Builder
	err := Run(t.Context(), Config{Binary: localtest.Binary(t), Rate: 500, Seconds: 9, Keys: 2000, Out: &out, Redraw: true})
	text := out.String()
	last := text[max(0, strings.LastIndex(text, wrapOff)):]
	if err != nil {
		t.Fatalf("%v\n%s", err, last)
	}
	for want, times := range map[string]int{"killed": 2, "votes again": 2, "PASS": 3} {
		if strings.Count(last, want) != times {
			t.Errorf("want %q %d times in\n%s", want, times, last)
		}
	}
	if !strings.Contains(text, "down") {
		t.Error("the display never showed a replica down")
	}
}

func TestTheVerdictCountsOnlyCommandsThatRan(t *testing.T) {
	var out strings.Builder
	d := &demo{Config: Config{Out: &out}, screen: newScreen(&out, false), record: filepath.Join(t.TempDir(), "recording")}
	recorder, err := check.CreateRecord(d.record, 0)
	if err != nil {
		t.Fatal(err)
	}
	var block check.Block
	for i, reply := range []string{"-TRYAGAIN busy\r\n", "-LOADING wait\r\n", "+OK\r\n", "-TRYAGAIN busy\r\n", "+OK\r\n"} {
		block.AddOp(check.Op{Args: []string{"SET", "k", "1"}, Reply: reply, Call: int64(2 * i), Return: int64(2*i + 1)})
	}
	recorder.Write(&block)
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	if err := d.judgeRecording(t.Context()); err != nil || !strings.Contains(out.String(), " of 2 commands ") {
		t.Errorf("two of five tries ran, and it says %q, %v", out.String(), err)
	}
}
