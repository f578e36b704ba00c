package rpc

import (
	"bytes"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"
)

// The later fields show that both ends still have the same table.
func TestAbridgingChangesOnlyLongStrings(t *testing.T) {
	text := rapid.Custom(func(t *rapid.T) string {
		lengths := []int{0, 1, 2, 126, 127, 128, 1000, headerTableBytes, maxStringBytes, maxStringBytes + 1, 3 * maxStringBytes}
		return strings.Repeat(rapid.SampledFrom([]string{"a", "\xff"}).Draw(t, "byte"), rapid.SampledFrom(lengths).Draw(t, "length"))
	})
	rapid.Check(t, func(t *rapid.T) {
		var block bytes.Buffer
		var sent, got []hpack.HeaderField
		encoder := hpack.NewEncoder(&block)
		encoder.SetMaxDynamicTableSize(rapid.SampledFrom([]uint32{0, 100, headerTableBytes}).Draw(t, "table"))
		for range 20 {
			sent = append(sent, hpack.HeaderField{Name: "n" + text.Draw(t, "name"), Value: text.Draw(t, "value"), Sensitive: rapid.Bool().Draw(t, "secret")})
			encoder.WriteField(sent[len(sent)-1])
		}
		a := abridger{decoder: hpack.NewDecoder(headerTableBytes, func(f hpack.HeaderField) { got = append(got, f) })}
		for block.Len() > 0 {
			if err := a.write(block.Next(rapid.SampledFrom([]int{1, 2, 100, maxFrameBytes}).Draw(t, "fragment"))); err != nil {
				t.Fatal(err)
			}
		}
		if len(got) != len(sent) || a.inField() {
			t.Fatalf("%d of %d fields came through", len(got), len(sent))
		}
		fits := func(got, sent string) bool {
			return got == sent && len(got) <= 2*maxStringBytes || len(sent) > maxStringBytes && len(got) == headerTableBytes
		}
		for i := range sent {
			if !fits(got[i].Name, sent[i].Name) || !fits(got[i].Value, sent[i].Value) {
				t.Fatalf("field %d is %.40q", i, got[i])
			}
		}
	})
}

func TestLongHeadersHarmNoCall(t *testing.T) {
	f := start(t, 1<<30)
	c := f.dial(t)
	c.call(1, "/hold", "")
	others := <-f.held
	for i, size := range []int{10 << 10, 20 << 10, 60 << 10, 8 << 20} {
		stream := uint32(2*i + 3)
		block := callHeaders("/echo", "baggage", strings.Repeat("x", 10<<10), "tracestate", strings.Repeat("x", size), "grpc-timeout", "1H")
		c.WriteHeaders(http2.HeadersFrameParam{StreamID: stream})
		for ; len(block) > maxFrameBytes; block = block[maxFrameBytes:] {
			c.WriteContinuation(stream, false, block[:maxFrameBytes])
		}
		c.WriteContinuation(stream, true, block)
		c.WriteData(stream, true, prefixed(""))
		c.expect(t, `data "\x00\x00\x00\x00\x00"`, "OK")
	}
	others.Reply(nil)
	c.expect(t, `data "\x00\x00\x00\x00\x00"`, "OK")
}

// Envoy queues all that our window allows, and closes a connection that has 10,000 frames queued.
func TestTheConnectionsWindowHoldsAFloodOfLargeCallsBack(t *testing.T) {
	c := start(t, 1<<30).dial(t)
	for {
		frame, err := c.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		if update, ok := frame.(*http2.WindowUpdateFrame); ok {
			if frames := update.Increment / maxFrameBytes; frames > 1000 {
				t.Errorf("the window has room for %d full frames", frames)
			}
			return
		}
	}
}

// A stranger pays for 32 KiB, and may leave its block unfinished.
func TestABlockOfHeadersKeepsLittle(t *testing.T) {
	var h headers
	for _, name := range []string{":method", ":path", "content-type", "grpc-timeout", "authorization"} {
		h.add(hpack.HeaderField{Name: name, Value: strings.Repeat("0", maxStringBytes)})
	}
	if kept := len(h.verb + h.path + h.contentType + h.timeout + h.authorization); kept > maxStringBytes || !h.illegal {
		t.Errorf("it keeps %d bytes; illegal: %v", kept, h.illegal)
	}
}
