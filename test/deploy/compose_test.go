package deploy

import (
	"path/filepath"
	"testing"

	"go.yaml.in/yaml/v3"
)

func TestCompose(t *testing.T) {
	e := newEngine(t)
	var file struct {
		Services map[string]struct {
			Entrypoint, Secrets, Volumes []string
			Environment                  map[string]string
		}
	}
	must(t, yaml.Unmarshal(read(t, deployDir+"compose.yml"), &file))
	secret := filepath.Join(t.TempDir(), "secret")
	e.flotilla("secret", secret)
	for name, s := range file.Services {
		c := e.create(name, s.Entrypoint, s.Environment)
		e.mount(c, secret, "/run/secrets/"+s.Secrets[0])
		if s.Volumes[0] != name+":"+c.env["FLOTILLA_DATA"] {
			t.Errorf("the data of %s is not on a volume of its own", name)
		}
	}
	for _, c := range e.containers {
		e.start(c)
	}
	e.found("http://"+e.containers[0].ip+":8080", secret)
	e.restart(0, e.containers[0])
}
