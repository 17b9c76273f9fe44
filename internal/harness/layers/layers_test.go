package layers

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/larchkv/larch/"

// groups lists the top folders, and those of internal, from the top down. A package may
// import its own group and later ones. Within a group, the compiler's ban on cycles is enough.
var groups = strings.Fields(`
	audit examples cmd harness
	server ops client proto
	routing cluster multiraft statemachine storage network base sys`)

func depth(path string) int {
	group, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(path, module), "internal/"), "/")
	return slices.Index(groups, group)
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
			t.Errorf("%s is in no group; give it one", importer)
		}
		for _, imported := range paths[1:] {
			if strings.HasPrefix(imported, module) && depth(imported) < depth(importer) {
				t.Errorf("%s imports %s, which is above it", importer, imported)
			}
		}
	}
}

// A group's comment is its readers' map, so it must not fall behind the tree.
func TestEachGroupsCommentListsItsPackages(t *testing.T) {
	comments, _ := filepath.Glob("../../*/doc.go") // the pattern is well formed
	if len(comments) == 0 {
		t.Fatal("no group has a comment")
	}
	for _, comment := range comments {
		text, err := os.ReadFile(comment)
		entries, unlisted := os.ReadDir(filepath.Dir(comment))
		if err != nil || unlisted != nil {
			t.Fatal(err, unlisted)
		}
		list, _, _ := strings.Cut(string(text), "// # ")
		words := strings.Fields(strings.ReplaceAll(list, ",", " "))
		for _, entry := range entries {
			if entry.IsDir() && !slices.Contains(words, entry.Name()) {
				t.Errorf("%s does not list package %s", comment, entry.Name())
			}
		}
	}
}
