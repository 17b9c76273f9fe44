package layers

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/larchkv/larch/"

// layers lists the packages from the top down. One may import those on later
// lines, and those in its own folder; a folder within another counts as that one.
var layers = []string{
	"audit cmd e2e examples fullsize layers mutants",
	"bench chaos sim",
	"bulk check devcluster",
	"node",
	"console",
	"admin client resp rpc", // the doors, and the way to them
	"auth reactor",
	"certs pause problem proto seeds stall transport",
	"stream",
	"engine", // from here down, the simulator runs it
	"forward readiness steward",
	"call",
	"placement route",
	"directory dateline",
	"multiraft",
	"confirm snapshot",
	"replica",
	"apply",
	"entry holds receipts rowcache store",
	"rules state",
	"raftlog",
	"admission liveness",
	"fence",
	"command health observe peer",
	"keyspace run",
	"calendar page",
	"pace poller",
	"budget hugepages nonblock pread sched watchdog wire",
	"ontime yield",
}

func family(path string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(path, module), "internal/"), "/")
	return name
}

func depth(path string) int {
	return slices.IndexFunc(layers, func(layer string) bool { return slices.Contains(strings.Fields(layer), family(path)) })
}

func TestImportsRunDownwards(t *testing.T) {
	out, err := exec.Command("go", "list", "-tags", "failpoints", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(out)) {
		paths := strings.Fields(line)
		importer := paths[0]
		if depth(importer) < 0 {
			t.Errorf("%s has no place among the layers; give it one", importer)
			continue
		}
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, module) && family(imported) != family(importer) && depth(imported) <= depth(importer) {
				t.Errorf("%s imports %s, which is not below it", importer, imported)
			}
		}
	}
}
