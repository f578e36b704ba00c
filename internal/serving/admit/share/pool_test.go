package share

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
)

func someUsers(t *testing.T) (all []*auth.User) {
	users := authtest.Users(t)
	for _, name := range []string{"reader", "gateway", "admin"} {
		user, err := users.AuthenticateHeader(authtest.Bearer(name))
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, user)
	}
	return all
}

func TestEachUserLeavesAThirdHoweverItOverdraws(t *testing.T) {
	pool := NewPool(2700)
	for i, user := range someUsers(t) {
		portion, want := pool.For(user), []int{1800, 600, 200}[i]
		if portion.Take(want+1) || !portion.Take(want) {
			t.Fatalf("user %d may not take exactly %d", i, want)
		}
		if portion.Overdraw(10_000); portion.Free() != -10_000 {
			t.Errorf("user %d has %d free", i, portion.Free())
		}
	}
}

func TestWithoutUsersThePoolIsNotDivided(t *testing.T) {
	if !NewPool(100).For((*auth.Users)(nil).Anonymous()).Take(100) {
		t.Error("the only user did not get everything")
	}
}

func TestAPoolCountsExactly(t *testing.T) {
	users := someUsers(t)
	rapid.Check(t, func(t *rapid.T) {
		pool, held, total := NewPool(100), map[*auth.User]int{}, 0
		for range 100 {
			user := rapid.SampledFrom(users).Draw(t, "user")
			n := rapid.IntRange(-held[user], 60).Draw(t, "bytes")
			if n < 0 || rapid.Bool().Draw(t, "overdraws") {
				pool.For(user).Overdraw(n)
			} else if !pool.For(user).Take(n) {
				continue
			}
			held[user], total = held[user]+n, total+n
			if pool.Taken() != total || pool.taken.Load() >= pool.size || pool.For(user).owed.Load() < 0 {
				t.Fatalf("%d are held, but the pool says %d, of which %d are not owed", total, pool.Taken(), pool.taken.Load())
			}
		}
	})
}
