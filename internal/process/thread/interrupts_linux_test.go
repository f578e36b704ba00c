package thread

import "testing"

func TestACoreThatTakesADevicesInterruptsIsNotClaimed(t *testing.T) {
	const head = "     CPU0  CPU1  CPU2  CPU5\n"
	const others = " LOC:  9 9 900000 9  Local timer interrupts\n ERR: 0\n\n"
	for _, c := range []struct {
		name, table string
		cores       []int
		want        int
	}{
		{"one queue", head + " 36:  0 0 3 5000  PCI-MSIX 1-edge virtio1-req.0\n" + others, []int{0, 2, 5}, 1},
		{"a queue for each core", head + " 36: 800 0 0 0 nvme\n 37: 0 900 0 0 nvme\n 38: 0 0 700 0 nvme\n 39: 0 0 0 990 nvme\n", []int{0, 2, 5}, 2},
		{"no other core", head + " 36:  0 0 3 5000 virtio1-req.0\n", []int{5}, -1},
		{"a container that hides the table", "", []int{0, 5}, 1},
	} {
		if got := bestToClaim(c.cores, parseInterrupts(c.table)); got != c.want {
			t.Errorf("%s: it chose place %d of %v, and not %d", c.name, got, c.cores, c.want)
		}
	}
}
