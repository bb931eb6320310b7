package store

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// rereadEvery lets an operator rotate the keys in a file without a restart.
const rereadEvery = 10 * time.Second

// localKeys are those in the environment, or else in the shared credentials file. minio-go's reader of
// that file would also run programs and sign in over the network.
type localKeys struct{ credentials.Expiry }

func newCredentials() *credentials.Credentials { return credentials.New(new(localKeys)) }

func (k *localKeys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}

func (k *localKeys) Retrieve() (credentials.Value, error) {
	v, _ := new(credentials.EnvAWS).Retrieve()
	if v.SignerType.IsAnonymous() {
		home, _ := os.UserHomeDir()
		path := cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(home, ".aws", "credentials"))
		name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
		file, err := ini.LoadSources(ini.LoadOptions{Loose: true, InsensitiveKeys: true}, path)
		if _, unreadable := err.(*os.PathError); unreadable {
			return v, fmt.Errorf("%w: %v", ErrRefused, err)
		} else if err != nil { // its text would quote the line
			return v, fmt.Errorf("%w: %s is not a credentials file", ErrRefused, path)
		}
		profile := file.Section(name)
		v = credentials.Value{
			AccessKeyID:     profile.Key("aws_access_key_id").String(),
			SecretAccessKey: profile.Key("aws_secret_access_key").String(),
			SessionToken:    profile.Key("aws_session_token").String(),
			SignerType:      credentials.SignatureV4,
		}
		if v.AccessKeyID == "" || v.SecretAccessKey == "" {
			return v, fmt.Errorf("%w: there are no credentials; set AWS_ACCESS_KEY_ID and "+
				"AWS_SECRET_ACCESS_KEY, or put them under [%s] in %s", ErrRefused, name, path)
		}
	}
	k.SetExpiration(time.Now().Add(rereadEvery), 0)
	return v, nil
}
