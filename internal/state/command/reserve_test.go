package command

import "testing"

func TestACallMayReserveOnlyIfItNamesTheCommand(t *testing.T) {
	for program, want := range map[string]bool{
		"redis.call('th.reserve', k, h, 1, 9)": true, "redis.call('TH.ALL', 'RESERVE', k, h, 1, 9)": true,
		"SET notice All rights reserved": false,
	} {
		if got := Command(Call{Program: []byte(program)}.Append(nil, nil)).MayReserve(); got != want {
			t.Errorf("%s: %v", program, got)
		}
	}
}
