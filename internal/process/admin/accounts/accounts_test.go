package accounts

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fileOf(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "tiers.yaml")
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// desk is the command and a client, both at the edge of a store with two groups.
type desk struct {
	t     *testing.T
	addr  string
	store client.Accounts
}

func start(t *testing.T) desk {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Groups: 2, Replicas: 1, Edges: 1, ServeFlags: []string{"--max-disk=256MiB", "--max-memory=512MiB"}})
	c, err := client.Dial(localtest.Context(t), []string{cluster.Edges[0].Addr})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return desk{t, cluster.Edges[0].Addr, c.Accounts()}
}

// run returns the standard output. It wants a complaint only if the command fails.
func (d desk) run(complaint string, args ...string) string {
	d.t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(localtest.Context(d.t), localtest.Binary(d.t), append([]string{"accounts", args[0], "--addrs", d.addr}, args[1:]...)...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if (err == nil) != (complaint == "") || !strings.Contains(stderr.String(), complaint) {
		d.t.Fatalf("%v: %v: %s", args, err, &stderr)
	}
	return string(out)
}

func (d desk) expect(want string, args ...string) {
	d.t.Helper()
	if got := d.run("", args...); got != want {
		d.t.Errorf("%v printed:\n%s\nand not:\n%s", args, got, want)
	}
}

func TestAFileOfTiersIsCheckedWholeAndThenApplied(t *testing.T) {
	d := start(t)
	first := fileOf(t, "tiers:\n  pro: {allowance: 100, calls: 5, members: team}\n  team: {members: team}\n  \"7\": {}\n")
	d.expect("new tier pro\n  + allowance 100\n  + calls 5\n  + members team\nnew tier team\n  + members team\nnew tier 7\n"+
		"3 of the file's 3 tiers would change\n", "apply", first, "--dry-run")
	d.expect("tiers: {}\n", "tiers")
	d.run("", "apply", first)
	saved := d.run("", "tiers")
	d.expect("0 of the file's 3 tiers changed\n", "apply", fileOf(t, saved))

	d.run("tiers.yaml:3: members names the tier \"tem\"", "apply", fileOf(t, "tiers:\n  pro: {allowance: 1}\n  free: {members: tem}\n"))
	d.run("tiers.yaml:3:", "apply", fileOf(t, "tiers:\n  pro: {allowance: 1}\n  free: {calls: x}\n"))
	d.run("only in case", "apply", fileOf(t, "tiers:\n  Pro: {allowance: 1}\n"))
	d.expect(saved, "tiers")

	d.expect("changed tier pro\n  ~ allowance 100 -> 200\n  - calls 5\n  + tokens/day 9\n1 of the file's 1 tiers changed\n",
		"apply", fileOf(t, "tiers:\n  pro: {Allowance: 200, tokens/day: 9, members: team}\n"))
	d.expect("tiers:\n  \"7\": {}\n  pro:\n    allowance: 200\n    members: team\n    tokens/day: 9\n  team:\n    members: team\n", "tiers")
}

func TestOfTwoFilesThatAreAppliedAtOnceTheLaterPrevails(t *testing.T) {
	d := start(t)
	d.run("", "apply", fileOf(t, "tiers: {pro: {calls: 5, tokens/day: 100}}"))
	var both [][]Edit
	for _, text := range []string{"tiers: {pro: {calls: 5}, new: {calls: 1}}", "tiers: {pro: {tokens/day: 100}, new: {allowance: 2}}"} {
		tiers, err := ReadTiers(fileOf(t, text))
		must(t, err)
		edits, err := Compare(t.Context(), d.store, tiers)
		must(t, err)
		both = append(both, edits)
	}
	for _, edits := range both {
		must(t, Apply(t.Context(), d.store, edits))
	}
	stored, err := Tiers(t.Context(), d.store)
	must(t, err)
	if got := fmt.Sprint(stored); got != "map[new:map[allowance:2] pro:map[tokens/day:100]]" {
		t.Errorf("the tiers are %s", got)
	}
}

func TestAFileOfTiersReadsAsItWasMeantOrNamesTheCause(t *testing.T) {
	const clean = "[{pro map[allowance:1000]}]"
	for text, want := range map[string]string{
		"\ufefftiers:\r\n  pro:\r\n    allowance: 1000   \r\n\r\n": clean,
		"---\ntiers:\n  'pro': {ALLOWANCE: \"1000\", calls: '-'}":  clean,
		"tiers:\n  pro: {allowance: 1_000}":                        "plain digits",
		"tiers:\n  pro:\n    allowance: 1,000":                     "plain digits",
		"tiers:\n  pro: {allowance: 1,000}":                        "000 is blank",
		"tiers:\n  pro: {allowance: 010}":                          "plain digits",
		"tiers:\n  pro: {lease: 60s}":                              "plain digits",
		"tiers:\n  pro: {tokens/min: 1}":                           `no option "tokens/min"`,
		"tiers:\n  pro: {tokens/month: 1}":                         "day or period",
		"tiers:\n  pro: {lease: 10m}":                              "86400000 milliseconds",
		"tiers:\n  pro: {every: month}":                            "a tier cannot have every",
		"tiers:\n  pro: {calls: 1, Calls: 2}":                      "given twice",
		"tiers:\n  pro: {calls: 1}\n  pro: {calls: 2}":             "also on line 2",
		"tiers:\n  pro\u00a0: {calls: 1}":                          "invisible character",
		"tiers:\n  “pro”: {calls: 1}":                              "curly quote",
		"tiers:\n  pro:\n  calls: 1":                               "has no options",
		"tiers:\n\tpro: {}":                                        "line 2 is indented with a tab",
		"tiers:\n  pro: {calls: 1":                                 "indent with spaces",
		"tiers:\n  pro:\n    calls:\u00a01\n    keep: 2":           "line 3 has a no-break space",
		"tiers:\n  pro:\u00a0{calls: 1}":                           "line 2 has a no-break space",
		"tiers:\n  pro: {calls:\u00a01}":                           "line 2 has a no-break space",
		"tiers:\n\u00a0\u00a0pro: {calls: 1}":                      "line 2 has a no-break space",
		"```yaml\ntiers:\n  pro: {calls: 1}\n```":                  "line 1 is a Markdown fence",
		"tiers:\n  pro: {calls: 1}\n```":                           "line 3 is a Markdown fence",
		"# a\u00a0note\ntiers:\n  pro: {allowance: 1000}":          clean,
		"pro: {calls: 1}":                                          "the fields are tiers",
		"":                                                         "missing or empty",
	} {
		tiers, err := ReadTiers(fileOf(t, text))
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprintf("[{%s %v}]", tiers[0].Name, tiers[0].Terms)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gives %s", text, got)
		}
	}
}

