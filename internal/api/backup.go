package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/model"

	"github.com/flotilla-db/flotilla/internal/api/admission"
	"github.com/flotilla-db/flotilla/internal/backup"
	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
	"github.com/flotilla-db/flotilla/internal/cluster/tenants"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

// backups translates between HTTP and a node's part in the backup.
type backups struct{ *restore.Backup }

// addTo adds its endpoints, and has its say in some others.
func (b backups) addTo(endpoints map[string]Endpoint) {
	for pattern, serve := range map[string]Endpoint{
		"GET /v1/backup":                        b.status,
		"PUT /v1/backup":                        b.start,
		"DELETE /v1/backup":                     b.stop,
		"POST /v1/backup/verify":                b.verify,
		"POST /v1/backup/drill":                 b.drill,
		"POST /v1/backup/rekey":                 b.rekey,
		"POST /v1/backup/recover":               b.recover,
		"GET /v1/backup/recover":                b.recovery,
		"GET /v1/databases/{database}/history":  b.history,
		"POST /v1/databases/{database}/fork":    b.fork,
		"POST /v1/databases/{database}/restore": b.restore,
		"GET /v1/backup/restores":               b.progress,
	} {
		endpoints[pattern] = explainGap(serve)
	}
	const listing, deleting = "GET /v1/databases", "DELETE /v1/databases/{database}"
	list := endpoints[listing]
	endpoints[listing] = func(r *http.Request) (int, any, error) {
		if !asks(r, "deleted") {
			return list(r)
		}
		if err := without(r, "deleted", "after", "limit", "state", "node", "sort", "from", "to", "partial"); err != nil {
			return 0, nil, err
		}
		deleted, err := b.Deleted(r.Context())
		return http.StatusOK, map[string]any{"databases": deleted, "next": ""}, err
	}
	endpoints[deleting] = func(r *http.Request) (int, any, error) {
		if asks(r, "erase") {
			return b.erase(r)
		}
		return command(b.Delete)(r)
	}
	const revoking = "POST /v1/databases/{database}/revoke"
	endpoints[revoking] = b.repeatable(endpoints[revoking], tenants.ErrRevokedSince)
	for _, pattern := range []string{"DELETE /v1/tokens/{id}", revoking, "POST /v1/databases/{database}/suspend"} {
		if serve := endpoints[pattern]; serve != nil {
			endpoints[pattern] = mustSave(serve, b.saveAccess)
		}
	}
}

// saveAccess is for requests that take access away.
func (b backups) saveAccess(r *http.Request) error {
	unmarked := b.OutdateFormer(r.Context())
	return cmp.Or(b.save(r, r.PathValue("database")), unmarked)
}

func (b backups) save(r *http.Request, name string) error {
	if b.AwaitSettings(r.Context(), name) {
		return nil
	}
	return errors.New("not in the backup yet, so a recovery would undo it until `flotilla backup status` is ok again")
}

// saveCatalog has its say in an endpoint of the migrations, if that decides where one runs. A submission is left to
// the next list, since a folder would otherwise have all of them saved again for each file.
func (b backups) saveCatalog(pattern string, serve Endpoint) Endpoint {
	if b.Backup == nil {
		return serve
	}
	save := func(r *http.Request) error { return cmp.Or(b.save(r, ""), b.TellFormer(r.Context())) }
	switch pattern {
	case "DELETE /v1/migrations/{name}", "POST /v1/migrations/retire":
		return mustSave(serve, save)
	case "PUT /v1/databases/{database}/hold":
		return mustSave(b.repeatable(serve, migrate.ErrHeldSince), save)
	case "POST /v1/migrations/{name}/resume", "DELETE /v1/databases/{database}/hold":
		return warnUnlessSaved(serve, func(r *http.Request) error { return b.save(r, "") })
	}
	return serve
}

// mustSave is for requests that forbid something, which a recovery must not undo. They succeed only once they are saved.
func mustSave(serve Endpoint, save func(*http.Request) error) Endpoint {
	return func(r *http.Request) (int, any, error) {
		status, answer, err := serve(r)
		if err != nil && !errors.Is(err, cluster.ErrUnknown) { // or else it may be in force
			return status, answer, err
		}
		if unsaved := save(r); err == nil && unsaved != nil {
			err = fmt.Errorf("%w: this is in force, but %v; repeat the request until it succeeds", cluster.ErrUnknown, unsaved)
		}
		return status, answer, err
	}
}

// repeatable lets a request succeed that is refused as done already, while there is an archive to tell. It may be the repeat
// of one that was not saved, and either way what it means is in force.
func (b backups) repeatable(serve Endpoint, done error) Endpoint {
	return func(r *http.Request) (int, any, error) {
		status, answer, err := serve(r)
		if errors.Is(err, done) && (b.View().Backup.Archive != "" || len(b.View().Former) > 0) {
			err = nil
		}
		return status, answer, err
	}
}

