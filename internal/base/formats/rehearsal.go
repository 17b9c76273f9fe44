package formats

import "github.com/larchkv/larch/internal/base/invariants"

// Rehearsal is a made-up version after the Latest. It lets tests upgrade from this build before its successor exists.
// It adds a field to a range's Meta, a flag to entries and a field to heartbeats, none of which a release can read.
const Rehearsal = Latest + 1

// Rehearsing guards all the code of the Rehearsal, so that the compiler leaves that out of a release. The build tag
// nextformat makes a binary that speaks it. The simulator gives each of its nodes a Build of its own.
const Rehearsing = Version(ThisBuild) == Rehearsal || invariants.Enabled
