package restore

import (
	"context"
	"encoding/json"
	"time"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster/env"
	"github.com/flotilla-db/flotilla/internal/cluster/work"
)

// rereadEvery is how often a node that is out of touch reads the archive's revocations.
const rereadEvery = 2 * time.Second

// heedRevocations has a node refuse the tokens that the archive knows to be revoked, until ctx ends. A revocation succeeds only
// once it is saved, so the archive has it even if every disk that this node can reach has missed or lost it. It reads them at
// its start, while it is out of touch, and once after that. No request waits for this, or all would depend on the bucket.
func (b *Backup) heedRevocations(ctx context.Context, s *saving) {
	defer b.Revocations.SetSaved(nil) // an archive in conflict may have a clone's
	for due := true; ctx.Err() == nil; work.Sleep(ctx, rereadEvery) {
		outOfTouch := b.Revocations.Stale()
		if a := s.Archive(); a != nil && (due || outOfTouch) {
			due = b.readRevocations(ctx, a) != nil || outOfTouch
		}
	}
}

func (b *Backup) readRevocations(ctx context.Context, a *backup.Archive) error {
	ctx, cancel := context.WithTimeout(ctx, env.Patience)
	defer cancel()
	h, err := a.History(ctx, backup.Database{Group: b.View().Root.Group}, new(backup.PackView))
	if err != nil || len(h.Documents) == 0 {
		return err
	}
	var list backup.List
	if err := a.Read(ctx, h.Documents[len(h.Documents)-1], &list); err != nil {
		return unlessDamaged(err)
	}
	var revoked auth.Revoked
	if json.Unmarshal(list.Parts[revokedPart], &revoked) == nil {
		b.Revocations.SetSaved(revoked.IDs)
	}
	return nil
}
