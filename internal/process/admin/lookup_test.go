package admin

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

const supportSecret = "the-secret-of-everybody"

// startWithACustomer returns the HTTP address of a real replica.
func startWithACustomer(t *testing.T) string {
	dir := t.TempDir()
	os.WriteFile(filepath.Join(dir, "s"), []byte(supportSecret+"\n"), 0o600)
	os.WriteFile(filepath.Join(dir, "users.yaml"), []byte(`users:
- {name: root, role: admin, secret_file: s}
- {name: support, role: read, prefixes: ["acme/"], secret_file: s}
- {name: lab, role: read, prefixes: ["acme/<i>/"], secret_file: s}
`), 0o600)
	c := localtest.New(t, local.Config{Replicas: 1, ServeFlags: []string{"--max-disk=256MiB", "--max-memory=512MiB", "--users", filepath.Join(dir, "users.yaml")}})
	c.Replicas[0].Client.Authorization = "Bearer root:" + supportSecret
	if err := c.Start(localtest.Context(t)); err != nil {
		t.Fatal(err)
	}
	root := redis.NewClient(&redis.Options{Addr: c.Replicas[0].Addr, Username: "root", Password: supportSecret, ReadTimeout: localtest.Timeout})
	defer root.Close()
	lines := []string{"TH.TIER SET <b>pro allowance 100", "TH.ACCOUNT SET acme tier <b>pro", "TH.ACCOUNT SET acme2", "TH.ACCOUNT SET acme/<i> tokens/period 5000"}
	for i := range 11 {
		lines = append(lines, fmt.Sprint("TH.GRANT acme ", i, " 999999999999999"))
	}
	for _, line := range append(lines, "TH.CHARGE acme/<i> tokens 1200", "TH.CHARGE acme/<i> tokens 4000", "TH.ACCOUNT SET acme/<i> suspended yes") {
		var args []any
		for word := range strings.FieldsSeq(line) {
			args = append(args, word)
		}
		if err := root.Do(t.Context(), args...).Err(); err != nil {
			t.Fatal(line, err)
		}
	}
	return c.Replicas[0].HTTP
}

func TestThePageLooksUpACustomerWithinTheViewersRights(t *testing.T) {
	longtest.Need(t, "chromium", "apt-get install chromium")
	addr := startWithACustomer(t)
	const balance, left = `<th>balance</th><td><b>10,999,999,999,999,989<`, `<th>tokens/period</th><td><b>3,800<`
	for _, look := range []struct {
		viewer, path string
		shows        []string
		hides        string
	}{
		{"support", "acme/<i>", []string{
			balance, left, `tier &lt;b&gt;pro · period 2`, `<th>tokens</th><td><b>1,200<`, `<code>acme/&lt;i&gt;</code></h2><span class="state red">suspended<`,
			`<th>over tokens/period</th><td>level 2</td><td>1</td><td>2\d\d\d-`,
		}, `class="problem"`},
		{"lab", "acme/<i>", []string{left}, `<th>balance`},
		{"support", "acme2", []string{`class="problem">User support has no permissions`}, `<th>balance`},
		{"root", "nobody", []string{`There is no such customer`}, `<th>balance`},
	} {
		page := render(t, fmt.Sprintf("http://%s:%s@%s/?account=%s", look.viewer, supportSecret, addr, url.QueryEscape(look.path)))
		for _, pattern := range look.shows {
			if !regexp.MustCompile(pattern).Match(page) {
				t.Errorf("%s does not see %s of %s:\n%.4000s", look.viewer, pattern, look.path, page)
			}
		}
		if strings.Contains(string(page), look.hides) {
			t.Errorf("%s sees %s of %s", look.viewer, look.hides, look.path)
		}
	}
}
