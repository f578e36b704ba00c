package admit

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// Gateways that retry meet a fault or a surge, beside a light user and perhaps a loader.
func TestMixedStormsEndAndRefuseOnlyTheirOwnUser(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const end = 3 * second
	for seed := range uint64(48) {
		random := rand.New(rand.NewPCG(seed, 62))
		load, conns := oneOf(random, 0.3, 0.6, 0.8), oneOf(random, 4, 32, 300)
		giveUp, kind := oneOf(random, 20*ms, 100*ms, 250*ms), oneOf(random, "silent", "declaring", "reconnecting")
		cause, lasts := oneOf(random, "stall", "slow", "disks", "surge"), oneOf(random, 100*ms, 400*ms, 800*ms, 1800*ms)
		loads := oneOf(random, "", "gateway", "loader")
		t.Run(fmt.Sprint(load, " ", conns, " ", giveUp, " ", kind, " ", cause, " ", lasts, " ", loads), func(t *testing.T) {
			t.Parallel()
			m, from := newModel(t), end-lasts
			m.pipeline = 8192
			g := m.add(conns, &group{user: "gateway", rate: steady(load * capacity), giveUp: giveUp, declare: kind == "declaring", reconnect: kind == "reconnecting"})
			light, loader := m.add(8, &group{user: "light", rate: steady(capacity / 20)}), new(group)
			if loads != "" {
				loader = m.add(2, &group{user: loads, depth: 1000, patient: true})
			}
			switch cause {
			case "stall":
				m.speed = during(from, end, 0.0, 1)
			case "slow":
				m.speed = during(from, end, 0.3, 1)
			case "disks":
				m.distance = during(from, end, 60*ms, 2*ms)
			case "surge":
				g.rate = during(from, end, 3*capacity, load*capacity)
			}
			m.run(end + 3*second)
			if sum(&g.missed, end+2*second, m.now)+sum(&light.missed, end+second, m.now) > 0 {
				t.Errorf("the gateways missed %v, and the light user %v", g.missed[tenth(end):tenth(m.now)], light.missed[tenth(end):tenth(m.now)])
			}
			if loader.refusals > 0 || light.refusals > 0 && (cause != "stall" || lasts < second) {
				t.Errorf("%d of the loader's commands were refused, and these of the light user's: %v", loader.refusals, light.failed[:tenth(m.now)])
			}
		})
	}
}