func TestSupportSetsShowsAndListsAccounts(t *testing.T) {
	d := start(t)
	d.run("has not been set", "show", "acme")
	d.run("each option and its value", "set", "acme", "calls=5")
	d.run("no tier", "set", "acme", "tier", "pro")
	d.expect("", "set", "acme", "allowance", "5000", "calls", "3")
	d.expect("", "set", "acme", "calls", "-")
	d.expect("", "set", "acme2", "from", "2027-03-15")
	if out := d.run("", "show", "acme2"); !strings.Contains(out, "from 2027-03-15T00:00:00Z\n") {
		t.Error(out)
	}
	d.expect("", "set", "acme2", "from", "2027-03-15T00:00:00.25Z")
	if out := d.run("", "show", "acme2") + d.run("", "show", "acme2", "--json"); !strings.Contains(out, "from 2027-03-15T00:00:00.25Z\n") || !strings.Contains(out, "1805068800250") {
		t.Error(out)
	}
	for _, n := range []int64{4500, 600} {
		_, err := d.store.Charge(t.Context(), "acme/\x1b[2J", client.Amounts{Cost: n})
		must(t, err)
	}
	for _, part := range []string{"options     allowance 5000\n", "used        cost 4,500; requests 1;", "available   500\n", "refused     money at level 1: 1 from 2"} {
		if out := d.run("", "show", "acme"); !strings.Contains(out, part) {
			t.Errorf("%q is not in:\n%s", part, out)
		}
	}
	d.expect("acme\n\"acme/\\x1b[2J\"\n", "list", "acme/")
	d.expect("acme\nacme2\n", "list", "--customers")
	d.expect("acme\n", "list", "--spent", "90")
	d.expect("acme2\n", "list", "--below", "1")
}

