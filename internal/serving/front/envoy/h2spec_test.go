package envoy

import (
	"cmp"
	"encoding/xml"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

const h2specPath = "../../../../.tools/h2spec/bin/h2spec"

// h2spec's requests are not gRPC, so each is answered 415 as soon as its headers
// have come. It also judges by RFC 7540, which RFC 9113 has replaced.
const (
	noBody = "It expects a DATA frame, and a 415 has none. The frame that it tests is accepted."
	// A call that is still open does get STREAM_CLOSED: see rpc's "data after the end".
	discarded = "DATA on a stream that has ended is discarded, as RFC 9113, 5.1 allows. " +
		"To tell it from DATA that crossed our reset, we would have to remember ended streams."
	unreadBody = "The request is refused before its body. In a call, content-length is ignored: " +
		"a gRPC message states its own length, which is checked, and nothing is forwarded."
)

// acceptedFailures are by section and title.
var acceptedFailures = map[[2]string]string{
	{"generic/2", "Sends a WINDOW_UPDATE frame on half-closed (remote) stream"}: noBody,
	{"generic/2", "Sends a PRIORITY frame on half-closed (remote) stream"}:      noBody,

	{"http2/3.5", "Sends invalid connection preface"}: "The connection ends, but with a reset, since the rest is left unread.",

	{"http2/5.1", "half closed (remote): Sends a DATA frame"}:                                              discarded,
	{"http2/5.1", "closed: Sends a DATA frame after sending RST_STREAM frame"}:                             discarded,
	{"http2/5.1", "closed: Sends a DATA frame"}:                                                            discarded,
	{"http2/6.1", `Sends a DATA frame on the stream that is not in "open" or "half-closed (local)" state`}: discarded,

	{"http2/5.1.2", "Sends HEADERS frames that causes their advertised concurrent stream limit to be exceeded"}: "Each stream ends at once, " +
		"so the limit is never reached. rpc's TestResettingACallDoesNotFreeItsPlace reaches it.",
	{"http2/6.9.1", "Sends multiple WINDOW_UPDATE frames increasing the flow control window to above 2^31-1 on a stream"}: "The stream has ended by then. " +
		`On an open one it is an error: see rpc's "a call's window too wide".`,

	{"http2/8.1.2.6", `Sends a HEADERS frame with the "content-length" header field which does not equal the DATA frame payload length`}:                      unreadBody,
	{"http2/8.1.2.6", `Sends a HEADERS frame with the "content-length" header field which does not equal the sum of the multiple DATA frames payload length`}: unreadBody,
}

func TestHTTP2Conformance(t *testing.T) {
	longtest.Need(t, h2specPath, "make tools")
	t.Parallel()
	host, port, _ := net.SplitHostPort(start(t, shopAndBank, Config{}).listen(t))
	path := filepath.Join(t.TempDir(), "report.xml")
	// It exits with 1 if any case fails.
	output, _ := exec.CommandContext(t.Context(), h2specPath, "--host", host, "--port", port, "--junit-report", path).CombinedOutput()
	var report struct {
		Cases []struct {
			Section string  `xml:"package,attr"`
			Title   string  `xml:"classname,attr"`
			Failure *string `xml:"failure"`
			Error   *string `xml:"error"`
		} `xml:"testsuite>testcase"`
	}
	text, err := os.ReadFile(path)
	if err == nil {
		err = xml.Unmarshal(text, &report)
	}
	const cases = 145
	if err != nil || len(report.Cases) != cases {
		t.Fatalf("%d cases were reported: %v\n%s", len(report.Cases), err, output)
	}
	for _, c := range report.Cases {
		failure := cmp.Or(c.Failure, c.Error)
		if failure != nil && acceptedFailures[[2]string{c.Section, c.Title}] == "" {
			t.Errorf("%s, %s:\n%s", c.Section, c.Title, *failure)
		}
	}
}
