package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

const (
	// rereadEvery lets an operator rotate the keys in a file without a restart.
	rereadEvery = 10 * time.Second
	// issuerPatience bounds the wait for a program or a role. All requests wait behind it, whatever their deadlines.
	issuerPatience = 5 * time.Second
)

// A chain looks for credentials where Amazon's tools do: in the environment, in a profile, and then from a role.
// minio-go's own chain goes on unsigned when all fail, and does not say why.
type chain struct {
	credentials.Expiry
	// issuer has given the last credentials, unless those were fixed keys.
	issuer credentials.Provider
	// asked is nil unless an issuer has yet to answer. No other is asked meanwhile.
	asked chan issue
}

type issue struct {
	by    credentials.Provider
	value credentials.Value
	err   error
}

func newCredentials() *credentials.Credentials { return credentials.New(new(chain)) }

func (c *chain) IsExpired() bool {
	return c.Expiry.IsExpired() && (c.issuer == nil || c.issuer.IsExpired())
}

func (c *chain) Retrieve() (credentials.Value, error) { return c.RetrieveWithCredContext(nil) }

func (c *chain) RetrieveWithCredContext(cc *credentials.CredContext) (v credentials.Value, err error) {
	var issuer credentials.Provider
	c.issuer = nil
	if v, _ = new(credentials.EnvAWS).Retrieve(); v.SignerType.IsAnonymous() {
		v, issuer, err = fromProfileOrRole()
	}
	if err != nil {
		return v, fmt.Errorf("%w: %v", ErrRefused, err)
	}
	if issuer != nil {
		if v, err = c.ask(issuer, cc); err != nil {
			return v, fmt.Errorf("getting credentials: %v", err)
		}
	}
	c.SetExpiration(time.Now().Add(rereadEvery), 0)
	return v, nil
}

func (c *chain) ask(issuer credentials.Provider, cc *credentials.CredContext) (credentials.Value, error) {
	if c.asked == nil {
		c.asked = make(chan issue, 1)
		go func(answer chan<- issue) {
			v, err := issuer.RetrieveWithCredContext(cc)
			answer <- issue{issuer, v, err}
		}(c.asked)
	}
	select {
	case answer := <-c.asked:
		if c.asked = nil; answer.err == nil {
			c.issuer = answer.by
		}
		return answer.value, answer.err
	case <-time.After(issuerPatience):
		return credentials.Value{}, fmt.Errorf("their issuer has not answered in %v", issuerPatience)
	}
}

// fromProfileOrRole returns fixed keys, or else who issues some. minio-go's reader of profiles takes only names in
// lower case, cuts a secret at a '#', and quotes the file in its errors.
func fromProfileOrRole() (keys credentials.Value, issuer credentials.Provider, _ error) {
	name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	section := "profile " + name
	if name == "default" {
		section = name
	}
	credentialsFile := sharedFile{"AWS_SHARED_CREDENTIALS_FILE", "credentials"}
	profile, err := credentialsFile.section(name)
	if keys = fixedKeys(profile); err != nil || keys.SecretAccessKey != "" {
		return keys, nil, err
	}
	config, err := sharedFile{"AWS_CONFIG_FILE", "config"}.section(section)
	maps.Copy(config, profile)
	switch keys = fixedKeys(config); {
	case err != nil || keys.SecretAccessKey != "":
		return keys, nil, err
	case config["aws_access_key_id"] != "":
		return keys, nil, fmt.Errorf("the profile %s has aws_access_key_id, and no aws_secret_access_key", name)
	case config["sso_role_name"] != "":
		return keys, new(credentials.FileAWSCredentials), nil
	case config["credential_process"] != "":
		return keys, &program{command: config["credential_process"], timeout: programTimeout}, nil
	}
	if issuer = role(); issuer == nil {
		err = fmt.Errorf("there are no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, put them under [%s] "+
			"in %s, or for an instance's role set %s", name, credentialsFile.path(), metadataVariable)
	}
	return keys, issuer, err
}

// fixedKeys returns none unless a profile has both.
func fixedKeys(profile map[string]string) credentials.Value {
	unquoted := func(key string) string {
		value := profile[key]
		if last := len(value) - 1; last > 0 && value[0] == value[last] && strings.ContainsAny(value[:1], `"'`) {
			return value[1:last]
		}
		return value
	}
	if profile["aws_access_key_id"] == "" {
		return credentials.Value{}
	}
	return credentials.Value{
		AccessKeyID:     unquoted("aws_access_key_id"),
		SecretAccessKey: unquoted("aws_secret_access_key"),
		SessionToken:    unquoted("aws_session_token"),
		SignerType:      credentials.SignatureV4,
	}
}

// A sharedFile is one of those that Amazon's tools keep in ~/.aws, unless a variable names another.
type sharedFile struct{ variable, name string }

func (f sharedFile) path() string {
	home, _ := os.UserHomeDir()
	return cmp.Or(os.Getenv(f.variable), filepath.Join(home, ".aws", f.name))
}

// section never returns a nil map. A role stands in for a file that a service may not see, unless somebody has named that.
func (f sharedFile) section(name string) (map[string]string, error) {
	options := ini.LoadOptions{
		Loose: true, InsensitiveKeys: true, SpaceBeforeInlineComment: true, IgnoreContinuation: true, PreserveSurroundedQuote: true,
	}
	file, err := ini.LoadSources(options, f.path())
	_, unreadable := errors.AsType[*fs.PathError](err)
	switch {
	case err == nil:
		return file.Section(name).KeysHash(), nil
	case errors.Is(err, fs.ErrPermission) && os.Getenv(f.variable) == "" && role() != nil:
		err = nil
	case !unreadable: // its text would quote the line
		err = fmt.Errorf("%s is not a credentials file", f.path())
	}
	return map[string]string{}, err
}

// metadataVariable lets a node use its instance's role, so that no key lies on its disk. It has no default, so that a node
// asks no address for credentials that nobody has named. Set it on an instance that has a role for the bucket.
// See journal/decisions/bucket-requests.md.
const metadataVariable = "AWS_EC2_METADATA_SERVICE_ENDPOINT"

// role returns the issuer of the role that the environment names, or nil.
func role() credentials.Provider {
	switch {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		return &credentials.IAM{Endpoint: os.Getenv("AWS_ENDPOINT_URL_STS")}
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") != "", os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "":
		return new(credentials.IAM)
	case os.Getenv(metadataVariable) != "":
		return &credentials.IAM{Endpoint: os.Getenv(metadataVariable)}
	}
	return nil
}
