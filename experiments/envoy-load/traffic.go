//go:build linux

package main

import (
	wire "encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const maxRequestBytes = 256

// A call has the first one, two or three of these. The popular keys run out.
var limits = []struct {
	name         string
	keys         uint64
	allowedAYear uint32
}{
	{"user", 1_000_000, 100},
	{"remote_address", 100_000, 1000},
	{"route", 1000, 20_000},
}

func rules() string {
	text := "domain: shop\ndescriptors:\n"
	for _, l := range limits {
		text += fmt.Sprintf("- {key: %s, rate_limit: {unit: year, requests_per_unit: %d}}\n", l.name, l.allowedAYear)
	}
	return text
}

type key struct{ limit, index uint32 }

// verdict is what one descriptor was told.
type verdict struct {
	key
	left uint32
	code rls.RateLimitResponse_Code // UNKNOWN if the call failed
}

// traffic makes one connection's requests, and keeps their verdicts.
type traffic struct {
	random   *rand.Rand
	zipf     []*rand.Zipf
	verdicts []verdict
}

func newTraffic(seed uint64) traffic {
	t := traffic{random: rand.New(rand.NewPCG(seed, 0))}
	for _, l := range limits {
		t.zipf = append(t.zipf, rand.NewZipf(t.random, 1.01, 4, l.keys-1))
	}
	return t
}

func (t *traffic) pick() []key {
	keys := make([]key, 1+t.random.IntN(len(limits)))
	for i := range keys {
		keys[i] = key{uint32(i), uint32(t.zipf[i].Uint64())}
	}
	return keys
}

// appendRequest encodes a RateLimitRequest behind gRPC's prefix.
func appendRequest(out []byte, keys []key) []byte {
	field := func(out []byte, number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(out, number, protowire.BytesType), value)
	}
	var rooms [4][maxRequestBytes]byte
	request := field(rooms[0][:0], 1, []byte("shop"))
	for _, k := range keys {
		value := strconv.AppendUint(rooms[1][:0], 1e11+uint64(k.index), 10)
		entry := field(field(rooms[2][:0], 1, []byte(limits[k.limit].name)), 2, value)
		request = field(request, 2, field(rooms[3][:0], 1, entry))
	}
	return append(wire.BigEndian.AppendUint32(append(out, 0), uint32(len(request))), request...)
}

func (t *traffic) record(keys []key, message []byte) {
	if message == nil {
		for _, k := range keys {
			t.verdicts = append(t.verdicts, verdict{key: k})
		}
		return
	}
	var response rls.RateLimitResponse
	must(0, proto.Unmarshal(message[5:], &response))
	if len(response.Statuses) != len(keys) {
		log.Fatalf("%v got %v", keys, &response)
	}
	overall := rls.RateLimitResponse_OK
	for i, s := range response.Statuses {
		t.verdicts = append(t.verdicts, verdict{keys[i], s.LimitRemaining, s.Code})
		overall = max(overall, s.Code)
	}
	if response.OverallCode != overall {
		log.Fatalf("%v got %v", keys, &response)
	}
}

// audit requires that each key counted down from its limit, one hit at a time,
// and refused only at the end. A failed call may or may not have counted.
func audit(callers []*caller) error {
	type account struct {
		left            []uint32
		refused, unsure int
	}
	accounts := map[key]account{}
	for _, c := range callers {
		for _, v := range c.verdicts {
			a := accounts[v.key]
			switch v.code {
			case rls.RateLimitResponse_OK:
				a.left = append(a.left, v.left)
			case rls.RateLimitResponse_OVER_LIMIT:
				a.refused++
			default:
				a.unsure++
			}
			accounts[v.key] = a
		}
	}
	for k, a := range accounts {
		limit, admitted := int(limits[k.limit].allowedAYear), len(a.left)
		slices.Sort(a.left)
		repeated := len(slices.Compact(a.left)) < admitted
		outOfRange := admitted > 0 && (int(slices.Max(a.left)) >= limit || int(a.left[0]) < limit-admitted-a.unsure)
		refusedEarly := a.refused > 0 && admitted+a.unsure < limit
		if repeated || outOfRange || refusedEarly {
			return fmt.Errorf("%s %d, with a limit of %d, has wrong verdicts: %+v", limits[k.limit].name, k.index, limit, a)
		}
	}
	return nil
}
