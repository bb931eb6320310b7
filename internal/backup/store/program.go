package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// programTimeout ends a program that hangs, so that it can be asked again.
const programTimeout = time.Minute

// A program is a profile's credential_process. minio-go's would need an argument, know no quotes and wait for ever.
type program struct {
	credentials.Expiry
	command string
	timeout time.Duration
}

func (p *program) Retrieve() (credentials.Value, error) { return p.RetrieveWithCredContext(nil) }

func (p *program) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	ctx, cancel := context.WithTimeout(context.Background(), p.timeout)
	defer cancel()
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", p.command)
	cmd.Stderr, cmd.WaitDelay = &complaint, time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that its children end with it
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	out, err := cmd.Output()
	if err != nil {
		return credentials.Value{}, fmt.Errorf("credential_process: %w: %.300s", errors.Join(ctx.Err(), err), strings.TrimSpace(complaint.String()))
	}
	var keys struct {
		AccessKeyID, SecretAccessKey, SessionToken string
		Expiration                                 time.Time
	}
	if json.Unmarshal(out, &keys) != nil || keys.AccessKeyID == "" || keys.SecretAccessKey == "" { // that error could quote them
		return credentials.Value{}, errors.New("credential_process has printed no keys in Amazon's JSON")
	}
	p.SetExpiration(keys.Expiration, credentials.DefaultExpiryWindow)
	return credentials.Value{
		AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken,
		Expiration: keys.Expiration, SignerType: credentials.SignatureV4,
	}, nil
}
