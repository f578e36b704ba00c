package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/paxos"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// A frame between replicas is a kind, the sender's cluster, and a body. Any
// change to one needs a new wire version in package peer.
const (
	kindProtocol = iota + 1
	kindBeacon
	kindHistoryRequest
	kindHistoryPiece
	kindChunkRequest
	kindChunkReply
)

// Frame is a parsed frame.
type Frame struct {
	cluster uint64
	body    any
}

func appendHeader(dst []byte, kind byte, cluster uint64) wire.Writer {
	w := wire.Writer(dst)
	w.Byte(kind)
	w.Fixed(cluster)
	return w
}

// ParseFrame keeps slices of data. It needs no Node, so it can run on the
// goroutine that read the frame.
func ParseFrame(data []byte, decoder *paxos.Decoder) (f *Frame, err error) {
	r := wire.NewReader(data)
	kind := r.Byte()
	f = &Frame{cluster: r.Fixed()}
	switch kind {
	case kindProtocol:
		f.body, err = decoder.Frame(r.Take(len(r.Rest())))
	case kindBeacon:
		f.body = readBeacon(r)
	case kindHistoryRequest:
		f.body = &historyRequest{r.Uint(), r.Uint(), readCursor(r)}
	case kindHistoryPiece:
		m := &historyPiece{ticket: r.Uint()}
		m.history, err = decoder.History(r.Bytes())
		m.next, m.last, m.gone = readCursor(r), r.Bool(), r.Bool()
		f.body = m
	case kindChunkRequest:
		f.body = &chunkRequest{r.Uint(), r.Below(chunks+1) - 1}
	case kindChunkReply:
		f.body = &chunkReply{chunkRequest{r.Uint(), r.Below(chunks+1) - 1}, r.Bytes()}
	default:
		r.Require(false)
	}
	if err != nil {
		return nil, err
	}
	return f, r.End()
}
