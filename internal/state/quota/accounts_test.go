package quota

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

func onAccount(line string, args ...any) command.Command {
	c, err := accounttest.Parse(strings.Fields(fmt.Sprintf(line, args...))...)
	if err != nil {
		panic(err)
	}
	return c.Append(nil)
}

// tellAccounts takes lines of the form "ms command => the start of its reply". A barrier has only its time.
func tellAccounts(t *testing.T, m *Machine, story string) {
	t.Helper()
	for line := range strings.Lines(strings.TrimSpace(story)) {
		var ms int64
		fmt.Sscan(line, &ms)
		_, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		if words, want, isCommand := strings.Cut(rest, " => "); !isCommand {
			m.Barrier(at(ms))
			m.SweepAll()
		} else if got := apply(m, onAccount("%s", words), at(ms)).String(); !strings.HasPrefix(got, want) {
			t.Fatalf("%q gives %s", line, got)
		}
	}
}

func listAccounts(m *Machine, l command.Listing, now command.Time) (items []command.Reply, names []string) {
	for more := true; more; more = l.Cursor != 0 {
		var page [][]byte
		l.Cursor, page = m.Browser.List(l, now)
		for _, item := range page {
			_, rest, _ := command.Reply(item).Next()
			name, _, _ := rest.Next()
			items, names = append(items, item), append(names, string(name.Bytes))
		}
	}
	slices.Sort(names)
	return items, names
}

func withAcme(m *Machine) *Machine {
	tenants, err := tenant.NewSet([]tenant.Tenant{{Name: "acme", Prefixes: []string{"acme/"}, ShareBytes: 64 << 10}, {Name: "below", Prefixes: []string{"acme2/a"}}})
	if err != nil {
		panic(err)
	}
	m.SetTenants(tenants)
	return m
}

// accountHistory gives random commands to a machine, and to the pure package, which its own tests compare with a model.
type accountHistory struct {
	*testing.T
	*Machine
	pure *accounttest.Store
	disk foldedChanges
}

func (h *accountHistory) checkListing(c *account.Command, words []string, now int64) {
	var want []string
	for cursor := range 4 {
		words[3] = fmt.Sprint(cursor)
		for path := range slices.Collect(h.pure.Do(now, words...).Elements())[1].Elements() {
			v, _, _ := path.Next()
			want = append(want, string(v.Bytes))
		}
	}
	slices.Sort(want)
	if _, got := listAccounts(h.Machine, c.Listing(), command.Time(now)*command.Millisecond); !slices.Equal(got, want) {
		h.Fatalf("%q lists %q, and not %q", words, got, want)
	}
}

func (h *accountHistory) checkCommand(c command.Command, now int64) {
	stamp, d, twin := command.Time(now)*command.Millisecond, c.Decoded(), withAcme(NewMachine(worldConfig))
	defer load(h.T, twin, stateOf(h.Machine)).Close()
	unpaid, found := price.RecordsGrowth(d.Parts).MemoryBytes, h.finder.Find(nil, c, stamp)
	for _, f := range found {
		unpaid -= int64(f.PaidBytes)
	}
	arrived := h.pure.MomentAt(now)
	arrived.Earliest, arrived.Latest = now, now
	before, changedBefore := h.store.RecordsFootprint(), h.ChangedBytes()
	want, got, loaded := h.pure.Apply(c, arrived), apply(h.Machine, c, stamp), apply(twin, c, stamp)
	switch grown := h.store.RecordsFootprint().Minus(before); {
	case !bytes.Equal(got, want) || !bytes.Equal(loaded, want):
		h.Fatalf("%v gives %v, after a load %v, and by itself %v", c, got, loaded, want)
	case !grown.Within(price.RecordsGrowth(d.Parts)) || grown.MemoryBytes > unpaid || found.Greatest() == store.NeedNothing && grown.MemoryBytes > 0:
		h.Fatalf("%v has added %+v, with %d unpaid, and needed %v", c, grown, unpaid, found.Greatest())
	case h.ChangedBytes()-changedBefore > int64(price.MaxChangeBytes(d)), d.Mode != command.ModeRead && len(got) > price.MaxReplyBytes(d.Parts):
		h.Fatalf("%v lists %d bytes, and answers %d", c, h.ChangedBytes()-changedBefore, len(got))
	}
}

