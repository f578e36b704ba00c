package account_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A story is commands at given times, with their replies. A line may end with | and the fields of the reply to show.
// After a change of a reply, run with -rewrite, and read the difference.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		store := accounttest.New()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			now := parseTime(t, d.CmdArgs[0].Key)
			for line := range strings.Lines(d.Input) {
				args, fields, _ := strings.Cut(line, "|")
				fmt.Fprintln(&out, pick(store.Do(now, strings.Fields(args)...), strings.Fields(fields)))
			}
			return out.String()
		})
	})
}

// parseTime takes Unix milliseconds, or a date.
func parseTime(t *testing.T, text string) int64 {
	if ms, err := strconv.ParseInt(text, 10, 64); err == nil {
		return ms
	}
	date, err := time.Parse(time.DateOnly, text)
	if err != nil {
		t.Fatal(err)
	}
	return date.UnixMilli()
}

func pick(reply command.Reply, fields []string) string {
	if len(fields) == 0 {
		return reply.String()
	}
	var shown []string
	for _, field := range fields {
		for name, value := range reply.Fields() {
			if name == field {
				shown = append(shown, name+"="+value.String())
			}
		}
	}
	return strings.Join(shown, " ")
}
