package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

const repository = "../.."

func TestEveryOpenBugIsListedAndTested(t *testing.T) {
	places := map[string]map[string]bool{
		"the known issues":                    listedBugs(t),
		"the journal, with the status open":   openBugs(t),
		"the tests that call knownbug.Expect": expectedBugs(t),
	}
	for here, bugs := range places {
		for bug := range bugs {
			for there, others := range places {
				if !others[bug] {
					t.Errorf("%s is in %s, but not in %s", bug, here, there)
				}
			}
		}
	}
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// listedBugs goes by the first link of each bullet to a bug's file. The README has the gravest bugs,
// and docs/known-issues.md the others.
func listedBugs(t *testing.T) map[string]bool {
	_, section, found := strings.Cut(readFile(t, repository+"/README.md"), "\n## Known issues\n")
	if !found {
		t.Fatal("the README has no section of known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	others, _, _ := strings.Cut(readFile(t, repository+"/docs/known-issues.md"), "\n## Without a test\n")
	bullets := append(strings.Split(section, "\n- ")[1:], strings.Split(others, "\n- ")[1:]...)
	link := regexp.MustCompile(`\((?:\.\./)?journal/bugs/([\w-]+)\.md\)`)
	bugs := map[string]bool{}
	for _, bullet := range bullets {
		switch match := link.FindStringSubmatch(bullet); {
		case match == nil:
			t.Errorf("a known issue has no link to its file in the journal: %.80s", bullet)
		case bugs[match[1]]:
			t.Errorf("%s is listed twice", match[1])
		default:
			bugs[match[1]] = true
		}
	}
	return bugs
}

func openBugs(t *testing.T) map[string]bool {
	paths, err := filepath.Glob(repository + "/journal/bugs/*.md")
	if err != nil {
		t.Fatal(err)
	}
	status := regexp.MustCompile(`(?m)^Status: (open|fixed)\b`)
	bugs := map[string]bool{}
	for _, path := range paths {
		name := filepath.Base(path)
		if name == "README.md" || name == "earlier.md" { // lists of many bugs
			continue
		}
		switch lines := status.FindAllStringSubmatch(readFile(t, path), -1); {
		case len(lines) != 1:
			t.Errorf(`journal/bugs/%s needs one line "Status: open" or "Status: fixed"`, name)
		case lines[0][1] == "open":
			bugs[strings.TrimSuffix(name, ".md")] = true
		}
	}
	return bugs
}

func expectedBugs(t *testing.T) map[string]bool {
	bugs := map[string]bool{}
	err := filepath.WalkDir(repository, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(file) {
			call, ok := node.(*ast.CallExpr)
			if !ok || !strings.HasPrefix(types.ExprString(call.Fun), "knownbug.Expect") {
				continue
			}
			if name, err := strconv.Unquote(types.ExprString(call.Args[1])); err == nil {
				bugs[name] = true
			} else {
				t.Errorf("%s must name its bug with a string literal", path)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return bugs
}
