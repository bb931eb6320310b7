package drivers

import (
	"encoding/json"
	"encoding/pem"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/test/harness"
)

var root = must(filepath.Abs("../.."))

func inManual(language string) []byte {
	page := must(os.ReadFile(filepath.Join(root, "docs/guides/application.md")))
	return regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindSubmatch(page)[1]
}

// pack returns the path of the package that `make release` would give.
func pack(t *testing.T, language string) string {
	dir := t.TempDir()
	return filepath.Join(dir, strings.TrimSpace(run(t, root, nil, "scripts/pack-client.sh", language, dir)))
}

func onlyInSoak(t *testing.T) {
	if os.Getenv("FLOTILLA_SOAK") == "" {
		t.Skip("it needs the network or the last commit, and runs only with FLOTILLA_SOAK")
	}
}

// gitURL is that of the last commit.
func gitURL(t *testing.T) string {
	onlyInSoak(t)
	return "file://" + root
}

const module = "github.com/flotilla-db/flotilla"

// goModule makes one that needs no cgo and no tags.
func goModule(t *testing.T, dir, requirements string) (env []string) {
	check(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module example.com/outside\ngo 1.26\n"+requirements), 0o644))
	check(t, os.WriteFile(filepath.Join(dir, "go.sum"), must(os.ReadFile(filepath.Join(root, "go.sum"))), 0o644))
	return []string{"CGO_ENABLED=0", "GOFLAGS=-mod=mod -buildvcs=false -modcacherw -trimpath", "GOWORK=off"}
}

// npmInstall fetches what the package depends on.
func npmInstall(t *testing.T, dir, source string) []string {
	onlyInSoak(t)
	run(t, dir, nil, "npm", "install", "--prefix", ".", "--no-audit", "--no-fund", source)
	return nil
}

// installers set a directory up for a program, and return its environment. Each name begins with the language.
var installers = map[string]func(t *testing.T, dir string) (env []string){
	"go-package": func(t *testing.T, dir string) []string {
		unpacked := t.TempDir()
		run(t, unpacked, nil, "tar", "xf", pack(t, "go"), "--strip-components=1")
		return goModule(t, dir, "require "+module+" v0.0.0\nreplace "+module+" => "+unpacked+"\n")
	},
	"go-git": func(t *testing.T, dir string) []string {
		env := append(goModule(t, dir, ""), "GOMODCACHE="+t.TempDir(), "GOPRIVATE="+module,
			"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url."+gitURL(t)+".insteadOf", "GIT_CONFIG_VALUE_0=https://"+module)
		run(t, dir, env, "go", "get", module+"@HEAD")
		return env
	},
	"js-linked": func(t *testing.T, dir string) []string { // with no network, so what it depends on is linked
		installed := filepath.Join(dir, "node_modules/@flotilla-db/client")
		check(t, os.MkdirAll(installed, 0o755))
		run(t, installed, nil, "tar", "xf", pack(t, "js"), "--strip-components=1")
		check(t, os.Symlink(filepath.Join(root, "clients/js/node_modules/@libsql"), filepath.Join(dir, "node_modules/@libsql")))
		return nil
	},
	"js-package":     func(t *testing.T, dir string) []string { return npmInstall(t, dir, pack(t, "js")) },
	"js-git":         func(t *testing.T, dir string) []string { return npmInstall(t, dir, "git+"+gitURL(t)) },
	"python-package": func(t *testing.T, _ string) []string { return installPython(t) },
	"python-git": func(t *testing.T, _ string) []string {
		return pipInstall(t, "git+"+gitURL(t)+"#subdirectory=clients/python")
	},
}

// programs are the commands that run a file, which they name last.
var programs = map[string][]string{"go": {"go", "run", "main.go"}, "js": {"node", "main.mjs"}, "python": {python, "main.py"}}

// `make soak` runs the installers that the other lanes skip.
func TestTheManualsProgramsSoak(t *testing.T) {
	onlyInSoak(t)
	TestTheManualsProgramsRunOutsideTheCheckout(t)
}

func TestTheManualsProgramsRunOutsideTheCheckout(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Secure: true})
	proxy := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(must(url.Parse(c.Nodes[0].URL))))
	defer proxy.Close()
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	check(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	for name, install := range installers {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			language, _, _ := strings.Cut(name, "-")
			env, command := install(t, dir), programs[language]
			check(t, os.WriteFile(filepath.Join(dir, command[len(command)-1]), inManual(language), 0o644))
			create(t, c, name)
			env = append(env, "SSL_CERT_FILE="+caFile, "NODE_EXTRA_CA_CERTS="+caFile)
			for _, node := range []string{proxy.URL, c.Nodes[0].URL} {
				url := node + "/db/" + name + "/?authToken=" + c.IssueToken(name)
				if out := run(t, dir, env, append(command, url)...); out != string(inManual("text")) {
					t.Fatalf("it prints %q", out)
				}
			}
		})
	}
}

func readManifest(dir string) (manifest map[string]any) {
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "package.json"))), &manifest))
	return manifest
}

func TestAGitURLGivesNpmTheSamePackage(t *testing.T) {
	top, own := readManifest(root), readManifest(filepath.Join(root, "clients/js"))
	for _, field := range []string{"name", "version", "dependencies"} {
		if !reflect.DeepEqual(top[field], own[field]) {
			t.Errorf("%s is %v at the top, and %v in clients/js", field, top[field], own[field])
		}
	}
}
