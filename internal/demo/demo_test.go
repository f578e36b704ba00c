package demo

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/local/localtest"
)

func TestTheDemoPasses(t *testing.T) {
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