// checkSaved compares the disk with the memory, and what the records count for with what they do after a load.
func (h *accountHistory) checkSaved() {
	saved, live := h.disk.fold(h.Machine), stateOf(h.Machine)
	if !slices.Equal(digests(h.T, saved), digests(h.T, live)) {
		h.Fatalf("the disk has %s\nand the memory %s", entries(saved), entries(live))
	}
	twin := load(h.T, withAcme(NewMachine(worldConfig)), saved)
	defer twin.Close()
	if h.SweepAll(); h.store.Accounts.Footprint != twin.store.Accounts.Footprint || !slices.Equal(h.store.Census.Ledger.Used, twin.store.Census.Ledger.Used) {
		h.Fatalf("they count for %v and %v, and after a load %v and %v", h.store.Accounts.Footprint, h.store.Census.Ledger.Used, twin.store.Accounts.Footprint, twin.store.Census.Ledger.Used)
	}
	if bytes, used := size(saved.chunks), h.store.Census.Ledger.Used; int64(bytes) > min(h.SavedBytes().Owners, h.Footprint().SnapshotBytes) {
		h.Fatalf("%d bytes are saved of %+v, and the tenants have %v", bytes, h.Footprint(), used)
	}
}

func TestAccountsAnswerAlikeWhateverIsSweptOrLoaded(t *testing.T) {
	t.Parallel()
	for seed := range uint64(max(*seeds/1000, 8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := accountcheck.NewGenerator(seed, accountcheck.Mix(seed%8/7))
			h := accountHistory{t, withAcme(NewMachine(worldConfig)), accounttest.New(), foldedChanges{{}, {}, {}, {}}}
			defer h.Close()
			for i := range 300 {
				now, words := g.Time(), g.Next()
				switch c, err := accounttest.Parse(words...); {
				case err != nil:
				case c.Op == account.OpList:
					h.checkListing(&c, words, now)
				default:
					h.checkCommand(c.Append(nil), now)
				}
				if i%3 == 0 {
					h.Barrier(command.Time(now-accountcheck.Lag) * command.Millisecond)
					h.pure.Barrier(now - accountcheck.Lag)
					h.Sweep()
				}
				if i%10 == 0 {
					h.checkSaved()
				}
			}
		})
	}
}

func TestAccountsAreNoKeysAndNoPlans(t *testing.T) {
	m := NewMachine(worldConfig)
	tellAccounts(t, m, "0 th.tier set pro calls 1 => OK\n0 th.account set a tier pro => OK")
	apply(m, command.Op{Kind: command.KindSet, Key: []byte("a/"), N: 1}.Append(nil), epoch)
	apply(m, command.Op{Kind: command.KindDel, Key: []byte("a/")}.Append(nil), epoch)
	apply(m, command.DeletePlan([]byte("pro")).Append(nil), epoch)
	tellAccounts(t, m, "1 th.begin a x => [1\n1 th.begin a y => [0 \"calls\"\n1 th.tier list => [\"pro\"]")
	_, keys := m.Browser.Scan(0, 100)
	for _, of := range []command.Listed{command.IDs, command.Plans} {
		if _, names := listAccounts(m, command.Listing{Of: of}, epoch); len(names)+len(keys) > 0 || m.Keys() != 0 {
			t.Errorf("%q and %q are shown, of %d keys", names, keys, m.Keys())
		}
	}
	for _, c := range []command.Command{groupOf(command.KindMulti, onAccount("th.charge a")), onceOf("x", 5, onAccount("th.charge a")), command.DeletePlan([]byte("@pro")).Append(nil)} {
		if c.Validate() == nil {
			t.Errorf("%v is valid", c)
		}
	}
}