func TestTheCommandLogsInAndIsAuditedAndCounted(t *testing.T) {
	t.Parallel()
	secret := fileOf(t, "a-secret-for-everybody\n")
	users := fileOf(t, fmt.Sprintf(`tenants: [{name: acme, prefixes: ["acme/"]}]
users:
- {name: ops, role: admin, secret_file: %q}
- {name: support, role: read, prefixes: ["acme/"], secret_file: %[1]q}
`, secret))
	cluster := localtest.New(t, local.Config{Replicas: 1, ServeFlags: []string{"--max-disk=256MiB", "--max-memory=512MiB", "--users", users}})
	replica := cluster.Replicas[0]
	replica.Client.Authorization = "Bearer ops:a-secret-for-everybody"
	must(t, cluster.Start(localtest.Context(t)))
	d := desk{t: t, addr: replica.Addr}
	as := func(user string, args ...string) []string {
		return append(args, "--user", user, "--secret-file", secret)
	}
	d.expect("", as("ops", "set", "acme", "requests/period", "1")...)
	d.expect("", as("ops", "set", "acme2")...)
	d.run("denied", "list")
	d.run("NOPERM", as("support", "set", "acme", "suspended", "yes")...)
	d.run("NOPERM", as("support", "show", "acme2")...)
	d.run("an admin of every key", as("support", "apply", fileOf(t, "tiers: {pro: {}}"))...)
	d.expect("acme\n", as("support", "list")...)
	if out := d.run("", as("support", "show", "acme", "--json")...); !strings.Contains(out, `"requests/period": 1`) {
		t.Error(out)
	}

	gateway, err := client.Dial(localtest.Context(t), []string{replica.Addr}, client.WithPassword("ops", "a-secret-for-everybody"))
	must(t, err)
	defer gateway.Close()
	for range 3 {
		_, err := gateway.Accounts().Charge(t.Context(), "acme/k", client.Amounts{})
		must(t, err)
	}
	ctx := localtest.Context(t)
	for _, part := range []string{`outcome="granted",tenant="acme"} 1`, `outcome="refused",tenant="acme"} 2`, `action=th.account user=ops via=native`, `"SET acme requests/period 1"`} {
		for ; ; time.Sleep(10 * time.Millisecond) {
			page, err := replica.Client.Do(ctx, http.MethodGet, replica.HTTP, "/metrics")
			if err != nil {
				t.Fatalf("neither the metrics nor the log has %s: %v", part, err)
			}
			metrics, _ := io.ReadAll(page)
			if page.Close(); strings.Contains(string(metrics)+replica.LogTail(200), part) {
				break
			}
		}
	}
}

// endPeriod charges something, and has a new period begin. It returns a time between that and the next.
func (d desk) endPeriod(customer string, number int) string {
	ctx, id := d.t.Context(), strconv.Itoa(number)
	_, err := d.store.Grant(ctx, customer, id, 100)
	must(d.t, err)
	_, err = d.store.End(ctx, customer, id, client.Amounts{Cost: int64(10 + number), Tokens: 1000})
	must(d.t, err)
	_, err = d.store.Refund(ctx, customer, "back"+id, 1)
	must(d.t, err)
	time.Sleep(2 * time.Millisecond)
	must(d.t, d.store.Set(ctx, customer, client.Terms{"from": "1800000000" + fmt.Sprintf("%03s", id)}))
	a, _, err := d.store.Get(ctx, customer)
	must(d.t, err)
	time.Sleep(time.Until(a.Customer.Start) + 2*time.Millisecond)
	return a.Customer.Start.Format(time.RFC3339Nano)
}

// columns returns some of each row, and checks that all rows reconcile.
func columns(t *testing.T, export string, names ...string) string {
	records, err := csv.NewReader(strings.NewReader(export)).ReadAll()
	must(t, err)
	var rows []string
	for _, record := range records[1:] {
		text, n := map[string]string{}, map[string]int{}
		for i, name := range records[0] {
			text[name] = record[i]
			n[name], _ = strconv.Atoi(record[i])
		}
		if text["cost"] != "" && (n["cost"] != n["from_allowance"]+n["from_promotions"]+n["from_balance"] ||
			n["closing_balance"] != n["opening_balance"]+n["topped_up"]+n["refunded"]-n["from_balance"]) {
			t.Errorf("%v does not reconcile", text)
		}
		var chosen []string
		for _, name := range names {
			chosen = append(chosen, text[name])
		}
		rows = append(rows, strings.Join(chosen, " "))
	}
	return strings.Join(rows, "; ")
}

func TestStatementsAreDifferencesThatReconcile(t *testing.T) {
	d := start(t)
	ends := []string{"2000-01-01"}
	must(t, d.store.Set(t.Context(), "old", client.Terms{"allowance": "4"}))
	for number := 1; number <= 5; number++ {
		ends = append(ends, d.endPeriod("old", number))
	}
	must(t, d.store.Set(t.Context(), `=1+1,"x"`, nil))
	d.endPeriod(`=1+1,"x"`, 1)
	for _, step := range []struct {
		complaint, rows string
		args            []string
	}{
		{"", `'=1+1,"x" 1 11 11 90; old 2  23 187; old 3 13 36 279; old 4 14 50 370; old 5 15 65 460`, nil},
		{"", "old 3 13 36 279; old 4 14 50 370", []string{"old/", "--after", ends[2], "--until", ends[4]}},
		{"", "old 5 15 65 460", []string{"old/", "--after", ends[4]}},
		{"only totals", "old 2  23 187", []string{"old/", "--after", ends[0], "--until", ends[2]}},
		{"such as old, have no row", "", []string{"old/", "--after", ends[0], "--until", ends[1]}},
	} {
		export := d.run(step.complaint, append([]string{"statements"}, step.args...)...)
		if got := columns(t, export, "customer", "number", "cost", "total_cost", "closing_balance"); got != step.rows {
			t.Errorf("%v gives %s", step.args, got)
		}
	}
	// This machine's clock may be ahead of the store's.
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := (Export{Until: time.Now().AddDate(0, 2, 0)}).Write(impatient, d.store, io.Discard); !strings.Contains(fmt.Sprint(err), "may yet end") {
		t.Errorf("an export that is ahead of the store gives %v", err)
	}
	// A group's time may also be earlier only while its customers are read.
	if _, err := (Export{Until: time.Now().AddDate(0, 2, 0)}).writeRows(t.Context(), d.store, io.Discard); !strings.Contains(fmt.Sprint(err), "has yet to end") {
		t.Errorf("an export of a customer whose period is open gives %v", err)
	}
	d.run("has not come yet", "statements", "--until", "2999-01-01")
	d.run("write a time as", "statements", "--after", "01/02/2027")
}

