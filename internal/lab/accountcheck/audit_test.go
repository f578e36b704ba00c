package accountcheck

import (
	"go/build"
	"maps"
	"strings"
	"testing"
)

// A run is an honest history of the model, which a case then doctors.
type run struct {
	*Audit
	model *Model
	now   int64
}

func (r *run) unseen(line string) any       { return r.model.Do(r.now, strings.Fields(line)...) }
func (r *run) claim(line string, reply any) { r.Sent(strings.Fields(line), reply) }
func (r *run) do(line string)               { r.claim(line, r.unseen(line)) }
func (r *run) get() map[string]any          { return r.unseen("TH.ACCOUNT GET acme").(map[string]any) }

// newRun leaves two statements, a promotion, an open call, and a lost charge that ran and one that did not.
func newRun(t *testing.T) *run {
	r := &run{NewAudit(true), NewModel(), day}
	r.do("TH.TIER SET pro allowance 10 overdraft 5 tokens/period 50 calls 2")
	r.do("TH.ACCOUNT SET acme tier pro every 1000")
	r.do("TH.GRANT acme g1 100")
	r.do("TH.CHARGE acme/lab ID c1 cost 30 tokens 7")
	r.now += second
	r.do("TH.CHARGE acme/lab ID c1 cost 30 tokens 7")
	r.do("TH.BEGIN acme/lab b1 cost 9")
	r.do("TH.END acme/lab b1 cost 8")
	r.now += second
	r.do("TH.GRANT acme g2 20 EXPIRES 4000000000000")
	r.do("TH.BEGIN acme b2 cost 4")
	r.unseen("TH.CHARGE acme units 2")
	r.claim("TH.CHARGE acme units 2", Lost)
	r.claim("TH.CHARGE acme units 3", Lost)
	if err := r.Settle("acme", r.get()); err != nil {
		t.Fatal(err)
	}
	return r
}

func TestTheAuditFailsOnADoctoredRecord(t *testing.T) {
	granted := []any{int64(1), "", int64(0), int64(0), int64(0)}
	for name, c := range map[string]struct {
		doctor func(*run)
		want   string
	}{
		"a charge that nobody sent":    {func(r *run) { r.unseen("TH.CHARGE acme cost 1") }, "cost is 39"},
		"a charge that is missing":     {func(r *run) { r.claim("TH.CHARGE acme tokens 1", granted) }, "tokens is 7"},
		"a lost charge, twice":         {func(r *run) { r.unseen("TH.END acme z units 4") }, "units is 6"},
		"a repeat that counted":        {func(r *run) { r.now += minute; r.do("TH.CHARGE acme/lab ID c1 cost 30 tokens 7") }, "cost is 68"},
		"a refusal that counted":       {func(r *run) { r.claim("TH.CHARGE acme cost 1", []any{int64(0)}); r.unseen("TH.CHARGE acme cost 1") }, "cost is 39"},
		"an error that counted":        {func(r *run) { r.claim("TH.REFUND acme r 1", Err); r.unseen("TH.REFUND acme r 1") }, "refunded is 1"},
		"a payment that is missing":    {func(r *run) { r.claim("TH.GRANT acme g3 -1", int64(1)) }, "topped_up is 100"},
		"a call that ended twice":      {func(r *run) { r.claim("TH.END acme/lab b1 cost 8", int64(2)) }, "counted twice"},
		"a repeat of nothing":          {func(r *run) { r.claim("TH.GRANT acme g3 1", int64(0)) }, "no try can have counted"},
		"a hold that outlives its END": {func(r *run) { r.claim("TH.END acme b2", int64(1)) }, "were not ended"},
		"a period that is exceeded":    {func(r *run) { r.do("TH.END acme z tokens 51") }, "51 was used"},
		"a debt past the overdraft":    {func(r *run) { r.do("TH.END acme z cost 116") }, "beyond the overdraft"},
	} {
		r := newRun(t)
		c.doctor(r)
		expectFinding(t, name, r.Settle("acme", r.get()), c.want)
	}
}

func TestTheAuditFailsOnADoctoredReply(t *testing.T) {
	type fields = map[string]any
	lastStatement := func(get fields) fields {
		all := get["statements"].([]any)
		all[1] = maps.Clone(all[1].(fields))
		return all[1].(fields)
	}
	for name, c := range map[string]struct {
		doctor func(get fields)
		want   string
	}{
		"a wrong balance":          {func(get fields) { get["balance"] = int64(81) }, "the balance is 81"},
		"a promotion that is gone": {func(get fields) { get["promotions"] = []any{} }, "promotions sum to 0"},
		"a total that falls":       {func(get fields) { get["totals"].(fields)["units"] = int64(0) }, "units fell"},
		"a statement that changes": {func(get fields) { lastStatement(get)["tier"] = "free" }, "became"},
		"a statement that is gone": {func(get fields) { get["statements"] = get["statements"].([]any)[:1] }, "statement 2 is gone"},
		"a statement left out":     {func(get fields) { get["statements"] = get["statements"].([]any)[1:] }, "kept of 2"},
		"periods that overlap":     {func(get fields) { get["start"] = get["start"].(int64) - 1 }, "follows one"},
		"too many calls":           {func(get fields) { get["calls"] = int64(3) }, "with 3 calls"},
		"a hold without a call":    {func(get fields) { get["calls"] = int64(0) }, "0 calls hold 4"},
		"tokens held by no call":   {func(get fields) { get["calls"], get["left"].(fields)["tokens/period"] = int64(0), int64(49) }, "without calls"},
		"no totals":                {func(get fields) { delete(get, "totals") }, "not a reply"},
	} {
		r := newRun(t)
		get := r.get()
		c.doctor(get)
		expectFinding(t, name, r.Saw("acme", get), c.want)
	}
}

func expectFinding(t *testing.T, name string, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%s: got %v, want %q", name, err, want)
	}
}

func TestTheJudgeImportsNothingOfTheStore(t *testing.T) {
	pkg, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range pkg.Imports {
		if strings.Contains(path, "tallyhouse") {
			t.Errorf("it imports %s", path)
		}
	}
}
