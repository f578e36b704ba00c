package check

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
)

// PrintProgress is a FileOptions.Progress that prints a line every two seconds.
func PrintProgress(w io.Writer) func(stage string, done, total int64) {
	last := time.Now()
	return func(stage string, done, total int64) {
		if time.Since(last) < 2*time.Second {
			return
		}
		if last = time.Now(); total > 0 {
			fmt.Fprintf(w, "%s: %d of %d commands\n", stage, done, total)
		} else {
			fmt.Fprintf(w, "%s: %d commands\n", stage, done)
		}
	}
}

// ShowKey prints the recorded commands that name a key or a customer, in the order in which they were sent.
func ShowKey(w io.Writer, paths []string, key string) error {
	var ops []Op
	for _, path := range paths {
		err := ReadRecord(path, func(op Op) {
			if slices.Contains(op.Args, key) || accountcheck.Customer(op.Args) == key {
				ops = append(ops, op)
			}
		})
		if err != nil {
			return err
		}
	}
	slices.SortStableFunc(ops, func(a, b Op) int { return cmp.Compare(a.Call, b.Call) })
	for _, op := range ops {
		fmt.Fprintln(w, op)
	}
	return nil
}
