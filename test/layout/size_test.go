package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// maxMethods is where a type has more than one job. See journal/decisions/names-and-parts.md.
const maxMethods = 80

// unsplit are the types that are still over that. Add none.
var unsplit = []string{"sim.world"}

func TestNoTypeHasTooManyMethods(t *testing.T) {
	for path, pkg := range packages(t) {
		methods := map[string]int{}
		for _, name := range slices.Concat(pkg.GoFiles, pkg.CgoFiles) {
			file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(pkg.Dir, name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for _, decl := range file.Decls {
				if f, ok := decl.(*ast.FuncDecl); ok && f.Recv != nil {
					receiver, _, _ := strings.Cut(types.ExprString(f.Recv.List[0].Type), "[")
					methods[strings.TrimPrefix(receiver, "*")]++
				}
			}
		}
		for receiver, n := range methods {
			if n > maxMethods && !slices.Contains(unsplit, path+"."+receiver) {
				t.Errorf("%s: %s has %d methods, and %d is the most; move one job, with its state, to a type of its own",
					path, receiver, n, maxMethods)
			}
		}
	}
}
