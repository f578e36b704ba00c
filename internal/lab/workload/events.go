package workload

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"time"
)

// Feed is what a consumer of events saw while the traffic was sent.
type Feed struct {
	// Kinds counts the events.
	Kinds map[string]int64 `json:"kinds"`
	Pages int64            `json:"pages"`
	// DroppedPages said that events may be missing. Repeats are events that did not follow the last one of their group, which is wrong.
	DroppedPages int64 `json:"dropped_pages"`
	Repeats      int64 `json:"repeats"`

	cursor string
	last   map[string]int64
}

func (f *Feed) String() string {
	return fmt.Sprintf("%v in %d pages, of which %d said dropped", f.Kinds, f.Pages, f.DroppedPages)
}

const eventsEvery = 250 * time.Millisecond

var (
	pageHead  = regexp.MustCompile(`^\*8\s+\$6\s+cursor\s+\S+\s+(\S+)\s+\$7\s+dropped\s+:(\d)\s+\$4\s+more\s+:(\d)`)
	eventHead = regexp.MustCompile(`\$2\r\nid\s+\S+\s+(\w+)\.(\d+)\s+\$7\s+time_ms\s+\S+\s+\$4\s+kind\s+\S+\s+(\w+)`)
)

// followEvents reads each page through the next address, until stop is called. That returns nil unless Config.Events is set.
func (r *run) followEvents(ctx context.Context) (stop func() *Feed) {
	if !r.Events {
		return func() *Feed { return nil }
	}
	ctx, cancel := context.WithCancel(ctx)
	f, done := &Feed{Kinds: map[string]int64{}, cursor: "now", last: map[string]int64{}}, make(chan struct{})
	go func() {
		defer close(done)
		for turn := 0; ctx.Err() == nil; turn++ {
			if more := f.take(r.readEvents(ctx, r.Addresses[turn%len(r.Addresses)], f.cursor)); !more {
				time.Sleep(eventsEvery)
			}
		}
	}()
	return func() *Feed {
		cancel()
		<-done
		return f
	}
}

// readEvents returns nil if no reply comes.
func (r *run) readEvents(ctx context.Context, address, cursor string) (page []byte) {
	c, err := r.open(ctx, address)
	if err != nil {
		return nil
	}
	defer c.Close()
	if c.Send(AppendCommand(nil, "TH.EVENTS", cursor, "COUNT", "1000"), time.Second) == nil {
		page, _ = c.Receive()
	}
	return page
}

func (f *Feed) take(page []byte) (more bool) {
	head := pageHead.FindSubmatch(page)
	if head == nil {
		return false
	}
	f.cursor, f.Pages, f.DroppedPages = string(head[1]), f.Pages+1, f.DroppedPages+bit(head[2][0] == '1')
	for _, event := range eventHead.FindAllSubmatch(page, -1) {
		group := string(event[1])
		number, _ := strconv.ParseInt(string(event[2]), 10, 64)
		f.Repeats += bit(number <= f.last[group])
		f.last[group] = number
		f.Kinds[string(event[3])]++
	}
	return head[3][0] == '1'
}
