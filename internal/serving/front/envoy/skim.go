package envoy

import (
	"math"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

const (
	// maxGistBytes is about as much as a call without room may decode.
	maxGistBytes = 4 << 10
	// maxHeadBytes is for a tag, and a length or a number.
	maxHeadBytes = 20
)

// skimmer is an rpc.Skimmer. Its gist is the same request, with each long value cut down to its two ends.
//
// Values are all that visitors can make long, and most rules can be found from their ends. So a
// request for which there is no room can still be told to name no limit that could refuse it.
type skimmer struct {
	gist []byte
	// head is the beginning of the field that is arriving.
	head []byte
	// within are the descriptor and the entry that are open.
	within []nested
	// at counts the bytes so far. Until end they are a field's content, which is left out from cutFrom to cutTo.
	at, end, cutFrom, cutTo int64
	// lost means that the request is malformed, or too long even so.
	lost bool
}

// nested is a message that ends so far into the request. Its content begins so far into the gist.
type nested struct {
	end     int64
	beginAt int
}

// skimmed returns the gist of a request that is at hand.
func skimmed(request []byte) []byte {
	var s skimmer
	s.Skim(request)
	return s.Gist()
}

// lacksAMiddle reports whether a gist may have lost something on which its rules depend.
func lacksAMiddle(domain *rules.Domain, gist *rls.RateLimitRequest) bool {
	for _, descriptor := range gist.Descriptors {
		for _, entry := range descriptor.Entries {
			if mayBeCut(entry) && domain != nil && domain.ReadsMiddle(entry.Key) {
				return true
			}
		}
	}
	return false
}

// mayBeCut is for an entry of a gist.
func mayBeCut(entry *common.RateLimitDescriptor_Entry) bool {
	return len(entry.Value) == 2*rules.EndBytes
}

func (s *skimmer) Skim(piece []byte) {
	for len(piece) > 0 && !s.lost {
		step := int64(len(piece))
		switch {
		case s.at >= s.end:
			s.head, step = append(s.head, piece[0]), 1
		case s.at < s.cutFrom:
			step = min(step, s.cutFrom-s.at)
			s.keep(piece[:step])
		case s.at < s.cutTo:
			step = min(step, s.cutTo-s.at)
		default:
			step = min(step, s.end-s.at)
			s.keep(piece[:step])
		}
		if s.at, piece = s.at+step, piece[step:]; len(s.head) > 0 {
			s.readHead()
		}
		s.closeNested()
	}
}

func (s *skimmer) Gist() []byte {
	if s.lost || len(s.head) > 0 || len(s.within) > 0 || s.at < s.end {
		return nil
	}
	return s.gist
}

func (s *skimmer) keep(data []byte) {
	if s.lost = s.lost || len(s.gist)+len(data) > maxGistBytes; !s.lost {
		s.gist = append(s.gist, data...)
	}
}

// readHead begins a field, once its head is whole.
func (s *skimmer) readHead() {
	s.lost = len(s.head) > maxHeadBytes
	number, kind, tagBytes := protowire.ConsumeTag(s.head)
	switch {
	case tagBytes < 0:
	case kind == protowire.StartGroupType:
		s.lost = true
	case kind != protowire.BytesType:
		if protowire.ConsumeFieldValue(number, kind, s.head[tagBytes:]) >= 0 {
			s.keep(s.head)
			s.head = s.head[:0]
		}
	default:
		if length, n := protowire.ConsumeVarint(s.head[tagBytes:]); n >= 0 {
			s.keep(s.head[:tagBytes])
			s.head = s.head[:0]
			s.begin(number, int64(min(length, math.MaxUint32+1)))
		}
	}
}

// begin follows the tag of a string or a message.
func (s *skimmer) begin(number protowire.Number, length int64) {
	const descriptors, entries, value = 2, 1, 2
	switch depth := len(s.within); {
	case depth == 0 && number == descriptors, depth == 1 && number == entries:
		s.keep([]byte{0, 0}) // for closeNested
		s.within = append(s.within, nested{s.at + length, len(s.gist)})
		return
	case depth == 2 && number == value && length > 2*rules.EndBytes:
		s.end, s.cutFrom, s.cutTo = s.at+length, s.at+rules.EndBytes, s.at+length-rules.EndBytes
		length = 2 * rules.EndBytes
	default:
		s.end = s.at + length
	}
	s.keep(protowire.AppendVarint(nil, uint64(length)))
}

// closeNested gives the messages that end here their new lengths, in two bytes even if one would do.
func (s *skimmer) closeNested() {
	for len(s.within) > 0 && !s.lost {
		last := len(s.within) - 1
		m := s.within[last]
		if s.at < m.end {
			return
		}
		s.lost = s.at > m.end || s.at < s.end || len(s.head) > 0 // what it holds must end with it
		length := len(s.gist) - m.beginAt
		s.gist[m.beginAt-2], s.gist[m.beginAt-1] = byte(length)|0x80, byte(length>>7)
		s.within = s.within[:last]
	}
}