func TestAnAccountsIDIsJudgedAsOfItsArrival(t *testing.T) {
	const receiptEnds, graceMs = 30_000, int64(command.Grace / command.Millisecond)
	for _, c := range []struct {
		arrival, doubt, runs int64
		want                 string
	}{
		{receiptEnds - 1, 0, receiptEnds + graceMs - 2, "0"},
		{receiptEnds - 1, 0, receiptEnds + graceMs - 1, command.HeldUp.String()},
		{receiptEnds + 5, 10, receiptEnds + 10, command.HeldUp.String()},
		{receiptEnds + 5, 5, receiptEnds + 10, "2"},
	} {
		m := NewMachine(worldConfig)
		tellAccounts(t, m, fmt.Sprint("0 th.account set a => OK\n0 th.end a x cost 1 => 2\n", c.runs))
		again := onAccount("th.end a x cost 1")
		again.SetDoubtfulArrival(at(c.arrival), time.Duration(c.doubt)*time.Millisecond)
		if got := apply(m, again, at(c.runs)).String(); got != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}

func TestAFullStoreOrShareServesTheAccountsThatItHas(t *testing.T) {
	for _, ofTenant := range []bool{false, true} {
		l := newLanes(capacity.Config{Chunks: 4, MaxMemoryBytes: 4 << 20})
		if ofTenant {
			withAcme(l.m)
		}
		tellAccounts(t, l.m, "0 th.tier set pro => OK\n0 th.account set acme every 1000 => OK\n0 th.account set acme/set => OK\n0 th.charge acme/leaked => [1\n0 th.begin acme/lab/key open cost 0 => [1")
		refusal := func(line string, args ...any) command.Code {
			defer l.land()
			return l.offerPatiently(0, onAccount(line, args...)).Refusal.Code()
		}
		for i := 0; refusal("th.charge acme/%d", i) == 0; i++ {
		}
		for i := 0; refusal("th.end acme %d", i) == 0; i++ {
		}
		l.now += 2 * command.Second // so that a period leaves a statement
		for _, line := range []string{"th.charge acme/new", "th.begin acme/lab/key new", "th.account set acme/other", "th.grant acme payment 1"} {
			if got := refusal("%s", line); got != command.CodeOOM {
				t.Errorf("%q gets %v", line, got)
			}
		}
		if got := refusal("th.account set acme/leaked suspended yes"); got != 0 {
			t.Errorf("the suspension of a level in use gets %v", got)
		}
		for line, want := range map[string]string{"th.begin acme/leaked/new x": `[0 "suspended"`, "th.charge acme/new cost 1": `[0 "money"`, "th.begin nobody/k x": `[0 "unknown"`} {
			if got := l.do(onAccount("%s", line)).String(); !strings.HasPrefix(got, want) {
				t.Errorf("%q gets %s", line, got)
			}
		}
		for _, line := range []string{
			"th.charge acme/lab/key cost 9", "th.begin acme/lab/key open tokens 7", "th.end acme/new/key new ifopen", "th.end acme/lab/key open cost 5", "th.end acme/lab/key open",
			"th.account set acme tokens/second 5 requests/hour 9", "th.account set acme/set members pro", "th.account get acme", "th.account del acme/set",
		} {
			before := l.m.store.Accounts.Footprint
			if got := refusal("%s", line); got != 0 || !l.m.store.Accounts.Footprint.Within(before) {
				t.Errorf("%q gets %v, and takes %+v", line, got, l.m.store.Accounts.Footprint.Minus(before))
			}
		}
	}
}

func TestAChangeOfATierConflictsWithEveryAccount(t *testing.T) {
	change := onAccount("th.tier set pro calls 1")
	for line, want := range map[string]bool{"th.charge a/b": true, "th.account get c": true, "th.tier set other": true, "th.tier list": true, "th.tier get pro": true, "th.tier get other": false} {
		if c := onAccount("%s", line); command.Conflicts(change, c) != want || command.Conflicts(c, change) != want {
			t.Errorf("with %q it should be %v", line, want)
		}
	}
	if !command.Conflicts(onAccount("th.charge a/b"), onAccount("th.account get a/c")) || command.Conflicts(onAccount("th.charge a/b"), onAccount("th.charge ab")) {
		t.Error("the customer does not decide")
	}
}

func TestAGroupCopiesAWholeTier(t *testing.T) {
	first, other, key := NewMachine(worldConfig), NewMachine(worldConfig), command.TierKey([]byte("pro"))
	tellAccounts(t, first, "0 th.tier set pro calls 1 => OK")
	older := apply(first, command.GetPlanCopy(key).Append(nil), epoch).PlanCopy()
	tellAccounts(t, first, "0 th.tier set pro allowance 5 => OK")
	newer := apply(first, command.GetPlanCopy(key).Append(nil), epoch).PlanCopy()
	for _, c := range []command.PlanCopy{newer, older, command.NewPlanCopy(1<<63, []byte{command.TierMark, 9})} {
		apply(other, command.PutPlanCopy(key, c).Append(nil), epoch)
	}
	tellAccounts(t, other, `0 th.tier get pro => ["calls" "1" "allowance" "5"]`)
	if first.Summary().Plans != other.Summary().Plans {
		t.Error("the groups seem to differ")
	}
}

func TestAPurgeLeavesNothingOfATenantsAccounts(t *testing.T) {
	m := withAcme(NewMachine(worldConfig))
	tellAccounts(t, m, `
		0 th.account set acme every 1000 calls 1 => OK
		0 th.account set acme2 => OK
		0 th.account set acme/lab calls 5 => OK
		0 th.grant acme pay 9 => 1
		0 th.end acme/unset done => 2
		1000 th.begin acme/lab/key open cost 5 => [1
		1000 th.begin acme refused => [0`)
	purge := func(order ...command.Listed) (removed int64) {
		for _, of := range order {
			l := command.Listing{Of: of, Prefix: []byte("acme/")}
			items, _ := listAccounts(m, l, at(1000))
			for _, item := range items {
				n, _, _ := apply(m, l.Removal(item), at(1000)).CutInt()
				removed += n
			}
		}
		return removed
	}
	if removed := purge(command.AccountCustomers, command.AccountLevels); removed != 3 {
		t.Errorf("%d went before the call, and not just the levels", removed)
	}
	tellAccounts(t, m, `1000 th.account get acme/lab => ["options" [] "tier" "" "calls" 1 "used" ["cost" 0 "requests" 0 `)
	if removed := purge(command.AccountIDs, command.AccountLevels, command.AccountCustomers); removed != 6 {
		t.Errorf("%d went", removed)
	}
	tellAccounts(t, m, "1002\n1002 th.account get acme => nil")
	if used := m.store.Census.Ledger.Used[0]; used != (price.Footprint{}) || m.store.Usage(record.SpaceAccounts).Records != 1 {
		t.Errorf("%+v is left: %s", used, entries(stateOf(m)))
	}
}

func TestARewoundAccountGoesOnAndReopensNoPeriod(t *testing.T) {
	const hourMs = 3_600_000
	m := NewMachine(worldConfig)
	tellAccounts(t, m, `
		0 th.account set a every 3600000 allowance 10 lease 1000 tokens/second 5 => OK
		0 th.charge a cost 10 => [1
		7200000 th.charge a id x cost 4 tokens 5 => [1
		7200000 th.begin a/b y cost 6 => [1 "" 0 0 0]
		7200000`)
	saved, config := stateOf(m), worldConfig
	shift := entry.Shift{By: -2 * hourMs * command.Millisecond, Clock: saved.at.Clock, LastWrite: saved.at.Clock}
	for i, chunk := range saved.chunks {
		saved.chunks[i] = nil
		entry.Read(chunk, func(e *entry.Entry) error {
			_, err := shift.Apply(e)
			saved.chunks[i] = e.Append(saved.chunks[i])
			return err
		})
	}
	saved.at.Clock += shift.By
	m = restore(t, config, saved)
	tellAccounts(t, m, `
		0 th.charge a id x cost 4 => [1 "" 0 0 0]
		0 th.charge a tokens 5 => [0 "tokens/second" 1 1000 0]
		2000 th.end a/b y ifopen => 0
		2000 th.charge a cost 6 tokens 5 => [1 "" 0 0 0]`)
	serve(m, 2000, 40_000)
	m.Barrier(at(hourMs))
	tellAccounts(t, m, `
		3600000 th.charge a cost 1 => [0 "money" 1 7200000 0]
		3600000 th.begin a x => [1
		10800000 th.charge a cost 1 => [1 "" 0 0 9]`)
}

func TestATenantsRequestsOnAccountsAreCountedOnce(t *testing.T) {
	tenants, config := withAcme(NewMachine(worldConfig)).store.Census.Ledger.Set, worldConfig
	config.Usage = usage.NewMeter(func() *tenant.Set { return tenants })
	tellAccounts(t, NewMachine(config), `
		0 th.account set acme calls 1 => OK
		0 th.begin acme/k x => [1
		0 th.begin acme/k x => [1
		0 th.begin acme/k y => [0
		0 th.end acme/k x => 1
		0 th.charge acme id z => [1
		0 th.charge acme id z => [1`)
	if r := config.Usage.Report(func(tenant.Tenant) bool { return true }); r.Tenants[0].Total != (usage.Outcomes[uint64]{Granted: 2, Refused: 1}) || r.MostRefused[0].Key != "acme/" {
		t.Errorf("%+v", r)
	}
}

func TestABusyCustomerIsListedOnce(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 2, OffHeap: true})
	defer m.Close()
	tellAccounts(t, m, "0 th.account set a => OK")
	for range 100 {
		tellAccounts(t, m, "0 th.charge a/b tokens 1 => [1")
	}
	if bytes := m.TakeChanges().Bytes(); bytes > 400 {
		t.Errorf("%d bytes are listed", bytes)
	}
}

