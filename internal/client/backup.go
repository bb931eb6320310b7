package client

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
)

const backupPath = "/v1/backup"

// BackupStatus returns the verdict on the backup.
func (c *Client) BackupStatus(ctx context.Context) (s restore.Status, err error) {
	err = c.call(ctx, http.MethodGet, backupPath, nil, &s)
	return s, err
}

// StartBackup starts or changes the backup. A keep of zero leaves that as it is.
func (c *Client) StartBackup(ctx context.Context, url string, keep time.Duration, discardUnsaved bool) (s restore.Status, err error) {
	in := map[string]string{"url": url}
	if keep != 0 {
		in["keep"] = keep.String()
	}
	err = c.promptly(ctx, exchange{method: http.MethodPut, path: leaving(discardUnsaved), lengthy: true}, in, &s)
	return s, err
}

// leaving returns the path of a request that may leave an archive.
func leaving(discardUnsaved bool) string {
	if discardUnsaved {
		return backupPath + "?discard_unsaved=1"
	}
	return backupPath
}

// StopBackup turns the backup off.
func (c *Client) StopBackup(ctx context.Context, discardUnsaved bool) (s restore.Status, err error) {
	err = c.promptly(ctx, exchange{method: http.MethodDelete, path: leaving(discardUnsaved), lengthy: true}, nil, &s)
	return s, err
}

// VerifyBackup has the nodes begin to read the backup back.
func (c *Client) VerifyBackup(ctx context.Context) error {
	return c.callAs(ctx, inspection(backupPath+"/verify"), nil, nil)
}

// DrillBackup is VerifyBackup, and has them restore and check each database too.
func (c *Client) DrillBackup(ctx context.Context) error {
	return c.callAs(ctx, inspection(backupPath+"/drill"), nil, nil)
}

// RekeyBackup has the archive's key sealed under the secret that the node signs with.
func (c *Client) RekeyBackup(ctx context.Context) (s restore.Status, err error) {
	err = c.callAs(ctx, exchange{method: http.MethodPost, path: backupPath + "/rekey", lengthy: true}, nil, &s)
	return s, err
}

// Recover begins a recovery, or joins the same one if it is running.
func (c *Client) Recover(ctx context.Context, q restore.Request) (r restore.Recovery, err error) {
	x := exchange{method: http.MethodPost, path: backupPath + "/recover", lengthy: true}
	err = c.callAs(ctx, x, q, &r)
	return r, err
}

// Recovery returns how far the last recovery has got.
func (c *Client) Recovery(ctx context.Context) (r restore.Recovery, err error) {
	err = c.call(ctx, http.MethodGet, backupPath+"/recover", nil, &r)
	return r, err
}

// History returns what can be restored of a name.
func (c *Client) History(ctx context.Context, name string) (h restore.History, err error) {
	err = c.call(ctx, http.MethodGet, databasePath(name)+"/history", nil, &h)
	return h, err
}

// Fork makes a new database from a state of another.
func (c *Client) Fork(ctx context.Context, source string, to restore.Copy) (r restore.Restored, err error) {
	err = c.copyState(ctx, cluster.Ref{Name: source, ID: to.SourceID}, "/fork", to, &r)
	return r, err
}

// identifyPatience is how long a name is taken to stand for what its user had in mind.
const identifyPatience = 10 * time.Second

// copyState sends a request that no later database of the name answers to, and that begins soon or never.
func (c *Client) copyState(ctx context.Context, db cluster.Ref, action string, in, out any) error {
	if db.ID == 0 {
		asking, cancel := context.WithTimeout(ctx, identifyPatience)
		defer cancel()
		if err := c.call(asking, http.MethodGet, databasePath(db.Name)+"/id", nil, &db); err != nil {
			return err
		}
	}
	return c.promptly(ctx, exchange{method: http.MethodPost, path: refPath(db, action), lengthy: true}, in, out)
}

// RestoreProgress returns how far the forks and restores that are running have got.
func (c *Client) RestoreProgress(ctx context.Context) ([]restore.Progress, error) {
	var list struct{ Restores []restore.Progress }
	err := c.call(ctx, http.MethodGet, backupPath+"/restores", nil, &list)
	return list.Restores, err
}

// Restore takes a database back to a state, or undeletes it.
func (c *Client) Restore(ctx context.Context, db restore.Rewind) (r restore.Rewound, err error) {
	err = c.copyState(ctx, cluster.Ref{Name: db.Name, ID: db.SourceID}, "/restore", db, &r)
	return r, err
}

// Erase deletes a database and removes it from the backup. It reports whether that is complete.
func (c *Client) Erase(ctx context.Context, db cluster.Ref) (bool, error) {
	var answer struct{ Erased bool }
	path := fmt.Sprintf("%s?erase=1&id=%d", databasePath(db.Name), db.ID)
	err := c.callAs(ctx, exchange{method: http.MethodDelete, path: path, lengthy: true}, nil, &answer)
	return answer.Erased, err
}

// IdentifyName is Identify for a name that may be free.
func (c *Client) IdentifyName(ctx context.Context, name string) (db cluster.Ref, err error) {
	err = c.call(ctx, http.MethodGet, databasePath(name)+"/id", nil, &db)
	return db, err
}

// Deleted returns the databases that can be undeleted.
func (c *Client) Deleted(ctx context.Context) ([]backup.End, error) {
	var list struct{ Databases []backup.End }
	err := c.call(ctx, http.MethodGet, "/v1/databases?deleted=1", nil, &list)
	return list.Databases, err
}
