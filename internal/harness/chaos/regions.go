package chaos

import "slices"

// regionFaults join the brief ones in a cluster that has regions.
var regionFaults = []fault{
	{"kill-region", func(s *injection) { s.onAll(s.busyRegion(), stage.Kill) }},
	{"pause-region", func(s *injection) { s.onAll(s.busyRegion(), stage.Pause) }},
	{"cut-off-region", func(s *injection) { s.stage(s.busyRegion()...).Partition() }},
	{"one-way-region", func(s *injection) { pick(s.random, stage.Deafen, stage.Mute)(s.stage(s.busyRegion()...)) }},
}

// busyRegion returns the nodes of the region that leads a busy range.
func (s *injection) busyRegion() []*member {
	members := s.aimed()
	region := members[0].Region
	return slices.DeleteFunc(members, func(m *member) bool { return m.Region != region })
}
