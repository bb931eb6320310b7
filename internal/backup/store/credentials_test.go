package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/flotilla-db/flotilla/internal/backup/store/storetest"
)

// issueRole answers as Amazon's issuers of roles do.
func issueRole(w http.ResponseWriter, r *http.Request) {
	expiry := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	switch {
	case r.Method == http.MethodPost:
		fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/">
			<AssumeRoleWithWebIdentityResult><Credentials>
			<AccessKeyId>%s</AccessKeyId><SecretAccessKey>%s</SecretAccessKey><Expiration>%s</Expiration>
			</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`,
			storetest.AccessKey, storetest.SecretKey, expiry)
	case r.Method == http.MethodPut, strings.HasSuffix(r.URL.Path, "/security-credentials/"):
		io.WriteString(w, "backup") // a session's token, or the role's name
	default:
		json.NewEncoder(w).Encode(map[string]string{
			"Code": "Success", "AccessKeyId": storetest.AccessKey, "SecretAccessKey": storetest.SecretKey, "Expiration": expiry,
		})
	}
}

func TestCredentialsComeFromRolesAndPrograms(t *testing.T) {
	b, issuer := storetest.Start(t), httptest.NewServer(http.HandlerFunc(issueRole))
	defer issuer.Close()
	file := func(text string) string { return writeFile(t, "file", text) }
	keys := file(fmt.Sprintf(`{"Version":1,"AccessKeyId":%q,"SecretAccessKey":%q}`, storetest.AccessKey, storetest.SecretKey))
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	for source, variables := range map[string]map[string]string{
		"a program":      {"AWS_CONFIG_FILE": file("[profile backup]\ncredential_process = cat " + keys), "AWS_PROFILE": "backup"},
		"a web identity": {"AWS_WEB_IDENTITY_TOKEN_FILE": file("token"), "AWS_ROLE_ARN": "role", "AWS_ENDPOINT_URL_STS": issuer.URL},
		"a container":    {"AWS_CONTAINER_CREDENTIALS_FULL_URI": issuer.URL},
		"an instance":    {metadataVariable: issuer.URL},
	} {
		t.Run(source, func(t *testing.T) {
			for name, value := range variables {
				t.Setenv(name, value)
			}
			s := open(t, b.URL)
			put := func() error { return s.Put(t.Context(), "a", strings.NewReader("x")) }
			err := put()
			for err != nil && strings.Contains(err.Error(), "has not answered") { // on a crowded machine
				err = put()
			}
			if err != nil {
				t.Error(err)
			}
		})
	}

	away := httptest.NewServer(http.NotFoundHandler())
	defer away.Close()
	t.Setenv(metadataVariable, away.URL)
	if _, err := open(t, b.URL).List(t.Context(), ""); err == nil || errors.Is(err, ErrRefused) {
		t.Errorf("while the issuer is away: %v", err)
	}
}

type slowIssuer struct {
	credentials.Static
	asked int
}

func (s *slowIssuer) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	s.asked++
	time.Sleep(issuerPatience * 3 / 2)
	return credentials.Value{AccessKeyID: "late"}, nil
}

func TestASlowIssuerHoldsNoRequestForLongAndIsAskedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, issuer, began := new(chain), new(slowIssuer), time.Now()
		if _, err := c.ask(issuer, nil); err == nil || time.Since(began) != issuerPatience {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		if v, err := c.ask(issuer, nil); v.AccessKeyID != "late" || issuer.asked != 1 {
			t.Errorf("asked %d times, it gave %q: %v", issuer.asked, v.AccessKeyID, err)
		}
	})
}

func writeFile(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAProfileIsReadAsPeopleWriteIt(t *testing.T) {
	const secret = `led#ger;2027\`
	issued := writeFile(t, "keys", fmt.Sprintf(`{"Version":1,"AccessKeyId":"id","SecretAccessKey":%q}`, secret))
	cat := filepath.Join(t.TempDir(), "with space")
	if err := os.Symlink("/bin/cat", cat); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_PROFILE", "")
	for _, profile := range []string{
		"aws_access_key_id=id\naws_secret_access_key=" + secret + "\nregion=x",
		"AWS_ACCESS_KEY_ID = id # rotated in May\r\naws_secret_access_key = \"" + secret + "\"\r\n",
		fmt.Sprintf("credential_process = %q %q", cat, issued),
	} {
		for _, variables := range [][2]string{{"AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE"}, {"AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"}} {
			t.Setenv(variables[0], writeFile(t, "file", "[default]\n"+profile))
			t.Setenv(variables[1], filepath.Join(t.TempDir(), "absent"))
			keys, issuer, err := fromProfileOrRole()
			if issuer != nil {
				keys, err = issuer.RetrieveWithCredContext(nil)
			}
			if err != nil || keys.AccessKeyID != "id" || keys.SecretAccessKey != secret {
				t.Errorf("%q in %s gives %q and %q: %v", profile, variables[0], keys.AccessKeyID, keys.SecretAccessKey, err)
			}
		}
	}
}

func TestAProgramNeedsNoArgumentAndSaysWhyItFails(t *testing.T) {
	for command, want := range map[string]string{
		"true":                          "printed no keys",
		"echo log in first >&2; false":  "log in first",
		"echo '{\"Version\":1} secret'": "printed no keys",
	} {
		_, err := (&program{command: command, timeout: time.Hour}).Retrieve()
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", command, err)
		}
	}
}

func TestAProgramThatNeverEndsIsEnded(t *testing.T) {
	if _, err := (&program{command: "sleep 3600 | cat", timeout: 10 * time.Millisecond}).Retrieve(); !errors.Is(err, context.DeadlineExceeded) {
		t.Error(err)
	}
}

func TestARoleStandsInOnlyForAFileThatNobodyNamed(t *testing.T) {
	const unreadable = "/proc/sys/vm/drop_caches" // by root too
	home := t.TempDir()
	if err := errors.Join(os.Mkdir(home+"/.aws", 0o700), os.Symlink(unreadable, home+"/.aws/credentials")); err != nil {
		t.Fatal(err)
	}
	issuer := httptest.NewServer(http.HandlerFunc(issueRole))
	defer issuer.Close()
	for name, value := range map[string]string{"HOME": home, metadataVariable: issuer.URL, "AWS_ACCESS_KEY_ID": "", "AWS_CONFIG_FILE": ""} {
		t.Setenv(name, value)
	}
	for named, refused := range map[string]bool{"": false, unreadable: true} {
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", named)
		if _, err := new(chain).Retrieve(); errors.Is(err, ErrRefused) != refused {
			t.Errorf("with the file %q: %v", named, err)
		}
	}
}
