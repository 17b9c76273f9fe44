package statedb

import (
	"cmp"
	"slices"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/storage/page"
	"github.com/larchkv/larch/internal/storage/sortedrun"
)

// An Image goes to a store as parcels, in order. Each begins with one of these, which are part of the wire format.
const (
	metaParcel  byte = iota + 1 // the Meta; it comes first
	pairsParcel                 // a tree, about how many such pairs it has in all, and one page of them
	fileParcel                  // a tree, a layer, and the next bytes of that layer's file
	lastParcel
)

// parcelBytes leaves room in a node's largest request for one more pair of the largest size.
const parcelBytes = 512 << 10

// Deliver passes a loaded image to send as parcels for an Intake. A tree's files go as they are, if they are mostly the
// range's own. All other runs are merged into one, since a store could not keep in memory those of a larger cluster.
func (im *Image) Deliver(send func(parcel []byte) error) error {
	if err := send(im.Meta.Append([]byte{metaParcel})); err != nil {
		return err
	}
	for _, t := range imageTrees {
		b := t.Bounds(im.Meta.Range.Span)
		runs := slices.DeleteFunc(im.runsOf(t), func(run imageRun) bool { return run.BytesWithin(b.Lower, b.Upper) <= 0 })
		newer := len(runs)
		for newer > 0 && runs[newer-1].part > 0 {
			newer--
		}
		if !areMostlyWithin(runs[newer:], b) {
			newer = len(runs)
		}
		if err := deliverMerged(t, sortedRunsOf(runs[:newer]), b, send); err != nil {
			return err
		}
		for _, file := range runs[newer:] {
			for data := range slices.Chunk(file.Data(), parcelBytes) {
				if err := send(append(file.append([]byte{fileParcel, byte(t)}), data...)); err != nil {
					return err
				}
			}
		}
	}
	return send([]byte{lastParcel})
}

// areMostlyWithin reports whether at most a ninth of some files is other ranges' keys. The ranges that have split from
// one share its files, and each would otherwise be restored with a whole copy of its own.
func areMostlyWithin(files []imageRun, b Bounds) bool {
	var allBytes, ownBytes int64
	for _, file := range files {
		allBytes, ownBytes = allBytes+file.PageBytes(), ownBytes+file.BytesWithin(b.Lower, b.Upper)
	}
	return allBytes-ownBytes <= ownBytes/8
}

// deliverMerged keeps deletions, since they hide pairs in the files.
func deliverMerged(t Tree, runs []*sortedrun.Run, b Bounds, send func(parcel []byte) error) error {
	var pairs int64
	for _, r := range runs {
		pairs += 1 + int64(float64(r.Pairs)*float64(r.BytesWithin(b.Lower, b.Upper))/float64(r.PageBytes()))
	}
	m := sortedrun.NewMerge(runs, b.Lower, b.Upper)
	for more := m.Next(); more; {
		builder := page.Builder{Layout: t.layout()}
		parcel := wire.Int([]byte{pairsParcel, byte(t)}, pairs)
		for ; more && len(parcel) < parcelBytes; more = m.Next() {
			parcel = builder.Append(parcel, m.Key, m.Value)
		}
		if err := send(parcel); err != nil {
			return err
		}
	}
	return m.Err()
}

// An Intake is an Image on its way into a store. Nothing in the store changes until the last parcel.
type Intake struct{ *Staging }

// BeginIntake takes an image's first parcel.
func (s *Store) BeginIntake(parcel []byte) (*Intake, error) {
	in := wire.Read(parcel)
	if in.Byte() != metaParcel {
		return nil, ErrBadSnapshot
	}
	meta := ReadMeta(&in)
	return &Intake{Staging: s.Stage(meta)}, in.Err()
}

// Take takes the next parcel. The last installs the range, which is durable after the next Flush.
func (it *Intake) Take(parcel []byte) (installed bool, _ error) {
	in := wire.Read(parcel)
	kind := in.Byte()
	if kind == lastParcel {
		return true, it.install()
	}
	switch t := Tree(in.Byte()); {
	case !slices.Contains(imageTrees[:], t):
	case kind == pairsParcel:
		pairs := in.Int()
		return false, cmp.Or(in.Err(), it.takePairs(t, pairs, in.Rest()))
	case kind == fileParcel:
		return false, it.addToFile(t, &in)
	}
	return false, ErrBadSnapshot
}

func (it *Intake) takePairs(t Tree, pairs int64, data []byte) error {
	it.begin(t, false, pairs)
	return it.add(t, pairs, data)
}

func (it *Intake) install() error {
	if err := it.finish(); err != nil {
		return err
	}
	return it.Install()
}
