package account_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func do(s *accounttest.Store, now int64, line string) command.Reply {
	return s.Do(now, strings.Fields(line)...)
}

func words(line string) [][]byte { return bytes.Fields([]byte(line)) }

func TestASpenderWhoFillsATotalMakesNoCallFree(t *testing.T) {
	for _, meter := range []string{"tokens", "units", "cost"} {
		s := accounttest.New()
		do(s, 0, "th.account set acme every 1000 allowance 100")
		for i := range 1001 {
			do(s, 0, fmt.Sprintf("th.end acme/spender e%d %s %d", i, meter, account.MaxAmount))
		}
		served := 0
		for i := range 20 {
			if v, ok := account.VerdictOf(do(s, 1000, fmt.Sprintf("th.begin acme/ann c%d cost 20 tokens 1 units 1", i))); !ok {
				t.Fatalf("after %s, a begin fails", meter)
			} else if v.Granted {
				served++
				if reply := do(s, 1000, fmt.Sprintf("th.end acme/ann c%d cost 20 tokens 1 units 1", i)); reply.String() != "1" {
					t.Fatalf("after %s, an end gets %v", meter, reply)
				}
			}
		}
		if want := map[string]int{"tokens": 5, "units": 5}[meter]; served != want {
			t.Errorf("after %s, an allowance of 100 has served %d calls of 20, and not %d", meter, served, want)
		}
	}
}

func TestInFormat10ACommandThatWouldPassTheLargestSumChangesNothing(t *testing.T) {
	s, most := accounttest.New(), strconv.Itoa(account.MaxAmount)
	s.Format = format.Ten
	do(s, 0, "th.account set acme")
	for _, form := range []string{"th.end acme/lab e%d cost ", "th.begin acme/lab b%d units ", "th.grant acme g%d "} {
		for i := range 1000 {
			if reply := do(s, 0, fmt.Sprintf(form, i)+most); reply.Code() != 0 {
				t.Fatalf("%q, number %d: %v", form, i, reply)
			}
		}
		before, _ := s.Reloaded()
		if reply := do(s, 5, fmt.Sprintf(form, 1000)+"1"); reply.Code() != command.CodeErr || !maps.EqualFunc(s.Records, before.Records, bytes.Equal) {
			t.Errorf("%q beyond the sum gives %v, and must change no record", form, reply)
		}
	}
}

func TestThereAreAtMostAThousandTiers(t *testing.T) {
	s := accounttest.New()
	for i := range account.MaxTiers + 1 {
		if reply := do(s, 0, fmt.Sprint("th.tier set t", i)); (reply.Code() != 0) != (i == account.MaxTiers) {
			t.Fatalf("tier %d: %v", i, reply)
		}
	}
	if reply := do(s, 0, "th.tier set t0 calls 1"); reply.Code() != 0 {
		t.Errorf("one that is there cannot be changed: %v", reply)
	}
}

// A group may lack a tier that another one names. That must not lift its limits.
func TestAnAccountWhoseTierIsMissingIsNotServed(t *testing.T) {
	s := accounttest.New()
	do(s, 0, "th.tier set free requests/day 0")
	do(s, 0, "th.account set acme tier free")
	delete(s.Tiers, "free")
	s, _ = s.Reloaded()
	if reply := do(s, 0, "th.charge acme"); !reply.IsTierMissing() {
		t.Errorf("got %v", reply)
	}
}

var gateway = []string{
	"th.tier set key requests/second 10000 tokens/minute 1000000000 calls 50000",
	"th.tier set team members key cost/period 1000000000000 tokens/day 500000000000",
	"th.tier set pro members team allowance 10000000 requests/minute 10000000 tokens/minute 20000000000 calls 1000000",
}

func TestWhatARequestTouchesIsSmall(t *testing.T) {
	s := accounttest.New()
	for _, line := range append(gateway, "th.account set acme tier pro", "th.begin acme/lab/key a tokens 5", "th.end acme/lab/key a cost 5") {
		do(s, 0, line)
	}
	most := map[account.Kind]int{account.KindCustomer: 336, account.KindLevel: 200, account.KindCall: 16}
	for name, value := range s.Records {
		if len(value) > most[account.KindOf([]byte(name))] {
			t.Errorf("%v takes %d bytes", name, len(value))
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, line := range append(gateway, "th.charge a/b id c cost 5 left", "th.end a b ifopen units 1", "th.grant a b 5 expires 9", "th.tier list", "th.account set a every month tier -") {
		var c account.Command
		if err := account.Parse(&c, words(line)); err != nil {
			f.Fatal(err)
		}
		f.Add([]byte(c.Append(nil)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var c, again account.Command
		if c.Decode(encoded) != nil {
			return
		}
		if err := again.Decode(c.Append(nil)); err != nil || !slices.Equal(again.Append(nil), c.Append(nil)) {
			t.Fatalf("%+v comes back as %+v: %v", c, again, err)
		}
		s := accounttest.New()
		do(s, 0, "th.account set a overdraft 9 cost/second 3")
		if reply := s.Apply(encoded, account.Moment{Now: 7}); !reply.Valid() {
			t.Fatalf("%+v gets %v", c, reply)
		}
		if _, err := s.Reloaded(); err != nil {
			t.Fatalf("after %+v: %v", c, err)
		}
	})
}

func TestOnlyAnEndThatDoesSomethingKeepsItsReceiptForLong(t *testing.T) {
	for inForce, afterRelease := range map[format.Number]string{format.Ten: "0", format.Eleven: "2"} {
		s := accounttest.New()
		s.Format = inForce
		const start = 1_000_000
		do(s, start, "th.account set acme allowance 100 keep 86400000")
		do(s, start, "th.begin acme open")
		for _, end := range []string{"open", "paid cost 1", "refused"} {
			do(s, start, "th.end acme "+end)
		}
		if got := do(s, start+29_000, "th.begin acme refused"); got.Code() != command.CodeErr {
			t.Errorf("in format %d, a begin that follows its release gets %s", inForce, got)
		}
		for id, want := range map[string]string{"open": "0", "paid": "0", "refused": afterRelease} {
			if got := do(s, start+40_000, "th.end acme "+id).String(); got != want {
				t.Errorf("in format %d, a late repeat of the end of %q gets %s", inForce, id, got)
			}
		}
	}
}

func TestTheReleasesOfRefusedCallsTakeBoundedRoom(t *testing.T) {
	s := accounttest.New()
	const now, calls = 1_000_000, 1000
	do(s, now, "th.account set acme allowance 0")
	for i := range calls {
		do(s, now, fmt.Sprint("th.begin acme ", i, " cost 1"))
		do(s, now, fmt.Sprint("th.end acme ", i))
	}
	knownbug.Expect(t, "K131", "records are kept", func() error {
		if len(s.Records) >= calls {
			return fmt.Errorf("%d records are kept", len(s.Records))
		}
		return nil
	})
}
