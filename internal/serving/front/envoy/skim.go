package envoy

import (
	"math"
	"slices"
	"strconv"
	"sync"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

const (
	// maxEntriesBytes is how much of its entries a call without room may keep, for the keys of its reports.
	maxEntriesBytes = 4 << 10
	// maxGistBytes adds the domain, and every descriptor's hits and limit.
	maxGistBytes = maxEntriesBytes + maxDescriptors*40
	// maxHeadBytes is for a tag, and a length or a number.
	maxHeadBytes = 20

	descriptorsField = 2
	// oneHit is the field hits_addend, as Envoy fills it by default.
	oneHit = "\x18\x01"
)

// descriptorHead leaves room for a length.
var descriptorHead = [...]byte{descriptorsField<<3 | byte(protowire.BytesType), 0, 0}

// skimmer is an rpc.Skimmer. It finds each descriptor's rule as the request passes by, so a call
// for which there is no room is judged by its own rules like any other.
//
// Its gist is the same request, without the entries of those descriptors that did not fit. If there
// are too many, it also lacks those that are idle, which means that they have no bearing on the verdict.
type skimmer struct {
	rules  *rules.Set
	domain *rules.Domain
	gist   []byte
	// stripped are the descriptors that have lost their entries.
	stripped []finding
	// These count the gist's descriptors that have ended, and what it has had of their entries.
	descriptors, entriesBytes int
	open                      passing
	// isIdle is for each of the gist's descriptors, until it is abridged.
	isIdle   [maxDescriptors + 1]bool
	abridged bool
	// replacing are the unlimited rules so far that replace others.
	replacing []*rules.Rule

	// head is the beginning of the field that is arriving.
	head []byte
	// within says where the descriptor and the entry that are open end.
	within []int64
	// at counts the bytes so far. Until end they are the content of a field.
	at, end int64
	content content
	// beginAt is where in the gist the content of the domain, or of the open descriptor, begins.
	beginAt int
	// disordered means that a domain or a key came after what depends on it, which no library of protobuf brings about.
	disordered bool
	// lost means that the request is malformed, or has more limits than any call may.
	lost bool
	// isOdd means that something in the request may bear on the verdict other than by refusing, or be a report. binds says that a rule can refuse.
	isOdd, binds bool
}

// spareSkimmers keep their buffers, which are small.
var spareSkimmers = sync.Pool{New: func() any { return new(skimmer) }}

func newSkimmer(set *rules.Set) *skimmer {
	s := spareSkimmers.Get().(*skimmer)
	s.rules = set
	return s
}

// release needs a skimmer that has seen a whole request.
func (s *skimmer) release() {
	*s = skimmer{gist: s.gist[:0], head: s.head[:0], within: s.within[:0], open: s.open}
	spareSkimmers.Put(s)
}

// isPlainlyRefused reports that a call without room is refused, and has no usage to keep. That is so of nearly all in a
// storm, and to make their checks would cost half as much as to serve them. It may report false of such a call too.
func (s *skimmer) isPlainlyRefused() bool {
	return s.whole() && s.binds && !s.isOdd && !s.disordered
}

// notePlainness is for the descriptor that has just ended.
func (s *skimmer) notePlainness() {
	c := check{Match: rules.Match{Rule: s.open.walk.Rule()}, hits: 1}
	if s.isOdd = s.isOdd || s.open.namesHits || !s.open.fits(); c.Rule != nil {
		s.isOdd = s.isOdd || int(c.Rule.Algorithm) >= len(kinds) || len(c.Rule.Replaces) > 0 || c.inQuotaMode() || c.isReport()
		s.binds = s.binds || c.binding()
	}
}

// content is what the bytes of a field are to a skimmer.
type content uint8

const (
	ignored content = iota
	copied
	domainName
	entryKey
	entryValue
)

// finding stands for the entries of a descriptor.
type finding struct {
	descriptor int
	rule       *rules.Rule // may be nil
	way        way
}

// match has a key that is unique in the request, and is no limit's.
func (f finding) match(domain string) rules.Match {
	if f.rule == nil {
		return rules.Match{}
	}
	return rules.Match{Rule: f.rule, Key: strconv.AppendInt(append(rules.KeyPrefix(domain), '#'), int64(f.descriptor), 10)}
}

func (s *skimmer) Skim(piece []byte) {
	for len(piece) > 0 && !s.lost {
		if step := min(int64(len(piece)), s.end-s.at); step > 0 {
			s.at += step
			s.take(piece[:step])
			piece = piece[step:]
		} else {
			s.head, s.at, piece = append(s.head, piece[0]), s.at+1, piece[1:]
			s.readHead()
		}
		s.closeNested()
	}
}

// whole reports whether all that has come makes a request, of which the rules are known.
func (s *skimmer) whole() bool {
	return !s.lost && len(s.head) == 0 && len(s.within) == 0 && s.at >= s.end && !(s.disordered && len(s.stripped) > 0)
}

// checks reports false for a request that no call may have.
func (s *skimmer) checks() ([]*check, bool) {
	var request rls.RateLimitRequest
	if !s.whole() {
		return nil, false
	}
	if _, err := countParts(s.gist, request.ProtoReflect().Descriptor()); err != nil || decodeRequest(s.gist, &request) != nil {
		return nil, false
	}
	if s.abridged {
		request.Descriptors = append(request.Descriptors, new(common.RateLimitDescriptor)) // in case all were idle
	}
	checks, err := makeChecks(s.domain, &request, s.stripped...)
	return checks, err == nil
}

func (s *skimmer) keep(data []byte) {
	if s.lost = s.lost || len(s.gist)+len(data) > maxGistBytes; !s.lost {
		s.gist = append(s.gist, data...)
	}
}

func (s *skimmer) take(piece []byte) {
	switch s.content {
	case copied:
		s.keep(piece)
	case domainName:
		if s.keep(piece); s.at == s.end {
			s.domain = s.rules.Domain(string(s.gist[s.beginAt:]))
		}
	case entryKey:
		s.open.takeKey(piece)
	case entryValue:
		s.open.takeValue(piece)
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
			if len(s.within) < 2 {
				s.keep(s.head)
				s.isOdd = s.isOdd || len(s.within) > 0 || string(s.head) != oneHit
			}
			s.head = s.head[:0]
		}
	default:
		if length, n := protowire.ConsumeVarint(s.head[tagBytes:]); n >= 0 {
			s.begin(number, s.at+int64(min(length, math.MaxUint32+1)))
			s.head = s.head[:0]
		}
	}
}