// No period ends in the gap, but a new billing day still could end one there.
func TestNoExportGoesBeyondTheTimeOfTheSlowestGroup(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	cluster := localtest.New(t, local.Config{Groups: 3, Replicas: 1, Edges: 1, ServeFlags: []string{"--max-disk=256MiB", "--max-memory=512MiB"}})
	slow := cluster.Replicas[2]
	slow.Flags = append(slices.Clone(slow.Flags), "--clock-offset-file", fileOf(t, "-1h"))
	must(t, cluster.Start(localtest.Context(t)))
	ago := func(d time.Duration) string { return time.Now().Add(-d).Format(time.RFC3339) }
	for name, addrs := range map[string]string{"an edge": cluster.Edges[0].Addr, "replicas": cluster.Replicas[0].Addr + "/" + cluster.Replicas[1].Addr + "/" + slow.Addr} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := desk{t: t, addr: addrs}
			d.run("may yet end before --until", "statements", "--until", ago(time.Minute))
			d.run("", "statements", "--until", ago(61*time.Minute))
		})
	}
}

func TestTheCommandUsesOnlyTheStoreThatItIsGiven(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	replica := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: []string{"--max-disk=256MiB", "--max-memory=512MiB"}}).Replicas[0]
	report, err := replica.Client.Replica(localtest.Context(t), replica.HTTP)
	must(t, err)
	d := desk{t: t, addr: replica.Addr}
	d.run("", "set", "acme", "--cluster", report.Cluster)
	d.run("cluster", "set", "globex", "--cluster", "0123456789abcdef")
	d.expect("acme\n", "list")
}

func TestANameStaysTextInASpreadsheet(t *testing.T) {
	for _, name := range []string{"acme", "12345", "3m", "a=b", "", "4b1f0c2e-7a55", "a;b", "may", "marketing2", "%41"} {
		if asText(name) != name {
			t.Errorf("%q becomes %q", name, asText(name))
		}
	}
	for _, name := range []string{"=A1", "+1", "-x", "@SUM(1)", " =1", "'a", "007", "1e5", "1-2", "1.10", "123456789012345678", "TRUE", "1-Jan", "March1"} {
		if asText(name) != "'"+name {
			t.Errorf("%q becomes %q", name, asText(name))
		}
	}
	for _, name := range []string{"\t=1", "\r=1", "a\t=1+1\t", "a;=1+1;", `a; "@x`, "a\x1b[2J", "a\x9b2J", "a\n=1%41"} {
		cell := asText(name)
		encoded, isMarked := strings.CutPrefix(cell, "'%")
		decoded, _ := url.PathUnescape(encoded)
		if !isMarked || decoded != name || strings.ContainsAny(cell, ";\t\r\n\x1b") || strings.Contains(cell, "\x9b") {
			t.Errorf("%q becomes %q", name, cell)
		}
	}
}

func TestAnExportKnowsWhenAllItsStatementsAreGone(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2027, 3, n, 0, 0, 0, 0, time.UTC) }
	for _, c := range []struct {
		after, until, number int
		want                 bool
	}{{1, 9, 7, true}, {1, 10, 7, true}, {1, 9, 1, false}, {10, 11, 7, false}, {1, 12, 7, false}} {
		oldest := client.Statement{Number: int64(c.number), Start: day(10), End: day(12)}
		if (Export{After: day(c.after), Until: day(c.until)}).isForgotten([]client.Statement{oldest}) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestAStatementWhosePredecessorIsGoneHasOnlyTotals(t *testing.T) {
	rows, onlyTotals := Export{}.rows("acme", []client.Statement{{Number: 7, End: time.UnixMilli(1), Totals: client.Totals{FromBalance: 5}}})
	if cost := rows[0][slices.Index(header(), "cost")]; onlyTotals != 1 || cost != "" {
		t.Errorf("it would be invoiced for %q", cost)
	}
}
