package share

import (
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

type guest struct {
	*Claim
	evicted int
}

func arrive(r *Room, ip string) *guest {
	g := &guest{}
	g.Claim = r.Claim(&net.TCPAddr{IP: net.ParseIP(ip)}, func() { g.evicted++ })
	return g
}

func TestAFloodEvictsOnlyItself(t *testing.T) {
	for name, flooder := range map[string]func(int) string{
		"one address":      func(int) string { return "192.0.2.66" },
		"one IPv6 network": func(i int) string { return fmt.Sprintf("2001:db8::%x", i) },
	} {
		for _, size := range []int{4, 1000} {
			r := NewRoom(0, size)
			slow := arrive(r, "192.0.2.1")
			slow.Hold(1)
			for i := range 20_000 {
				if !arrive(r, flooder(i)).Hold(1) {
					t.Fatal("a newcomer was refused")
				}
			}
			if slow.evicted > 0 {
				t.Errorf("a flood from %s evicted another address from a room of %d", name, size)
			}
		}
	}
}

// logInFrom makes an address familiar.
func logInFrom(t *testing.T, r *Room, ip string) {
	g := arrive(r, ip)
	if err := g.Trust(someUsers(t)[0], 0); err != nil {
		t.Fatal(err)
	}
	g.Close()
}

// Each of the flood's addresses holds less than a gateway that opens a pool, and soon all are newer.
func TestAFloodFromManyAddressesEvictsNoFamiliarOne(t *testing.T) {
	for _, size := range []int{16, 1000} {
		r := NewRoom(1, size)
		logInFrom(t, r, "192.0.2.1")
		var pool []*guest
		for range 4 {
			g := arrive(r, "192.0.2.1")
			g.Hold(1)
			pool = append(pool, g)
		}
		for i := range 3 * size {
			if !arrive(r, fmt.Sprintf("10.0.%d.%d", i/256, i%256)).Hold(1) {
				t.Fatal("a newcomer was refused")
			}
		}
		for i, g := range pool {
			if g.evicted > 0 {
				t.Errorf("connection %d of a familiar address was evicted from a room of %d", i, size)
			}
		}
	}
}

func TestAFloodFromAFamiliarAddressEvictsOnlyItself(t *testing.T) {
	for _, size := range []int{4, 1000} {
		for _, each := range []int{1, size - 1} { // in many claims, and in few large ones
			r := NewRoom(1, size)
			logInFrom(t, r, "192.0.2.66")
			slow := arrive(r, "192.0.2.1")
			slow.Hold(1)
			for range 3 * size {
				arrive(r, "192.0.2.66").Hold(each)
			}
			if slow.evicted > 0 {
				t.Errorf("claims of %d evicted another address from a room of %d", each, size)
			}
		}
	}
}

func TestAtOneAddressTheOldAndLargeGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRoom(0, 103)
		var guests []*guest
		for _, n := range []int{2, 100, 1} {
			g := arrive(r, "192.0.2.1")
			g.Hold(n)
			guests = append(guests, g)
			time.Sleep(time.Second)
		}
		for _, next := range []*guest{guests[1], guests[0], guests[2]} {
			newcomer := arrive(r, "192.0.2.1")
			if newcomer.Hold(103 - r.Stats().Held + 1); next.evicted != 1 {
				t.Fatalf("evicted: %d, %d, %d", guests[0].evicted, guests[1].evicted, guests[2].evicted)
			}
		}
	})
}

