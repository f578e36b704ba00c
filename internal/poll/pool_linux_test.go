package poll

import (
	"slices"
	"testing"
	"time"
)

// heldPool has one worker, which the test plays itself.
func heldPool() *pool { return &pool{maxWorkers: 1, workers: 1, byUser: map[string]*share{}} }

func TestUsersHaveEqualTimeOnThePool(t *testing.T) {
	c, costs := heldPool(), map[string]time.Duration{"crowd": slice / 50, "costly": slice, "few": slice / 50}
	for user, connections := range map[string]int{"crowd": 4000, "costly": 100, "few": 2} {
		for range connections {
			c.post(&task{user: user}, 0)
		}
	}
	used, last := map[string]time.Duration{}, ""
	for range 2000 {
		next := c.take(last, costs[last], 0)
		last = next.user
		used[last] += costs[last]
		c.post(next, 0)
	}
	times := []time.Duration{used["crowd"], used["costly"], used["few"]}
	if slices.Max(times)-slices.Min(times) > 2*slice {
		t.Errorf("they ran for %v", used)
	}
}

func TestRepliesGoFirstAndStarveNoRequest(t *testing.T) {
	c, answered := heldPool(), new(task)
	for range 100 {
		c.post(new(task), 0)
	}
	answered.woken.Store(true)
	c.post(answered, 0)
	order := ""
	for range 10 {
		if c.take("", 0, 0) == answered {
			order += "w"
			c.post(answered, 0)
		} else {
			order += "r"
		}
	}
	if order != "wwwwrwwwwr" {
		t.Errorf("a busy writer and 100 readers ran in the order %s", order)
	}
}