// begin follows the head of a string or a message.
func (s *skimmer) begin(number protowire.Number, end int64) {
	const domain, entries, limit, hits, key, value = 1, 1, 2, 3, 1, 2
	switch depth := len(s.within); {
	case depth == 0 && number == descriptorsField:
		s.keep(descriptorHead[:])
		s.within, s.beginAt = append(s.within, end), len(s.gist)
		s.open.begin(s.domain, maxEntriesBytes-s.entriesBytes)
		return
	case depth == 1 && number == entries:
		s.within = append(s.within, end)
		return
	case depth == 0 && number == domain:
		s.keep(s.head)
		s.content, s.beginAt, s.domain = domainName, len(s.gist), nil
		s.disordered = s.disordered || s.descriptors > 0 || s.abridged
	case depth == 1 && (number == limit || number == hits):
		s.keep(s.head)
		s.content, s.open.hasLimit, s.isOdd = copied, s.open.hasLimit || number == limit, true
	case depth == 2 && (number == key || number == value):
		s.content = entryKey + content(number-key)
		s.disordered = s.disordered || s.open.latest >= s.content
		s.open.beginField(s.content)
	default:
		s.content = ignored
	}
	s.end = end
}

// closeNested closes the messages that end here.
func (s *skimmer) closeNested() {
	for last := len(s.within) - 1; last >= 0 && !s.lost && s.at >= s.within[last]; last-- {
		s.lost = s.at > s.within[last] || s.at < s.end || len(s.head) > 0 // what it holds must end with it
		if s.within = s.within[:last]; last > 0 {
			s.open.closeEntry()
		} else {
			s.closeDescriptor()
		}
	}
}

// closeDescriptor gives it its new length, in two bytes even if one would do.
func (s *skimmer) closeDescriptor() {
	s.notePlainness()
	isIdle := s.judgeIdle()
	if isIdle && s.abridged {
		s.gist = s.gist[:s.beginAt-len(descriptorHead)]
		return
	}
	if s.open.fits() {
		s.keep(s.open.entries)
		s.entriesBytes += len(s.open.entries)
	} else {
		s.stripped = append(s.stripped, finding{s.descriptors, s.open.walk.Rule(), s.open.way})
	}
	length := len(s.gist) - s.beginAt
	s.gist[s.beginAt-2], s.gist[s.beginAt-1] = byte(length)|0x80, byte(length>>7)
	if s.descriptors++; !s.abridged {
		if s.isIdle[s.descriptors-1] = isIdle; s.descriptors > maxDescriptors {
			s.abridge()
		}
	}
	s.lost = s.lost || s.descriptors-len(s.replacing) > maxDescriptors
}

// judgeIdle is for the descriptor that has just ended.
func (s *skimmer) judgeIdle() bool {
	switch rule := s.open.walk.Rule(); {
	case s.open.hasLimit:
		return s.domain == nil
	case rule == nil:
		return true
	case !rule.Unlimited || rule.Quota:
		return false
	case len(rule.Replaces) > 0 && !slices.Contains(s.replacing, rule):
		s.replacing = append(s.replacing, rule)
		return false
	}
	return true
}

// abridge takes the idle descriptors out of the gist.
func (s *skimmer) abridge() {
	gist, stripped, at := s.gist, s.stripped, 0
	s.gist, s.stripped, s.descriptors, s.abridged = gist[:0], stripped[:0], 0, true
	for f := range fieldsOf(gist) {
		if f.number != descriptorsField || f.kind != protowire.BytesType {
			s.gist = append(s.gist, f.whole...)
			continue
		}
		isStripped := len(stripped) > 0 && stripped[0].descriptor == at
		if !s.isIdle[at] {
			if s.gist = append(s.gist, f.whole...); isStripped {
				s.stripped = append(s.stripped, finding{s.descriptors, stripped[0].rule, stripped[0].way})
			}
			s.descriptors++
		}
		if at++; isStripped {
			stripped = stripped[1:]
		}
	}
}