// warnUnlessSaved is for requests that allow something again. A recovery that undoes one does no harm.
func warnUnlessSaved(serve Endpoint, save func(*http.Request) error) Endpoint {
	return func(r *http.Request) (int, any, error) {
		status, answer, err := serve(r)
		if err != nil {
			return status, answer, err
		}
		unsaved := save(r)
		if unsaved == nil {
			return status, answer, nil
		}
		fields := map[string]any{"warning": "this is in force, but " + unsaved.Error()}
		text, err := json.Marshal(answer)
		return status, fields, errors.Join(err, json.Unmarshal(text, &fields))
	}
}

// explainGap answers NOT_RESTORABLE, with the nearest points as fields too.
func explainGap(serve Endpoint) Endpoint {
	return func(r *http.Request) (int, any, error) {
		status, body, err := serve(r)
		if !errors.Is(err, backup.ErrNotRestorable) {
			return status, body, err
		}
		p := admission.Reason{Status: http.StatusConflict, Code: "NOT_RESTORABLE"}.Because("%v", err)
		answer := map[string]any{"code": p.Code, "message": p.Message, "error": p.Message}
		if gap, ok := errors.AsType[*backup.Gap](err); ok {
			answer["before"], answer["after"] = gap.Before, gap.After
		}
		return p.Status, answer, nil
	}
}

func (b backups) status(r *http.Request) (int, any, error) {
	if err := b.Check(); err != nil {
		return 0, nil, err
	}
	return http.StatusOK, b.Status(r.Context()), nil
}

type backupStart struct {
	URL  string `json:"url"`
	Keep string `json:"keep"`
}

func (b backups) start(r *http.Request) (int, any, error) {
	var q backupStart
	if err := decode(r, &q); err != nil {
		return 0, nil, err
	}
	keep, err := time.ParseDuration(q.Keep)
	if days, notDays := model.ParseDuration(q.Keep); notDays == nil {
		keep, err = time.Duration(days), nil
	}
	if q.Keep != "" && (err != nil || keep <= 0) {
		return 0, nil, fmt.Errorf("%w keep: %q is not a duration such as 30d", cluster.ErrInvalid, q.Keep)
	}
	if err := b.Start(r.Context(), q.URL, keep, asks(r, "discard_unsaved")); err != nil {
		return 0, nil, err
	}
	return b.status(r)
}

func (b backups) stop(r *http.Request) (int, any, error) {
	if err := b.Stop(r.Context(), asks(r, "discard_unsaved")); err != nil {
		return 0, nil, err
	}
	return b.status(r)
}

func (b backups) verify(r *http.Request) (int, any, error) {
	if err := b.Verify(r.Context()); err != nil {
		return 0, nil, err
	}
	return http.StatusAccepted, b.Status(r.Context()), nil
}

func (b backups) drill(r *http.Request) (int, any, error) {
	if err := b.Drill(r.Context()); err != nil {
		return 0, nil, err
	}
	return http.StatusAccepted, b.Status(r.Context()), nil
}

func (b backups) rekey(r *http.Request) (int, any, error) {
	if err := b.Rekey(r.Context()); err != nil {
		return 0, nil, err
	}
	return b.status(r)
}

func (b backups) erase(r *http.Request) (int, any, error) {
	db, err := refOf(r)
	if err != nil {
		return 0, nil, err
	}
	packs, err := b.Erase(r.Context(), db)
	status := http.StatusOK
	if packs > 0 {
		status = http.StatusAccepted
	}
	return status, map[string]any{"erased": packs == 0, "packs": packs, "not_erased": restore.NotErased}, err
}

func (b backups) recover(r *http.Request) (int, any, error) {
	var q restore.Request
	if err := decode(r, &q); err != nil {
		return 0, nil, err
	}
	recovery, err := b.Recover(r.Context(), q)
	return http.StatusAccepted, recovery, err
}

func (b backups) recovery(r *http.Request) (int, any, error) {
	recovery, err := b.Recovery(r.Context())
	return http.StatusOK, recovery, err
}

func (b backups) history(r *http.Request) (int, any, error) {
	history, err := b.History(r.Context(), r.PathValue("database"))
	return http.StatusOK, history, err
}

func (b backups) fork(r *http.Request) (int, any, error) {
	db, err := refOf(r)
	c := restore.Copy{SourceID: db.ID}
	if err = cmp.Or(err, decode(r, &c)); err != nil {
		return 0, nil, err
	}
	restored, err := b.Fork(r.Context(), r.PathValue("database"), c)
	return http.StatusCreated, restored, err
}

func (b backups) progress(r *http.Request) (int, any, error) {
	restores, err := b.Progress(r.Context())
	return http.StatusOK, map[string]any{"restores": restores}, err
}

func (b backups) restore(r *http.Request) (int, any, error) {
	db, err := refOf(r)
	c := restore.Rewind{Copy: restore.Copy{SourceID: db.ID}}
	if err = cmp.Or(err, decode(r, &c)); err != nil {
		return 0, nil, err
	}
	if name := r.PathValue("database"); c.Name == "" {
		c.Name = name
	} else if c.Name != name {
		return 0, nil, fmt.Errorf("%w name: only a fork gets another", cluster.ErrInvalid)
	}
	restored, err := b.Restore(r.Context(), c)
	return http.StatusOK, restored, err
}
