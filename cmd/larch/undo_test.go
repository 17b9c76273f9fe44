package main

import (
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/ops/bulk"
)

func TestAnUndoNamesTheOtherImportsOfItsFileThatStand(t *testing.T) {
	imports := []bulk.PastImport{
		{ID: "of-west", File: "a.csv", Undone: true},
		{ID: "of-east", File: "a.csv", Undone: true, Undoing: true},
		{ID: "of-north", File: "./a.csv", Finished: true},
		{ID: "of-other", File: "b.csv"},
		{ID: "of-south", File: "a.csv"},
	}
	var said strings.Builder
	viewOfUndo(imports, imports[4], nil).printOutcome(&said, "Reversed")
	for i, past := range imports {
		if stands := i == 1 || i == 2; strings.Contains(said.String(), past.ID) != stands {
			t.Errorf("whether %s stands is told wrongly in:\n%s", past.ID, &said)
		}
	}
}
