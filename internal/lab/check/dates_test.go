package check

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
)

// stalledCalls is one group of keys of the workload "plans", recorded on a host that stalled for seconds.
func stalledCalls(t *testing.T) (ops []Op) {
	file, err := os.Open("testdata/stalled-calls.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(text).Decode(&ops)
	}
	if err != nil {
		t.Fatal(err)
	}
	return ops
}

func TestCallsOfAStalledHostAreDecidedByTheirDates(t *testing.T) {
	ops, options := stalledCalls(t), Options{Patience: 2000}
	if report := Recording(ops, options); report.Err() != nil {
		t.Errorf("%.300s", report.Err())
	}
	closed := &ops[slices.IndexFunc(ops, func(op Op) bool { return op.Args[0] == "TH.CLOSE" })]
	closed.Reply = strings.Replace(closed.Reply, ":9999", ":9998", 1)
	if report := Recording(ops, options); report.Err() == nil {
		t.Error("it passed with a wrong balance")
	}
}