func FuzzCommandsOnAccounts(f *testing.F) {
	for _, line := range []string{"th.begin a/b x cost 1 left", "th.end a/b y ifopen", "th.grant a x 5 expires 9", "th.account set a/b members t", "th.tier set t calls 1", "th.account del a"} {
		f.Add([]byte(onAccount("%s", line)))
	}
	f.Add([]byte(command.Listing{Of: command.AccountIDs}.Removal(command.AppendBulk(command.AppendArray(nil, 1), []byte("a/b//cy")))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var d command.Decoded
		if d.DecodeForLog(encoded) != nil || !d.Parts[0].NeedsFormat10() {
			return
		}
		m := NewMachine(worldConfig)
		tellAccounts(t, m, "0 th.tier set t => OK\n0 th.account set a overdraft 9 tier t => OK\n0 th.begin a/b y cost 1 => [1")
		before, changedBefore := m.store.RecordsFootprint(), m.ChangedBytes()
		m.finder.Find(nil, encoded, epoch)
		if reply := apply(m, encoded, epoch); !reply.Valid() || !m.store.RecordsFootprint().Within(before.Plus(price.RecordsGrowth(d.Parts))) || m.ChangedBytes()-changedBefore > int64(price.MaxChangeBytes(&d)) {
			t.Fatalf("%v answers %v, or takes too much", d.Command, reply)
		}
		apply(restore(t, worldConfig, snapshot(m)), onAccount("th.end a/b y"), epoch)
	})
}

