package events

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestNoFloodOfOtherEventsPushesAnAlertOut(t *testing.T) {
	const barriers, alertsAtEach = 20, 10
	for _, flood := range []Kind{Refused, Lapsed, Limited} {
		for _, prefixes := range []int{1, 100} {
			f, saved := NewFeed(256<<10), disk{}
			for barrier := range barriers {
				for i := range 3000 {
					f.Note(&Event{Kind: flood, Time: command.Time(i), Key: fmt.Append(nil, i%prefixes, ":a", barrier, ".", i)})
					if i%(3000/alertsAtEach) == 0 {
						f.Note(&Event{Kind: Threshold + Kind(barrier%2), Time: command.Time(i), Key: fmt.Append(nil, "0:z", barrier, ".", i)})
					}
				}
				f.Barrier(0, saved.save)
				f = saved.restart(t, f, 0)
			}
			if p := read(t, f, Query{Filter: Filter{Prefix: []byte("0:z")}, Count: MaxCount}); len(p.Events) != barriers*alertsAtEach {
				t.Errorf("%d of %d alerts are left among %v events under %d prefixes", len(p.Events), barriers*alertsAtEach, flood, prefixes)
			}
		}
	}
}

func TestAFloodOfAlertsLeavesRoomForOthersAndIsToldOfItsLoss(t *testing.T) {
	f := NewFeed(64 << 10)
	for barrier := range 50 {
		for i := range 1000 {
			f.Note(&Event{Kind: Exhausted, Key: fmt.Append(nil, "flood:", barrier, ".", i)})
		}
		f.Note(&Event{Kind: Refused, Key: fmt.Append(nil, "quiet:", barrier)})
		f.Barrier(0, disk{}.save)
	}
	if p := read(t, f, Query{Filter: Filter{[]byte("quiet:"), Budgets}, Count: 99}); len(p.Events) != 50 || p.Dropped {
		t.Errorf("the quiet tenant has %d events; dropped: %v", len(p.Events), p.Dropped)
	}
	if p := read(t, f, Query{Filter: Filter{[]byte("flood:"), Budgets}, Count: 99}); !p.Dropped {
		t.Error("the flood's consumer is not told of its loss")
	}
}

func TestAKeysAlertsKeepTheirPlacesAmongItsOtherEvents(t *testing.T) {
	for _, step := range []command.Time{0, 1} {
		f, want := NewFeed(64<<10), []Kind{Lapsed, Threshold, Refused, Exhausted}
		for i, kind := range want {
			f.Note(&Event{Kind: kind, Time: step * command.Time(i), Key: []byte("k")})
		}
		f.Barrier(0, disk{}.save)
		var got []Kind
		for _, e := range read(t, f, Query{Count: 9}).Events {
			got = append(got, e.Kind)
		}
		if !slices.Equal(got, want) {
			t.Errorf("events that are %d ns apart come as %v", step, got)
		}
	}
}

func TestAChildGoesOnInItsParentsFormat(t *testing.T) {
	f := NewFeed(64 << 10)
	f.AlertsShareRoom = true
	if f.Forget(disk{}.save, false); !f.AlertsShareRoom {
		t.Error("it would save pages that version 0.3 cannot read")
	}
}
