//go:build linux

package main

import (
	"regexp"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestAWrongAnswerIsNoticed(t *testing.T) {
	for name, places := range map[string][2]int64{"a stale one": {2, 1}, "a lost count": {2, 2}, "a double charge": {2, 4}, "": {3, 2}} {
		var w window
		if err := w.check(w.begin(), 1); err != nil {
			t.Fatal(err)
		}
		second, third := w.begin(), w.begin()
		if err := w.check(second, places[0]); err != nil {
			t.Fatal(err)
		}
		if err := w.check(third, places[1]); (err == nil) != (name == "") {
			t.Errorf("%q, with the places %v: %v", name, places, err)
		}
	}
}

func TestEveryInterfaceAnswersRightly(t *testing.T) {
	longtest.Mark(t)
	*binary, *rate, *callers, *length = localtest.PlainBinary(t), 200, 4, 100*time.Millisecond
	if err := timeAll(regexp.MustCompile(""), true); err != nil {
		t.Error(err)
	}
}
