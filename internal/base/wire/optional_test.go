package wire

import (
	"bytes"
	"testing"
)

func appendGroup(number uint64, text string, flag bool) []byte {
	b, start := BeginOptional([]byte{7})
	b = OptionalFlag(OptionalBytes(OptionalUint(b, 1, number), 2, text), 3, flag)
	return EndOptional(b, start)
}

func TestOptionalFieldsAtZeroTakeNoBytes(t *testing.T) {
	if b := appendGroup(0, "", false); !bytes.Equal(b, []byte{7}) {
		t.Errorf("got %x", b)
	}
}

func TestOptionalFieldsAreReadBack(t *testing.T) {
	r := Read(Uint(appendGroup(300, "x", true), uint64(128))[1:])
	whole := r.FirstOptional() == 1 && r.Uint() == 300 && r.Byte() == 2 && r.Text() == "x" && r.Byte() == 3
	if !whole || r.Byte() != EndTag || r.Uint() != 128 || r.More() {
		t.Error("the fields differ")
	}
}

func TestNoNumberIsTakenForAGroup(t *testing.T) {
	for n := range uint64(1 << 16) {
		for _, shift := range []int{0, 7, 14, 48} {
			r := Read(Uint(nil, n<<shift))
			if r.FirstOptional() != EndTag || r.Uint() != n<<shift {
				t.Fatalf("%d is misread", n<<shift)
			}
		}
	}
}
