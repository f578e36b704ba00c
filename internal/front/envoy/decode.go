package envoy

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallyhouse/tallyhouse/internal/front/envoy/rpc"
)

const (
	// requestGrowth allows for a request's text to be decoded, escaped in a key, and
	// copied into a label.
	requestGrowth = 8
	// partBytes is for a message within a request, which may be two bytes on the wire.
	partBytes = 192
)

var errGroup = errors.New("it has a group, which proto3 does not")

// decode has the call pay for its request first, and returns how much that was.
func decode(call *rpc.Call, message []byte, request proto.Message) (bytes int, err error) {
	parts, err := countParts(message, request.ProtoReflect().Descriptor())
	if err == nil {
		if bytes = requestGrowth*len(message) + partBytes*parts; !call.Hold(bytes) {
			return 0, rpc.ErrNoMemory
		}
		err = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(message, request)
	}
	if err != nil {
		return 0, status.Error(codes.Internal, "the request cannot be decoded: "+err.Error())
	}
	return bytes, nil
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
