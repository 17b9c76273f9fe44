package formats

import (
	"errors"
	"strings"
	"testing"
)

func TestABuildReadsEveryVersionUpToItsOwn(t *testing.T) {
	build := Build(V11)
	refusals := map[Version]string{V9: "", V10: "", V11: "", V11 + 1: "run the newer build"}
	for v, advice := range refusals {
		err := build.Check("it", v)
		if errors.Is(err, ErrWrongBuild) != (advice != "") || err != nil && !strings.Contains(err.Error(), advice) {
			t.Errorf("format %v: %v", v, err)
		}
	}
}

func TestOnlyAdjacentBuildsAgree(t *testing.T) {
	for a := range Build(4) {
		for b := range Build(4) {
			v, agreed := a.Agree(b)
			if adjacent := max(a, b)-min(a, b) <= 1; agreed != adjacent || agreed && !(a.Speaks(v) && b.Speaks(v)) {
				t.Errorf("%v and %v: %v, %v", a, b, v, agreed)
			}
		}
	}
}
