package layers

import (
	"flag"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const formatsFile = "testdata/formats"

var rewrite = flag.Bool("rewrite", false, "accept what the decoders now read")

// A decoder that reads other fields than it did is a change of format, unless somebody has judged that it is none.
// Names play no part, so code may be renamed, or moved within its package. Nor does what a field means.
func TestNoFormatChangesUnnoticed(t *testing.T) {
	var found []string
	root := os.DirFS("../..")
	err := fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") || strings.HasPrefix(name, "harness/") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../../"+name, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declared := range file.Decls {
			if fields := fieldsRead(declared); len(fields) > 0 {
				found = append(found, path.Dir(name)+": "+strings.Join(fields, " ")+"\n")
			}
		}
		return nil
	})
	if slices.Sort(found); err == nil && *rewrite {
		err = os.WriteFile(formatsFile, []byte(strings.Join(found, "")), 0o644)
	}
	saved, unread := os.ReadFile(formatsFile)
	if err != nil || unread != nil {
		t.Fatal(err, unread)
	}
	for line := range strings.Lines(string(saved)) {
		if i := slices.Index(found, line); i >= 0 {
			found = slices.Delete(found, i, i+1)
		} else {
			t.Errorf("no decoder reads this any longer: %s", line)
		}
	}
	for _, line := range found {
		t.Errorf("a decoder now reads this: %s", line)
	}
	if t.Failed() {
		t.Log(`If a released build would misread it, see "Add a format" in CONTRIBUTING.md. Then run this with -rewrite.`)
	}
}

// fieldsRead lists the kinds of field that some code takes from a wire.Reader, in order. One that another function decodes is a Nested.
func fieldsRead(code ast.Node) (fields []string) {
	readers := map[string]bool{}
	isReader := func(e ast.Expr) bool { return readers[strings.TrimPrefix(types.ExprString(e), "&")] }
	ast.Inspect(code, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Field:
			for _, name := range node.Names {
				readers[name.Name] = readers[name.Name] || strings.HasSuffix(types.ExprString(node.Type), "wire.Reader")
			}
		case *ast.AssignStmt:
			for i, value := range node.Rhs {
				if strings.HasPrefix(types.ExprString(value), "wire.Read") {
					readers[types.ExprString(node.Lhs[i])] = true
				}
			}
		case *ast.CallExpr:
			if method, ok := node.Fun.(*ast.SelectorExpr); ok && isReader(method.X) && method.Sel.Name != "Err" && method.Sel.Name != "Fail" {
				fields = append(fields, method.Sel.Name)
			} else if slices.ContainsFunc(node.Args, isReader) {
				fields = append(fields, "Nested")
			}
		}
		return true
	})
	return fields
}
