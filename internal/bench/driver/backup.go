package driver

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
)

// A Backup is the answer to GET /v1/backup.
type Backup struct {
	State    string
	Lag      float64
	Gaps     int
	Bytes    int64
	Problems []struct{ Message string }
}

// StartBackup has the cluster save to a bucket.
func (d *Driver) StartBackup(ctx context.Context, url string) error {
	body, _ := json.Marshal(map[string]string{"url": url})
	return retry(ctx, func() error { return d.exchange(ctx, http.MethodPut, "/v1/backup", bytes.NewReader(body), io.Discard) })
}

// Backup returns the backup's state.
func (d *Driver) Backup(ctx context.Context) (b Backup, err error) {
	err = d.call(ctx, http.MethodGet, "/v1/backup", &b)
	return b, err
}
