package events

import "testing"

func TestAFeedThatShrinksBeforeItsFirstEventLeavesNoHead(t *testing.T) {
	f, saved := NewFeed(1024), map[string]bool{}
	save := func(name, value []byte) { saved[string(name)] = len(value) > 0 }
	for _, bytes := range []int64{4096, 1024} {
		f.Resize(bytes)
		f.Barrier(0, save)
		f.SaveLoose(save)
		if has := saved[string(rune(recordHead))]; has != (bytes > 1024) {
			t.Errorf("at %d bytes, that a head is saved is %v", bytes, has)
		}
	}
}
