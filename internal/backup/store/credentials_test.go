package store

import (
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
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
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
