package main

// admissionRules are those of deadlines, credit and overload.
var admissionRules = []mutant{
	{"a refused command that stays in the queue", scriptOnly, by("TestARetryStormKeepsGoodputAndEnds"), []edit{
		{"admit/queue.go", "q.refuseLate(now, u, s, Overloaded); s.empty() {",
			"a := s.arrivals[min(s.first, len(s.arrivals)):]; len(a) > 0 && q.late(now, u, s) {\nq.refuse(s, s.commands[s.taken:a[0].end], Overloaded)\n}\nif s.empty() {"}}},
	{"a deadline that is not kept", scriptOnly, by("TestWhatWasAbandonedInTheQueueChargesNothing"), []edit{
		{"admit/queue.go", "now - terms.Age, now, terms.Patience}", "now - terms.Age, now, 0}"}}},
	{"a reset connection's queue that is still served", scriptOnly, by("TestWhatWasAbandonedInTheQueueChargesNothing"), []edit{
		{"admit/queue.go", "q.clear(s.user.Load(), s, nil)", ""}}},
	{"a backlog in a socket that is not seen", scriptOnly, by("admit.TestWhatNobodyWaitsForIsNotSentOn"), []edit{
		{"admit/queue.go", "count, now - terms.Age, now,", "count, now, now,"}}},
	{"overload that is never noticed", scriptOnly, by("TestARetryStormKeepsGoodputAndEnds"), []edit{
		{"admit/forecast.go", "min(f.grew, f.grim) >= trendWindows", "false"}}},
	{"overload that never ends", scriptOnly, by("admit.TestAStormKeepsGoodputAndEndsWithItsCause"), []edit{
		{"admit/forecast.go", "still := f.refused > f.answered/16", "still := true"}}},
	{"a stall taken for overload", scriptOnly, by("TestAStallAndAnElectionAreWaitedOut"), []edit{
		{"admit/forecast.go", "if min(f.grew, f.grim) >= trendWindows", "if wait > longTrip"}}},
	{"credit that stays long under overload", scriptOnly, by("TestARetryStormKeepsGoodputAndEnds"), []edit{
		{"admit/queue.go", "case f.overloaded, users > 1", "case users > 1"}}},
	{"credit that cannot grow past a slower round trip", scriptOnly, by("admit.TestOverloadEndsThoughTheRoundTripHasGrown"), []edit{
		{"admit/credit.go", "case held && worthIt &&", "case false && worthIt &&"}}},
	{"a replica that does not count the wait for its own loop", scriptOnly, by("TestLoadersAreSlowedAndAnotherUserIsServed"), []edit{
		{"replica/flight.go", " + n.loopWait)", ")"}}},
	{"a loader taken for a gateway", scriptOnly, by("TestLoadersAreSlowedAndAnotherUserIsServed"), []edit{
		{"admit/habit.go", "return h.steps < gatewaySteps && max", "return false && max"}}},
	{"a gateway taken for a loader", scriptOnly, by("TestARetryStormKeepsGoodputAndEnds"), []edit{
		{"admit/habit.go", "return h.steps < gatewaySteps && max", "return max"}}},
	{"a gateway that reconnects taken for a loader", scriptOnly, by("admit.TestAStormKeepsGoodputAndEndsWithItsCause"), []edit{
		{"admit/queue.go", "if u.hangUps.many(now) {", "if false {"}}},
	{"users that do not take turns", scriptOnly, by("admit.TestAFloodingUserIsRefusedFirst"), []edit{
		{"admit/queue.go", "q.userOf(now, s, terms.User)", `q.userOf(now, s, "")`}}},
}
