package api

import (
	"net/http"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
)

// givenUp is what a rescue is to go on without.
type givenUp struct {
	Lost           []string `json:"lost"`
	LostAreOff     bool     `json:"lost_are_off"`
	WithoutBackup  bool     `json:"without_backup"`
	WithoutDamaged bool     `json:"without_damaged"`
	KeepTokens     bool     `json:"keep_tokens"`
}

func (g givenUp) options() (all []rescue.Option) {
	if g.WithoutBackup {
		all = append(all, rescue.WithoutBackup)
	}
	if g.WithoutDamaged {
		all = append(all, rescue.WithoutDamaged)
	}
	if g.KeepTokens {
		all = append(all, rescue.KeepTokens)
	}
	if g.LostAreOff {
		all = append(all, rescue.LostAreOff)
	}
	return all
}

type rescueOfOne struct {
	Node string `json:"node"`
	givenUp
}

func (a admin) rescue(r *http.Request) (int, any, error) {
	var q rescueOfOne
	if err := decode(r, &q); err != nil {
		return 0, nil, err
	}
	db, err := cluster.ParseRef(r.PathValue("name"), r.URL.RawQuery)
	if err != nil {
		return 0, nil, err
	}
	o, err := a.cluster.Rescue(r.Context(), db, q.Node, q.Lost, q.options()...)
	if o.Name = db.Name; err == nil {
		o.Warning = strings.TrimSpace(a.cluster.Unfenced(r.Context(), q.Lost) + " " + o.Warning)
	}
	return http.StatusOK, o, err
}

type rescueOfAll struct {
	After string `json:"after"`
	givenUp
}

func (a admin) rescueAll(r *http.Request) (int, any, error) {
	var q rescueOfAll
	if err := decode(r, &q); err != nil {
		return 0, nil, err
	}
	page, err := a.cluster.RescueAll(r.Context(), q.After, q.Lost, q.options()...)
	if err == nil && page.Next == "" {
		page.Warning = a.cluster.Unfenced(r.Context(), q.Lost)
	}
	return http.StatusOK, page, err
}

func (a admin) remove(r *http.Request) (int, any, error) {
	name := r.PathValue("node")
	lost := strings.FieldsFunc(r.URL.Query().Get("lost"), func(c rune) bool { return c == ',' })
	given := givenUp{LostAreOff: asks(r, "lost_are_off")}
	if err := a.cluster.Remove(r.Context(), name, lost, given.options()...); err != nil {
		return 0, nil, err
	}
	return http.StatusOK, cluster.RescueOutcome{Name: name, Warning: a.cluster.Unfenced(r.Context(), lost)}, nil
}

func (a admin) setAside(r *http.Request) (int, any, error) {
	copies, err := a.cluster.SetAside(r.Context())
	return http.StatusOK, copies, err
}

func (a admin) purge(r *http.Request) (int, any, error) {
	node, id := r.PathValue("node"), r.PathValue("id")
	err := a.cluster.Purge(r.Context(), node, id, asks(r, "last"))
	return http.StatusOK, map[string]string{"node": node, "id": id}, err
}
