package native

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// Such a client encodes a TH.ONCE in another way. Read as one of today's, two ids could pass for one.
func TestAClientFromBeforeTheFirstReleaseIsRefused(t *testing.T) {
	for _, version := range []uint64{1, 2} {
		conn, _ := serve(t, server, everyone)
		go conn.Write(frame.Append(frame.Append(nil, frame.Hello, nil, version), frame.Commands, submit.Pack{}.Append(0, get("k")), 0))
		frames := frame.NewReader(conn)
		if k, text, err := frames.Next(); k != frame.Goodbye || !strings.Contains(string(text), "release 0.1 or later") {
			t.Fatalf("version %d got frame %d with %q (%v)", version, k, text, err)
		}
		if k, _, err := frames.Next(); err == nil {
			t.Errorf("version %d got frame %d after its goodbye", version, k)
		}
	}
}
