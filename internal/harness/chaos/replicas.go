package chaos

import (
	"cmp"
	"context"
	"strconv"
	"sync"
)

// replication keeps changes of the number of replicas from taking other faults beyond what is promised.
type replication struct {
	mu       sync.Mutex
	setting  int  // zero until a change has been tried; while one is under way, five
	changing bool // that is so now
	pins     int  // the faults under way that rely on the setting
}

// changeReplicas goes from three replicas of each range to five, or back. The ranges follow amid the other faults.
func (s *injection) changeReplicas() {
	r := &s.replication
	r.mu.Lock()
	defer r.mu.Unlock()
	from, to, staying := cmp.Or(r.setting, s.Replicas), 5, 0
	if from == 5 {
		to = 3
	}
	for _, m := range s.all() {
		if !m.leaving.Load() {
			staying++
		}
	}
	if r.changing || r.pins > 0 || staying < 5 {
		return
	}
	r.setting, r.changing = 5, true
	s.begin()
	s.resizes.Go(func() {
		ctx, cancel := context.WithTimeout(s.ctx, rebuildTimeout)
		defer cancel()
		err := insist(ctx, func() error {
			_, _, err := s.admin.ChangeSetting(ctx, "replicas", strconv.Itoa(to))
			return err
		})
		s.ledger.judge(Rebuilt, err)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.setting, r.changing = to, false
	})
}

// pin keeps any change of the setting from beginning until this fault has ended. The lock must be held.
func (s *injection) pin() {
	r := &s.replication
	r.pins++
	s.undo = append(s.undo, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.pins--
	})
}

// mostReplicas returns a number that the setting will not exceed while this fault lasts.
func (s *injection) mostReplicas() int {
	s.replication.mu.Lock()
	defer s.replication.mu.Unlock()
	s.pin()
	return cmp.Or(s.replication.setting, s.Replicas)
}

// fewestReplicas returns how many voters every range is meant to have, at least, while this fault lasts.
func (s *injection) fewestReplicas() int {
	r := &s.replication
	r.mu.Lock()
	defer r.mu.Unlock()
	if cmp.Or(r.setting, s.Replicas) == 3 || r.changing {
		return 3
	}
	if r.setting != 0 {
		if status, err := s.admin.Status(s.ctx); err != nil || status.Resizing > 0 {
			return 3
		}
	}
	s.pin()
	return 5
}
