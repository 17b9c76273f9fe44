package carts

import (
	"reflect"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

func TestAFullDiskLeavesAHeldFloorAlone(t *testing.T) {
	for _, c := range []struct {
		write Write
		want  command.Code
	}{{Write{Step: 30, Sell: 1, SoldAt: 20}, command.OK}, {Write{Step: 30, Hold: 1}, command.NoSpace}} {
		s := Shelf{Floor: 10, DiskFull: true, FloorIsHeld: true}
		reply := s.Take(c.write)
		once := s
		if s.Take(c.write); reply.Code != c.want || s.Floor != 10 || !reflect.DeepEqual(s, once) {
			t.Errorf("%+v got %+v and left %+v, and its copy left %+v", c.write, reply, once, s)
		}
	}
}
