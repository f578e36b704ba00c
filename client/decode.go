package client

import (
	"errors"
	"math"
	"math/big"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// decodeStatus tells OK from the nil of a write whose condition failed.
func decodeStatus(reply command.Reply) (bool, error) {
	v, _, _ := reply.Next()
	if v.Type != command.TypeStatus && v.Type != command.TypeNil {
		return false, unexpected(reply)
	}
	return v.Type == command.TypeStatus, nil
}

func decodeInt(reply command.Reply) (int64, error) {
	v, _, _ := reply.Next()
	if v.Type != command.TypeInt {
		return 0, unexpected(reply)
	}
	return v.Int, nil
}

func decodeCounter(reply command.Reply) (*big.Int, error) {
	v, _, _ := reply.Next()
	if v.Type == command.TypeNil {
		return nil, nil
	}
	if v.Type != command.TypeBulk {
		return nil, unexpected(reply)
	}
	value, ok := new(big.Int).SetString(string(v.Bytes), 10)
	if !ok || value.String() != string(v.Bytes) { // such as "007"
		return nil, &Error{Kind: ErrWrongType, cause: errors.New("the key holds a string, and no counter")}
	}
	return value, nil
}

// decodeDecision reads the two integers of a budget, the four of a rate limit, or those of a Spend.
func decodeDecision(reply command.Reply) (Decision, error) {
	var space [4 + command.MaxSources]int64
	ints, ok := reply.Ints(space[:0])
	if len(ints) > 4 {
		return decodeSpent(reply)
	}
	if !ok || len(ints) != 2 && len(ints) != 4 {
		return Decision{}, unexpected(reply)
	}
	return Decision{Granted: space[0] == 1, Remaining: space[1], RetryAfter: duration(space[2]), ResetAfter: duration(space[3])}, nil
}

func decodeVerdict(reply command.Reply) (Verdict, error) {
	head, rest, _ := reply.Next()
	granted, rest, _ := rest.Next()
	if head.Type != command.TypeArray || head.Int < 1 || granted.Type != command.TypeInt {
		return Verdict{}, unexpected(reply)
	}
	verdict := Verdict{Granted: granted.Int == 1, Checks: make([]Decision, head.Int-1)}
	for i := range verdict.Checks {
		var check command.Reply
		var err error
		check, rest, _ = rest.Split()
		if verdict.Checks[i], err = decodeDecision(check); err != nil {
			return Verdict{}, err
		}
	}
	return verdict, nil
}

// duration stops at the longest there is, some 292 years.
func duration(ms int64) time.Duration {
	return time.Duration(min(ms, math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
}
