package lua

import "testing"

func TestTimesAreDifferentSeeds(t *testing.T) {
	const source = `
		local function draw(seed) math.randomseed(seed) return math.random() end
		for _, now in ipairs{5, 1.8e12, 1.8e15, -1.8e12} do
			assert(draw(now) == draw(now) and draw(now) ~= draw(now + 1), now)
		end
		assert(draw(2^32 + 7) == draw(7))
		return 1`
	if got := eval(New(), source).Reply.String(); got != "1" {
		t.Error(got)
	}
}
