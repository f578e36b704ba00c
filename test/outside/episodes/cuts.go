package episodes

import (
	"slices"
	"time"
)

var cuts = []Episode{
	{"cut", isolate(true, true)}, {"cut-outgoing", isolate(true, false)}, {"cut-incoming", isolate(false, true)},
	{"cut-one-link", cutOneLink}, {"cut-any", cutAny}, {"bridge", bridge}, {"bare-majorities", bareMajorities},
	{"lost-replies", lostReplies}, {"late-requests", lateRequests}, {"slow-links", slowLinks}, {"cut-with-lax-flags", cutWithLaxFlags},
}

func isolate(outgoing, incoming bool) func(*Stage) {
	return func(s *Stage) {
		if outgoing {
			s.CutOneWay(s.minority(), s.majority())
		}
		if incoming {
			s.CutOneWay(s.majority(), s.minority())
		}
		s.silent(9, s.minority(), func() { s.mustHide(2*s.aWhile(), s.majority()) })
	}
}

func cutOneLink(s *Stage) {
	s.Cut(s.r[:1], s.r[1:2])
	s.mustServe(35, 2*s.aWhile(), everybody...)
}

// cutAny spares only the links among three replicas.
func cutAny(s *Stage) {
	for _, a := range s.r[:2] {
		for _, b := range s.r {
			for _, link := range [][]int{{a, b}, {b, a}} {
				if s.coin() {
					s.CutOneWay(link[:1], link[1:])
				}
			}
		}
	}
	s.mustServe(35, 2*s.aWhile(), slices.Concat(s.r[2:], edges)...)
}

// bridge leaves one replica between two pairs, so that each replica is in a connected majority.
func bridge(s *Stage) {
	if s.coin() {
		s.r[0], s.r[2] = s.r[2], s.r[0]
	}
	s.Cut(s.r[:2], s.r[3:])
	s.mustServe(35, 2*s.aWhile(), everybody...)
}

// bareMajorities follow each other at once, and may share only one replica.
func bareMajorities(s *Stage) {
	for range 4 {
		s.Cut(s.r[:2], s.r)
		s.silent(9, s.r[:2], func() { s.mustServe(35, s.between(100*time.Millisecond, 2*time.Second), s.r[2:]...) })
		s.mend()
		s.r = s.dice.Perm(len(replicas))
	}
}

func lostReplies(s *Stage) {
	for range 5 {
		s.CutOneWay(s.dice.Perm(len(replicas))[:1+s.dice.IntN(len(replicas))], proxies)
		time.Sleep(s.between(10*time.Millisecond, 2*time.Second))
		s.mend()
		time.Sleep(200 * time.Millisecond)
	}
}

func lateRequests(s *Stage) {
	s.CutOneWay(proxies, s.r[:2+s.few])
	s.mustServe(35, 2*s.aWhile(), edges...)
}

func slowLinks(s *Stage) {
	for range 25 {
		ends := s.some(2)
		s.Delay(ends[0], ends[1], s.between(time.Millisecond, 60*time.Millisecond))
	}
	s.mustServe(35, 4*time.Second, everybody...)
}

// cutWithLaxFlags gives two replicas every setting that trades safety or patience for speed.
// They must still acknowledge nothing by themselves.
func cutWithLaxFlags(s *Stage) {
	pair := s.r[:2]
	s.Kill(pair...)
	for _, id := range pair {
		s.StartWith(id, "--strict-start=false", "--insecure", "--election-timeout=1ms", "--deadline=60s", "--checkpoint-every=64KiB")
	}
	s.mustServe(35, 0, pair...)
	s.Cut(pair, s.r[2:])
	s.silent(92, pair, func() {
		time.Sleep(2 * time.Second)
		for _, id := range pair {
			reply := s.RESP(id).Within(time.Second).Ask("TH.ADD", s.load.Key("lax"), "1")
			s.ledger.Of(92).Expect(reply != "OK", "replica %d acknowledged an addition with one peer", id)
		}
	})
	s.Kill(pair...)
}
