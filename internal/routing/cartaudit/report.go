package cartaudit

import (
	"slices"

	"github.com/larchkv/larch/internal/base/wire"
)

// maxReportBytes bounds a Report, which every node keeps with its copy of the directory.
const maxReportBytes = 32 << 10

// Report is the lines that a mend has found to differ, for `larch recover` to name. The carts that are lost need no
// place in it, since their records say so.
type Report struct {
	Differences []Difference
	// IsCutShort says that there were more. The log of the node that mended them has those.
	IsCutShort bool
}

// With returns the encoding of the report, once it has gained each of some lines that it lacks and has room for.
func (r Report) With(differences []Difference) string {
	var b []byte
	seen := map[cartLine]bool{}
	for _, d := range slices.Concat(r.Differences, differences) {
		switch line := (cartLine{d.Cart, d.Key}); {
		case seen[line]:
		case len(b) >= maxReportBytes:
			r.IsCutShort = true
		default:
			b = wire.Int(wire.Int(wire.Bytes(wire.Bytes(b, d.Cart), d.Key), d.InRecord), d.InLine)
			b, seen[line] = wire.Bool(wire.Bool(wire.Bool(b, d.Unsold), d.LostSale), d.WasBusy), true
		}
	}
	return string(append(wire.Bool(nil, r.IsCutShort), b...))
}

// DecodeReport undoes With. The empty string is the empty report.
func DecodeReport(encoded string) (r Report) {
	in := wire.ReadString(encoded)
	for r.IsCutShort = in.More() && in.Bool(); in.More() && in.Err() == nil; {
		d := Difference{Cart: in.Text(), Key: in.Text(), InRecord: in.Int(), InLine: in.Int()}
		d.Unsold, d.LostSale, d.WasBusy = in.Bool(), in.Bool(), in.Bool()
		r.Differences = append(r.Differences, d)
	}
	return r
}
