package deploy

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
)

type statefulSet struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Replicas int
		Service  string `yaml:"serviceName"`
		Template struct {
			Spec struct{ Containers []containerSpec }
		}
	}
}

type containerSpec struct {
	Command []string
	Env     []struct {
		Name, Value string
		From        map[string]map[string]string `yaml:"valueFrom"`
	}
	Mounts []struct {
		Name string
		Path string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	Startup   probe `yaml:"startupProbe"`
	Liveness  probe `yaml:"livenessProbe"`
	Readiness probe `yaml:"readinessProbe"`
}

func (s containerSpec) environment(pod string) map[string]string {
	env := map[string]string{}
	for _, v := range s.Env {
		for name, value := range env {
			v.Value = strings.ReplaceAll(v.Value, "$("+name+")", value)
		}
		if env[v.Name] = v.Value; v.From["fieldRef"]["fieldPath"] == "metadata.name" {
			env[v.Name] = pod
		}
	}
	return env
}

type probe struct {
	Get struct{ Scheme, Port, Path string } `yaml:"httpGet"`
}

// at is the probe as a kubelet makes it, which checks no certificate.
func (p probe) at(c *container) func() error {
	client := http.Client{Timeout: time.Minute, Transport: &http.Transport{
		DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
	}}
	return func() error {
		r, err := client.Get(p.Get.Scheme + "://" + c.ip + ":" + p.Get.Port + p.Get.Path)
		if err != nil {
			return err
		}
		if r.Body.Close(); r.StatusCode != http.StatusOK {
			return fmt.Errorf("%s at %s: %s", p.Get.Path, c.host, r.Status)
		}
		return nil
	}
}

// writeCertificate makes the files of a TLS secret for all containers.
func (e *engine) writeCertificate(dir string) {
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	for _, c := range e.containers {
		template.IPAddresses = append(template.IPAddresses, net.ParseIP(c.ip))
	}
	public, private, err := ed25519.GenerateKey(nil)
	must(e.t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	must(e.t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	write := func(name, kind string, der []byte) error {
		return os.WriteFile(filepath.Join(dir, name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
	}
	must(e.t, errors.Join(err, write("tls.crt", "CERTIFICATE", certificate), write("tls.key", "PRIVATE KEY", key)))
	e.clientEnv = append(e.clientEnv, "FLOTILLA_CA_FILE="+filepath.Join(dir, "tls.crt"))
}

func TestKubernetes(t *testing.T) {
	e := newEngine(t)
	var set statefulSet
	for documents := yaml.NewDecoder(bytes.NewReader(read(t, deployDir+"kubernetes.yml"))); set.Kind != "StatefulSet"; {
		must(t, documents.Decode(&set))
	}
	spec := set.Spec.Template.Spec.Containers[0]
	secrets := map[string]string{"secret": t.TempDir(), "tls": t.TempDir()}
	for i := range set.Spec.Replicas + 1 {
		pod := fmt.Sprint(set.Metadata.Name, "-", i)
		c := e.create(pod+"."+set.Spec.Service, spec.Command, spec.environment(pod))
		for _, m := range spec.Mounts {
			if source, ok := secrets[m.Name]; ok {
				e.mount(c, source, m.Path)
			} else if m.Name == "data" && m.Path != c.env["FLOTILLA_DATA"] {
				t.Fatal("the data is not on its volume")
			}
		}
	}
	secret := filepath.Join(secrets["secret"], "secret")
	e.flotilla("secret", secret)
	e.writeCertificate(secrets["tls"])

	founders, extra := e.containers[:set.Spec.Replicas], e.containers[set.Spec.Replicas]
	for _, c := range founders {
		e.start(c)
	}
	for _, c := range founders { // they may wait for the operator, and are not killed for it
		e.eventually(spec.Startup.at(c))
		e.eventually(spec.Liveness.at(c))
		if spec.Readiness.at(c)() == nil {
			t.Errorf("%s is ready without a cluster", c.host)
		}
	}
	e.found("https://"+founders[0].ip+":8080", secret)
	e.restart(75, founders[0])

	e.start(extra) // as `kubectl scale` would
	for _, c := range e.containers {
		e.eventually(spec.Readiness.at(c))
	}
}
