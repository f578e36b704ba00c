package workloads

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// Operators paste the command in security.md into a cluster that is in use.
func TestTheDocumentedSmokeTestKeepsToItsOwnKeys(t *testing.T) {
	page, err := os.ReadFile("../docs/operating/security.md")
	if err != nil {
		t.Fatal(err)
	}
	command := regexp.MustCompile(`(?m)^tallyhouse bench (.*\\\n)*.*`).FindString(string(page))
	name := regexp.MustCompile(`--workload (\S+)`).FindStringSubmatch(command)
	if name == nil {
		t.Fatalf("the default workload writes usage: keys, which the runbook bills: %q", command)
	}
	spec, err := Load(name[1])
	if err != nil {
		t.Fatal(err)
	}
	for _, stream := range spec.Streams {
		if !strings.HasPrefix(stream.Prefix, "smoke:") {
			t.Errorf("it writes keys under %s", stream.Prefix)
		}
	}
}

func TestEveryStandardWorkloadLoadsByItsName(t *testing.T) {
	for _, name := range Names() {
		if spec, err := Load(name); err != nil || spec.Name != name {
			t.Errorf("%s loads as %q: %v", name, spec.Name, err)
		}
	}
}
