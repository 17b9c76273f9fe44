package command

import "testing"

// A reply can carry one value, and a repeat is answered from a record that has none.
func TestARequestHasOneGetAndThatAfterItsWrites(t *testing.T) {
	for _, c := range []struct {
		ops   []Op
		valid bool
	}{
		{[]Op{Exists, Incr, Get, Exists}, true},
		{[]Op{Get, Incr}, false},
		{[]Op{Get, Exists, Get}, false},
	} {
		q := Request{Key: "k"}
		for _, op := range c.ops {
			q.Commands = append(q.Commands, Command{Op: op})
		}
		if err := q.Validate(); (err == nil) != c.valid {
			t.Errorf("%v: %v", c.ops, err)
		}
	}
}

// On full disks such a request stores no nonce, and a later copy may do what the first was refused.
func TestTheFirstAnswerToAMixedRequestDoesNotBind(t *testing.T) {
	if q := (Request{Commands: []Command{{Op: Del}, {Op: Extend}}}); q.AnswerBinds() {
		t.Error("it binds")
	}
}