func TestStrangersNeverDecideWhoIsRefused(t *testing.T) {
	const size, spare = 20, 5
	user := someUsers(t)[0]
	rapid.Check(t, func(t *rapid.T) {
		r := NewRoom(size, spare)
		var guests []*guest
		holds, isTrusted, isClosed := map[*guest]int{}, map[*guest]bool{}, map[*guest]bool{}
		totals := func() (all, trusted int) {
			for g, n := range holds {
				if g.evicted > 1 || g.evicted > 0 && (isTrusted[g] || n == 0 && !isClosed[g]) {
					t.Fatalf("evicted %d times, holding %d; trusted: %t", g.evicted, n, isTrusted[g])
				}
				if g.evicted == 0 {
					all += n
				}
				if isTrusted[g] {
					trusted += n
				}
			}
			return all, trusted
		}
		for range 200 {
			if len(guests) == 0 || rapid.IntRange(0, 4).Draw(t, "arrives") == 0 {
				guests = append(guests, arrive(r, fmt.Sprint("192.0.2.", rapid.IntRange(1, 3).Draw(t, "address"))))
			}
			g := rapid.SampledFrom(guests).Draw(t, "guest")
			_, trusted := totals()
			alive := g.evicted == 0 && !isClosed[g]
			switch n := rapid.IntRange(-2, 8).Draw(t, "action"); n {
			case -2:
				g.Close()
				holds[g], isClosed[g] = 0, true
			case -1:
				want := alive && (isTrusted[g] || trusted+holds[g] <= size)
				if isTrusted[g] = g.Trust(user, 0) == nil; isTrusted[g] != want {
					t.Fatalf("trusted: %t", !want)
				}
			default:
				must := alive && (isTrusted[g] && trusted-holds[g]+n <= size || !isTrusted[g] && holds[g] == 0 && n <= spare)
				if g.Hold(n) {
					holds[g] = n
				} else if must {
					t.Fatalf("refused %d", n)
				}
			}
			all, trusted := totals()
			if s := r.Stats(); s.Held != all || s.ByStrangers != all-trusted || all > size+spare || trusted > size {
				t.Fatalf("%+v, but %d are held, %d by the trusted", s, all, trusted)
			}
		}
		for _, g := range guests {
			g.Close()
		}
		if len(r.strangers)+len(r.byParty)+len(r.byUser) > 0 {
			t.Fatal("the empty room remembers somebody")
		}
	})
}

// logIn returns how many of count new connections got in.
func logIn(r *Room, user *auth.User, most, count int) (admitted int) {
	for range count {
		if g := arrive(r, "192.0.2.1"); g.Hold(1) && g.Trust(user, most) == nil {
			admitted++
		} else {
			g.Close()
		}
	}
	return admitted
}

func TestAFullRoomEndsUpInEqualParts(t *testing.T) {
	r, users := NewRoom(600, 1), someUsers(t)
	for _, step := range []struct{ user, most, tries, admitted int }{
		{0, 0, 1000, 600}, // alone, it may have everything
		{1, 0, 10, 10},
		{0, 0, 1000, 0}, // and takes nothing back from a smaller one
		{1, 100, 1000, 90},
		{1, 0, 1000, 200},
		{2, 0, 1000, 200},
	} {
		if got := logIn(r, users[step.user], step.most, step.tries); got != step.admitted {
			t.Fatalf("%+v: %d were admitted", step, got)
		}
	}
	for _, user := range users {
		if held := r.byParty[user.Name()]; held != 200 {
			t.Errorf("%s holds %d", user.Name(), held)
		}
	}
}

func TestACrowdDoesNotEvictTheLoginThatIsBeingServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRoom(0, 50)
		crowd := func(served bool) {
			for range 200 {
				time.Sleep(time.Millisecond)
				g := arrive(r, "192.0.2.1")
				if !g.Hold(1) {
					t.Fatal("a newcomer was refused")
				}
				if served && g.BeginTurn() {
					g.EndTurn()
				}
			}
		}
		beginLogin := func() *guest {
			g := arrive(r, "192.0.2.1")
			g.Hold(1)
			g.BeginTurn()
			g.EndTurn()
			return g
		}
		first := beginLogin()
		if crowd(false); first.evicted > 0 {
			t.Error("it was evicted in the middle of its login")
		}
		time.Sleep(time.Second)
		if crowd(false); first.evicted == 0 {
			t.Error("it is sheltered for ever")
		}
		second := beginLogin()
		if crowd(true); second.evicted == 0 {
			t.Error("a flood of logins that never end is sheltered")
		}
	})
}
