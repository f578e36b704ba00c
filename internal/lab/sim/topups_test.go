//go:build !race

package sim

import "testing"

func TestBalancesThatAreSetAndEndedUnderOpenCalls(t *testing.T) {
	wantTrialToPass(t, (*world).tryTopUps, 60)
}
