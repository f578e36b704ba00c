package native

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// Version 0.1 speaks 3. Version 0.2 speaks 4, and names no instance: it would date ids by other groups' time, and could not be counted.
func TestAnEdgeOrAClientFromBeforeVersion03IsRefused(t *testing.T) {
	var program wire.Writer
	program.Bytes([]byte("v0.2.0"))
	program.Bytes([]byte("edge0:7379"))
	for _, version := range []uint64{1, 2, 3, 4} {
		conn, _ := serve(t, server, everyone)
		go conn.Write(frame.Append(frame.Append(nil, frame.Hello, program, version), frame.Commands, submit.Pack{}.Append(0, get("k")), 0))
		frames := frame.NewReader(conn)
		if k, text, err := frames.Next(); k != frame.Goodbye || !strings.Contains(string(text), "from before version 0.3") {
			t.Fatalf("version %d got frame %d with %q (%v)", version, k, text, err)
		}
		if k, _, err := frames.Next(); err == nil {
			t.Errorf("version %d got frame %d after its goodbye", version, k)
		}
	}
}
