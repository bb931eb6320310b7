package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster"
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

// warn runs what may give a disk up. If that ends a wait it returns a warning, or adds it to the error.
func (a admin) warn(run func() error) (warning string, _ error) {
	before := a.cluster.EndedAWait()
	err := run()
	switch warning = a.cluster.EndedAWait(); {
	case warning == before:
		return "", err
	case err != nil:
		return "", fmt.Errorf("%w. %s", err, warning)
	}
	return warning, nil
}

func (a admin) rescue(r *http.Request) (int, any, error) {
	var q struct {
		Node string
		Lost []string
	}
	if err := decodeExactly(r, &q, `{"node": NAME, "lost": [NAME, ...]}`); err != nil {
		return 0, nil, err
	}
	db, err := cluster.ParseRef(r.PathValue("name"), r.URL.RawQuery)
	if err != nil {
		return 0, nil, err
	}
	if err := a.checkDeadline(r); err != nil {
		return 0, nil, err
	}
	var node string
	warning, err := a.warn(func() (err error) {
		node, err = a.cluster.Rescue(r.Context(), db, q.Node, q.Lost)
		return err
	})
	return http.StatusOK, cluster.RescueOutcome{Name: db.Name, Node: node, Warning: warning}, err
}

func (a admin) rescueAll(r *http.Request) (int, any, error) {
	var q struct {
		After string
		Lost  []string
	}
	if err := decodeExactly(r, &q, `{"after": NEXT, "lost": [NAME, ...]}`); err != nil {
		return 0, nil, err
	}
	if err := a.checkDeadline(r); err != nil {
		return 0, nil, err
	}
	var page cluster.RescuePage
	warning, err := a.warn(func() (err error) {
		page, err = a.cluster.RescueAll(r.Context(), q.After, q.Lost)
		return err
	})
	if page.Warning = warning; q.After == "" {
		page.Warning = a.cluster.EndedAWait() // an earlier call may have been cut short before it could say so
	}
	return http.StatusOK, page, err
}

func (a admin) remove(r *http.Request) (int, any, error) {
	if err := a.checkDeadline(r); err != nil {
		return 0, nil, err
	}
	name := r.PathValue("node")
	lost := strings.FieldsFunc(r.URL.Query().Get("lost"), func(c rune) bool { return c == ',' })
	warning, err := a.warn(func() error { return a.cluster.Remove(r.Context(), name, lost) })
	return http.StatusOK, cluster.RescueOutcome{Name: name, Warning: warning}, err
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
