package chaos

import (
	"errors"
	"os"
)

// freeBytesFile tells a node how little free space its disk is to claim.
func freeBytesFile(data string) string { return data + ".free" }

// fillDisks has one disk, or every disk, claim to be down to its reserve or beyond.
func (s *injection) fillDisks() error {
	victims := s.aimed()
	if s.random.IntN(2) == 0 {
		victims = victims[:1]
	}
	s.begin(victims...)
	var err error
	for _, m := range victims {
		free := []string{"8000000", "0"}[s.random.IntN(2)]
		err = errors.Join(err, os.WriteFile(freeBytesFile(m.Data), []byte(free), 0o644))
		defer os.Remove(freeBytesFile(m.Data))
	}
	s.linger()
	s.linger()
	return err
}

// newAddresses restarts a majority of the nodes, or all, on addresses that nobody knows.
func (s *injection) newAddresses() error {
	victims := s.putFirst(s.watcher.directoryHolders())
	if s.random.IntN(2) == 0 {
		victims = victims[:len(victims)/2+1]
	}
	return s.onAll(victims, func(m *member) (err error) {
		m.Kill()
		s.network.Withdraw(m.Advertise)
		m.Advertise, err = s.network.Proxy(m.Addr, m.ID)
		return err
	})
}

// rollingReboot crashes every machine in turn. With five replicas, one of the nodes is away throughout.
func (s *injection) rollingReboot() error { return s.roll(reboot, s.fewestReplicas() == 5) }

// plannedReboots has each node lend its mark over its reboot. Half of the time, one of the nodes is away throughout.
func (s *injection) plannedReboots() error {
	return s.roll(func(m *member) error {
		m.StopForReboot()
		return reboot(m)
	}, s.random.IntN(2) == 0)
}

// roll takes every machine down in turn, and waits for each node to be ready, as an operator's script would.
func (s *injection) roll(takeDown action, oneAway bool) error {
	members := s.shuffled()
	if !s.claim(members...) {
		return nil
	}
	s.begin(members...)
	if oneAway {
		members[0].Kill()
		members = members[1:]
	}
	for _, m := range members {
		if err := takeDown(m); err != nil {
			return err
		}
		s.startAndAwait(m)
	}
	return nil
}
