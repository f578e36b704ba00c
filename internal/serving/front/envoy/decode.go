package envoy

import (
	"cmp"
	"errors"
	"iter"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
)

const (
	// requestGrowth allows for a request's text to be decoded, escaped in a key, and
	// copied into a label.
	requestGrowth = 8
	// partBytes is for a message within a request, which may be two bytes on the wire.
	partBytes = 192
)

var errGroup = errors.New("it has a group, which proto3 does not")

// decode has the call pay for its request first.
func decode(call *rpc.Call, message []byte, request proto.Message) error {
	if err := payFor(call, message, request); err != nil {
		return err
	}
	return undecodable(mergeInto(request, message))
}

// payFor charges the call for decoding a message of the request's type, and checks its form.
func payFor(call *rpc.Call, message []byte, request proto.Message) error {
	parts, err := countParts(message, request.ProtoReflect().Descriptor())
	if err == nil && !call.Hold(bytesToDecode(message, parts)) {
		return rpc.ErrNoMemory
	}
	return undecodable(err)
}

func bytesToDecode(message []byte, parts int) int {
	return requestGrowth*len(message) + partBytes*parts
}

func undecodable(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.Internal, "the request cannot be decoded: "+err.Error())
}

func mergeInto(into proto.Message, fields []byte) error {
	return proto.UnmarshalOptions{Merge: true}.Unmarshal(fields, into)
}

// decodeRequest reads the strings itself. The library insists that they are UTF-8, but
// Envoy fills them with whatever bytes its visitor sent. The message must have passed countParts.
func decodeRequest(message []byte, request *rls.RateLimitRequest) (err error) {
	const domain, descriptors = 1, 2
	for f := range fieldsOf(message) {
		switch {
		case f.is(domain):
			request.Domain = string(f.content)
		case f.is(descriptors):
			descriptor := new(common.RateLimitDescriptor)
			request.Descriptors = append(request.Descriptors, descriptor)
			err = cmp.Or(err, decodeDescriptor(f.content, descriptor))
		default:
			err = cmp.Or(err, mergeInto(request, f.whole))
		}
	}
	return err
}

func decodeDescriptor(message []byte, descriptor *common.RateLimitDescriptor) (err error) {
	const entries = 1
	for f := range fieldsOf(message) {
		if f.is(entries) {
			descriptor.Entries = append(descriptor.Entries, decodeEntry(f.content))
		} else {
			err = cmp.Or(err, mergeInto(descriptor, f.whole))
		}
	}
	return err
}

func decodeEntry(message []byte) *common.RateLimitDescriptor_Entry {
	const key, value = 1, 2
	entry := new(common.RateLimitDescriptor_Entry)
	for f := range fieldsOf(message) {
		if f.is(key) {
			entry.Key = string(f.content)
		} else if f.is(value) {
			entry.Value = string(f.content)
		} else {
			entry.ProtoReflect().SetUnknown(append(entry.ProtoReflect().GetUnknown(), f.whole...))
		}
	}
	return entry
}

// wireField is a field as it is encoded. Only a string or a message has content.
type wireField struct {
	number         protowire.Number
	kind           protowire.Type
	whole, content []byte
}

// is reports whether this is the string or message of that number.
func (f wireField) is(number protowire.Number) bool {
	return f.number == number && f.kind == protowire.BytesType
}

// fieldsOf stops at a field that is malformed.
func fieldsOf(message []byte) iter.Seq[wireField] {
	return func(yield func(wireField) bool) {
		for len(message) > 0 {
			number, kind, size := protowire.ConsumeField(message)
			if size < 0 {
				return
			}
			f := wireField{number: number, kind: kind, whole: message[:size]}
			if kind == protowire.BytesType {
				_, _, tagBytes := protowire.ConsumeTag(message)
				f.content, _ = protowire.ConsumeBytes(message[tagBytes:])
			}
			if message = message[size:]; !yield(f) {
				return
			}
		}
	}
}

// countParts counts the messages within one, whose type must not contain itself.
//
// It refuses groups. The decoder would skip them by recursion, so that 10 KB of
// them would leave the connection's goroutine with a megabyte of stack.
func countParts(message []byte, schema protoreflect.MessageDescriptor) (parts int, err error) {
	for fields := schema.Fields(); len(message) > 0; {
		number, kind, tagBytes := protowire.ConsumeTag(message)
		if tagBytes < 0 {
			return 0, protowire.ParseError(tagBytes)
		}
		if kind == protowire.StartGroupType {
			return 0, errGroup
		}
		value := message[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, kind, value)
		if valueBytes < 0 {
			return 0, protowire.ParseError(valueBytes)
		}
		message = value[valueBytes:]

		if field := fields.ByNumber(number); kind == protowire.BytesType && field != nil && field.Message() != nil {
			part, _ := protowire.ConsumeBytes(value)
			within, err := countParts(part, field.Message())
			if err != nil {
				return 0, err
			}
			parts += 1 + within
		}
	}
	return parts, nil
}
