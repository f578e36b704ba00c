package episodes

import "time"

// In these, the edges send one pipeline to several replicas, whose copies then run in any order.
var hedges = []Episode{{"overtaken-copies", overtakenCopies}, {"overtaken-copies-under-load", func(s *Stage) { s.hinderEdges() }}}

func overtakenCopies(s *Stage) {
	s.load.Lull(true)
	s.hinderEdges()
}

// hinderEdges holds up requests, replies or whole replicas for about as long as an edge waits before it
// tries another. A majority is always sound, so next to no write stays in doubt, and every reply can be judged.
func (s *Stage) hinderEdges() {
	defer s.load.PipelineAtEdges()()
	for range 60 {
		s.r = s.dice.Perm(len(replicas))
		who := s.r[:1+s.dice.IntN(2)]
		switch s.dice.IntN(12) {
		case 0, 1, 2:
			s.Freeze(who...)
		case 3, 4:
			s.CutOneWay(edges, s.r[:1+s.dice.IntN(4)])
		case 5, 6:
			s.CutOneWay(s.r[:1+s.dice.IntN(4)], edges)
		case 7, 8: // they have the commands, and propose them late
			s.CutOneWay(who, replicas)
		case 9, 10:
			for _, to := range replicas {
				s.Delay(edges[s.dice.IntN(len(edges))], to, s.between(time.Millisecond, 100*time.Millisecond))
			}
		default:
			s.Kill(who[0])
		}
		time.Sleep(s.between(5*time.Millisecond, 400*time.Millisecond))
		s.Thaw(replicas...)
		s.Mend(func() bool { return s.dice.IntN(6) == 0 })
		if !s.Running(who[0]) {
			s.Start(who[0])
			s.allServe()
		}
		time.Sleep(s.between(5*time.Millisecond, 200*time.Millisecond))
	}
}
