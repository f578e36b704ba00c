package syntax

import (
	"bytes"
	"testing"
)

var accountRequests = []string{
	"TH.CHARGE acme/lab/key1 ID 4b1f0c2e-7a55-4d0e-9c51-0d6f4f3a9b17 cost 1400 tokens 700 LEFT",
	"th.begin acme/lab/key1 4b1f0c2e7a554d0e tokens 1000 cost 2000",
	"TH.END acme/lab/key1 4b1f0c2e7a554d0e IFOPEN tokens 700 cost 1400",
}

func translating(t testing.TB, line string) func() {
	var translator Translator
	args := bytes.Fields([]byte(line))
	return func() {
		if _, err := translator.Translate(Lookup(args[0]), args[1:], nil); err != nil {
			t.Fatal(err)
		}
	}
}

func TestARequestOnAnAccountIsTranslatedWithoutAllocating(t *testing.T) {
	for _, line := range accountRequests {
		if n := testing.AllocsPerRun(10, translating(t, line)); n > 0 {
			t.Errorf("%s allocates %v times", line, n)
		}
	}
}

func BenchmarkTranslateOnAnAccount(b *testing.B) {
	for _, line := range accountRequests {
		b.Run(line[3:6], func(b *testing.B) {
			for translate := translating(b, line); b.Loop(); {
				translate()
			}
		})
	}
}
