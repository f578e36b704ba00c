package main

import (
	"strings"
	"testing"
)

func pageOf(t *testing.T, runs ...string) *page {
	t.Helper()
	var text string
	for _, lines := range runs {
		text += "run commit=a rate=300000\n" + lines + "\nend\n"
	}
	parsed, err := parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return &page{runs: parsed}
}

func TestASetbackOfTheMainJobIsNamed(t *testing.T) {
	recorded := pageOf(t, "skeleton p99=3 cores=5\nnorrland cores=10\nmetered p99=6\npeak metered rate=900", "skeleton p99=3\nmetered p99=9\npeak metered rate=1200")
	for _, c := range []struct{ name, lines, want string }{
		{"near the worst recorded run", "skeleton p99=3\nmetered p99=12\npeak metered rate=700", ""},
		{"a slower machine", "skeleton p99=9\nmetered p99=27", ""},
		{"nothing to compare with", "peak norrland rate=1", ""},
		{"p99 doubled", "skeleton p99=3\nmetered p99=18", "p99 of `metered`, against the skeleton's: 6x, and it was 2 to 3x"},
		{"the peak halved", "peak metered rate=450", "450, and it was 900 to 1200"},
		{"a quarter more cores", "skeleton cores=5\nnorrland cores=12.5", "cores for `norrland`, against the skeleton's: 2.5x, and it was 2x"},
		{"slower cores", "skeleton cores=7\nnorrland cores=15", ""},
		{"a wrong answer", "skeleton p99=3\nmetered p99=6 wrong=1", "`metered` had 1 wrong"},
		{"no result", "metered broken=1", "`metered` did not finish"},
	} {
		err := setbacks(pageOf(t, c.lines), recorded)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", c.name, err, c.want)
		}
	}
}
