package script

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

func TestAScriptThatIsTooLongAbortsItsTransaction(t *testing.T) {
	m, local, key := quota.NewMachine(quota.Config{Chunks: 1}), new(Local), []byte("budget")
	set := command.Op{Kind: command.KindSet, Key: key, N: 100}.Append(nil)
	long := new(Builder).Eval([]byte("return {"+strings.Repeat("1,", 5000)+"}"), [][]byte{key}, nil, false)
	reply := local.Run(m, slices.Concat(command.AppendGroup(nil, command.KindMulti, 2), set, long), epoch)
	left := local.Run(m, command.Op{Kind: command.KindGet, Key: key}.Append(nil), epoch)
	if reply.Code() != command.CodeAborted || !bytes.Equal(left, command.AppendNil(nil)) {
		t.Errorf("it gave %v, and left %v", reply, left)
	}
}

// Each of these would hold a worker for 50 ms to 3 s, in few instructions and with no write.
func TestFloatsThatAreSlowToReadArePaidFor(t *testing.T) {
	for _, source := range []string{
		`local args = {} for i = 1, 2000 do args[i] = '1.7976931348623158079e308' end
		 for i = 1, 30 do redis.call('zadd', KEYS[1], 'xx', unpack(args)) end`,
		`for i = 1, 1500 do redis.call('zcount', KEYS[1], '4.9e-324', '( 4.9e-324') end`,
		`redis.call('set', KEYS[1], '1e-300') for i = 1, 2000 do redis.pcall('incrbyfloat', KEYS[1], 'inf') end`,
	} {
		call := new(Builder).Eval([]byte(source), [][]byte{[]byte("k")}, nil, false)
		reply := new(Local).Run(quota.NewMachine(quota.Config{Chunks: 1}), call, epoch)
		if !strings.Contains(reply.String(), "more work than one may") {
			t.Errorf("%s gave %v", source, reply)
		}
	}
}
