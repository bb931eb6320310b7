package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/rescue"
)

// decodeExactly refuses unknown fields. In these requests a misspelt one would change the meaning.
func decodeExactly(r *http.Request, v any, form string) error {
	d := json.NewDecoder(r.Body)
	d.DisallowUnknownFields()
	if d.Decode(v) != nil {
		return fmt.Errorf("%w: send %s; each field may be left out", cluster.ErrInvalid, form)
	}
	return nil
}

// givenUp is what a rescue is to go on without.
type givenUp struct {
	Lost           []string
	LostAreOff     bool `json:"lost_are_off"`
	WithoutBackup  bool `json:"without_backup"`
	WithoutDamaged bool `json:"without_damaged"`
}

const givenUpForm = `"lost": [NAME, ...], "lost_are_off": true, "without_backup": true, "without_damaged": true`

func (g givenUp) options() (all []rescue.Option) {
	if g.WithoutBackup {
		all = append(all, rescue.WithoutBackup)
	}
	if g.WithoutDamaged {
		all = append(all, rescue.WithoutDamaged)
	}
	if g.LostAreOff {
		all = append(all, rescue.LostAreOff)
	}
	return all
}

func (a admin) rescue(r *http.Request) (int, any, error) {
	var q struct {
		Node string
		givenUp
	}
	if err := decodeExactly(r, &q, `{"node": NAME, `+givenUpForm+`}`); err != nil {
		return 0, nil, err
	}
	db, err := cluster.ParseRef(r.PathValue("name"), r.URL.RawQuery)
	if err != nil {
		return 0, nil, err
	}
	if err := a.checkDeadline(r); err != nil {
		return 0, nil, err
	}
	o, err := a.cluster.Rescue(r.Context(), db, q.Node, q.Lost, q.options()...)
	if o.Name = db.Name; err == nil {
		o.Warning = strings.TrimSpace(a.cluster.Unfenced(r.Context(), q.Lost) + " " + o.Warning)
	}
	return http.StatusOK, o, err
}

func (a admin) rescueAll(r *http.Request) (int, any, error) {
	var q struct {
		After string
		givenUp
	}
	if err := decodeExactly(r, &q, `{"after": NEXT, `+givenUpForm+`}`); err != nil {
		return 0, nil, err
	}
	if err := a.checkDeadline(r); err != nil {
		return 0, nil, err
	}
	page, err := a.cluster.RescueAll(r.Context(), q.After, q.Lost, q.options()...)
	if err == nil && page.Next == "" {
		page.Warning = a.cluster.Unfenced(r.Context(), q.Lost)
	}
	return http.StatusOK, page, err
}

func (a admin) remove(r *http.Request) (int, any, error) {
	if err := a.checkDeadline(r); err != nil {
		return 0, nil, err
	}
	name := r.PathValue("node")
	lost := strings.FieldsFunc(r.URL.Query().Get("lost"), func(c rune) bool { return c == ',' })
	without := givenUp{LostAreOff: r.URL.Query().Get("lost_are_off") == "true"}
	if err := a.cluster.Remove(r.Context(), name, lost, without.options()...); err != nil {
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
	err := a.cluster.Purge(r.Context(), node, id, r.URL.Query().Get("last") == "true")
	return http.StatusOK, map[string]string{"node": node, "id": id}, err
}