func FuzzPackedAccounts(f *testing.F) {
	f.Add([]byte("\x00\x01\x00\x00\x00\x00\x00\x00 a record of five words and a tail"))
	f.Fuzz(func(t *testing.T, b []byte) {
		packed := func(value []byte) []byte {
			_, packed, _ := entry.Cut(entry.AppendAccountEntry(nil, nil, value))
			return packed
		}
		if value, ok := entry.UnpackAccount(nil, b); ok && !bytes.Equal(packed(value), b) {
			t.Fatalf("%x is another spelling of %x", b, packed(value))
		}
		if value, ok := entry.UnpackAccount(nil, packed(b)); len(b) >= 8 && len(b) < 2000 && (!ok || !bytes.Equal(value, b)) {
			t.Fatalf("%x comes back as %x", b, value)
		}
	})
}

func TestASplitTakesEachAccountWithItsCustomer(t *testing.T) {
	halves := [2]*Machine{NewMachine(worldConfig), NewMachine(worldConfig)}
	for half, m := range halves {
		ownership, _ := slot.NewOwnership(slot.Store{Name: "s"}, slot.Part(half, 2))
		for i := range 20 {
			tellAccounts(t, m, strings.ReplaceAll("0 th.account set c$ => OK\n0 th.begin c$/{a}/b x => [1\n0 th.grant c$ {y} 1 => 1", "$", fmt.Sprint(i)))
		}
		ownership.Version, ownership.Children = 2, []slot.Child{{Born: 1, State: slot.Released, Ranges: slot.Set{slot.Part(1-half, 2)}}}
		m.SetOwnership(ownership)
		m.SweepAll()
		_, kept := listAccounts(m, command.Listing{Of: command.Customers}, epoch)
		for _, customer := range kept {
			tellAccounts(t, m, strings.ReplaceAll("0 th.end $/{a}/b x => 1\n0 th.grant $ {y} 1 => 0", "$", customer))
		}
		if records := m.store.Usage(record.SpaceAccounts).Records; len(kept) == 0 || len(kept) == 20 || records != 5*int64(len(kept)) {
			t.Errorf("%d records are kept for %q", records, kept)
		}
	}
}

func TestATenantBelowACustomerHasOnlyItsShare(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "shop/lab/"))
	tellAccounts(t, l.m, "0 th.account set shop => OK")
	made := 0
	for l.do(onAccount("th.begin shop/lab/%d call", made)).Code() == 0 {
		made++
	}
	if used := l.m.store.Census.Ledger.UsedBytes(0); made*400 > testShareBytes || used < testShareBytes/2 {
		t.Errorf("it has made %d levels, which count for %d bytes", made, used)
	}
	if reply := l.do(onAccount("th.begin shop/other call")); reply.Code() != 0 {
		t.Errorf("a level beside it gets %v", reply)
	}
}

func TestAFullShareGivesABriefRefusalToo(t *testing.T) {
	l := newTenantsLanes(sharing(testShareBytes, "acme/"))
	tellAccounts(t, l.m, "0 th.account set acme => OK\n0 th.account set acme/k calls 1 => OK\n0 th.begin acme/k open => [1")
	for i := 0; l.do(onAccount("th.end acme %d", i)).Code() == 0; i++ {
	}
	knownbug.Expect(t, "K72", `gets OOM`, func() error {
		if reply := l.do(onAccount("th.begin acme/k another")); reply.Code() != 0 {
			return fmt.Errorf("a second call gets %v", reply)
		}
		return nil
	})
}
