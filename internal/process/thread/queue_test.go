package thread

import (
	"runtime"
	"testing"
)

// A lost wake-up makes this hang. Each item is put just as its taker is about to wait.
func TestQueueLosesNoItemAndNoWakeUp(t *testing.T) {
	const items = 2000
	for _, prompt := range []bool{false, true} {
		q, taken := NewQueue[int](4, prompt), make(chan int, 1)
		go func() {
			defer close(taken)
			for item, ok := q.Take(); ok; item, ok = q.Take() {
				taken <- item
			}
		}()
		for i := range items {
			q.Put(i)
			for len(taken) == 0 {
				runtime.Gosched()
			}
			if got := <-taken; got != i {
				t.Fatalf("took %d, not %d", got, i)
			}
		}
		q.Put(items)
		q.Close()
		if got := <-taken; got != items {
			t.Errorf("closing lost the last item: took %d", got)
		}
		if got, more := <-taken; more {
			t.Errorf("took %d after the end", got)
		}
	}
}
