package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/cluster/restore"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

// options are all that a request may say beyond its path. Anything else is refused, since an
// option that is ignored turns a dry run into a restore, or a read-only token into one that writes.
type options struct {
	texts  string // parameters of the URL, with spaces between them
	flags  string // those that are true or false
	body   any    // a value of the struct whose fields the JSON body may have
	repeat bool   // a parameter may be given many times
}

// routeOptions lacks the routes that take none. Those that answer in JSON also take a deadline.
var routeOptions = map[string]options{
	"PUT /v1/databases/{database}":          {texts: "id applied_through", flags: "exported past_unknown"},
	"GET /v1/databases":                     {texts: "after limit state node sort from to", flags: "partial deleted"},
	"GET /v1/databases/{database}/export":   {texts: "id"},
	"DELETE /v1/databases/{database}":       {texts: "id", flags: "erase"},
	"PATCH /v1/databases/{database}":        {texts: "id", body: sizeLimit{}},
	"POST /v1/databases/{database}/revoke":  {texts: "id cutoff"},
	"POST /v1/databases/{database}/tokens":  {body: databaseToken{}},
	"POST /v1/databases/{database}/suspend": {texts: "id", body: suspension{}},
	"POST /v1/databases/{database}/resume":  {texts: "id"},
	"GET /v1/databases/{database}/usage":    {texts: "from to"},
	"POST /v1/databases/{name}/move":        {body: destination{}},
	"POST /v1/tokens":                       {body: scopedToken{}},
	"GET /v1/usage":                         {texts: "after limit from to", flags: "deleted"},
	"POST /v1/cells/{cell}/weight":          {body: cellWeight{}},

	"POST /v1/databases/{name}/rescue": {texts: "id", body: rescueOfOne{}},
	stopRoute:                          {texts: "deadline"},
	"POST /v1/rescue":                  {body: rescueOfAll{}},
	"DELETE /v1/set-aside/{node}/{id}": {flags: "last"},
	"POST /v1/nodes/{node}/confirm":    {flags: "accept_data_loss"},
	"POST /v1/cluster/confirm":         {flags: "accept_data_loss"},
	"DELETE /v1/nodes/{node}":          {texts: "lost", flags: "lost_are_off"},

	"PUT /v1/backup":                        {flags: "discard_unsaved", body: backupStart{}},
	"DELETE /v1/backup":                     {flags: "discard_unsaved"},
	"POST /v1/backup/recover":               {body: restore.Request{}},
	"POST /v1/databases/{database}/fork":    {texts: "id", body: restore.Copy{}},
	"POST /v1/databases/{database}/restore": {texts: "id", body: restore.Rewind{}},

	"POST /v1/migrations":                        {body: migrate.Request{}},
	"POST /v1/migrations/rehearse":               {body: migrate.Rehearsal{}},
	"POST /v1/migrations/adopt":                  {body: migrate.Adoption{}},
	"POST /v1/migrations/retire":                 {body: migrate.Retirement{}},
	"GET /v1/migrations/{name}/failures":         {texts: "after"},
	"POST /v1/migrations/{name}/retry":           {texts: "checksum"},
	"POST /v1/migrations/{name}/resume":          {texts: "checksum"},
	"POST /v1/migrations/{name}/skip/{database}": {texts: "checksum id"},
	"PUT /v1/databases/{database}/hold":          {texts: "id"},
	"DELETE /v1/databases/{database}/hold":       {texts: "id"},

	changesRoute:                           {texts: "after last limit wait"},
	changedRoute:                           {texts: "after wait"},
	"PUT /v1/feed":                         {body: feedWish{}},
	"PUT /v1/databases/{database}/feed":    {texts: "id", body: feedWish{}},
	"DELETE /v1/databases/{database}/feed": {texts: "id"},
	"POST /v1/databases/{database}/revert": {texts: "id", body: revertWish{}},

	"GET /metrics":             {texts: "name[] deadline", repeat: true},
	"GET /debug/pprof/":        {texts: "debug gc seconds"},
	"GET /debug/pprof/profile": {texts: "seconds"},
	"GET /debug/pprof/trace":   {texts: "seconds"},
}

func (o options) parameters() []string { return strings.Fields(o.texts + " " + o.flags) }

func (o options) fields() (names []string) {
	if o.body == nil {
		return nil
	}
	for _, field := range reflect.VisibleFields(reflect.TypeOf(o.body)) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name != "" && name != "-" {
			names = append(names, name)
		}
	}
	return names
}

// checkQuery returns a query in which each flag is "true" or absent.
func (o options) checkQuery(query string) (string, error) {
	params, err := url.ParseQuery(query)
	if err != nil {
		return "", fmt.Errorf("%w URL: %w", cluster.ErrInvalid, err)
	}
	for _, name := range slices.Sorted(maps.Keys(params)) {
		switch {
		case !slices.Contains(o.parameters(), name):
			return "", o.unknown("parameter", name)
		case len(params[name]) > 1 && !o.repeat:
			return "", fmt.Errorf("%w parameter %q: it is given twice", cluster.ErrInvalid, name)
		case !slices.Contains(strings.Fields(o.flags), name):
			continue
		}
		on, err := strconv.ParseBool(params.Get(name))
		if err != nil {
			return "", fmt.Errorf("%w parameter %q: write %[2]s=true or %[2]s=false", cluster.ErrInvalid, name)
		}
		if params.Del(name); on {
			params.Set(name, "true")
		}
	}
	return params.Encode(), nil
}

// checkBody takes an empty body for an empty object.
func (o options) checkBody(body []byte) error {
	if len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	given, err := fieldsOf(body)
	if err != nil {
		return fmt.Errorf("%w request body: %w; %s", cluster.ErrInvalid, err, o)
	}
	var seen []string
	for _, name := range given {
		known := strings.ToLower(name) // encoding/json ignores case
		if !slices.Contains(o.fields(), known) {
			return o.unknown("field", name)
		}
		if slices.Contains(seen, known) {
			return fmt.Errorf("%w field %q: it is given twice", cluster.ErrInvalid, name)
		}
		seen = append(seen, known)
	}
	return nil
}

// fieldsOf returns the names in a JSON object, with their repeats.
func fieldsOf(object []byte) (names []string, _ error) {
	if err := json.Unmarshal(object, new(json.RawMessage)); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(object))
	if first, _ := decoder.Token(); first != json.Delim('{') {
		return nil, errors.New("it is not a JSON object")
	}
	for decoder.More() { // nothing can fail in valid JSON
		name, _ := decoder.Token()
		_ = decoder.Decode(new(json.RawMessage))
		names = append(names, name.(string))
	}
	return names, nil
}

// unknown names the option that was probably meant, and then all of them.
func (o options) unknown(kind, name string) error {
	plain := strings.NewReplacer("_", "", "-", "")
	meant := func(known string) bool { return strings.EqualFold(plain.Replace(known), plain.Replace(name)) }
	advice := ""
	if i := slices.IndexFunc(o.parameters(), meant); i >= 0 {
		advice = fmt.Sprintf("send ?%s= in the URL; ", o.parameters()[i])
	} else if i := slices.IndexFunc(o.fields(), meant); i >= 0 {
		advice = fmt.Sprintf("send %q in the JSON body; ", o.fields()[i])
	}
	return fmt.Errorf("%w %s %.40q: %s%s", cluster.ErrInvalid, kind, forAudit(name), advice, o)
}

func (o options) String() string {
	list := func(kind string, names []string) string {
		if len(names) == 0 {
			return "no " + kind
		}
		return fmt.Sprintf("the %s (%s)", kind, strings.Join(names, ", "))
	}
	return fmt.Sprintf("this request takes %s in its URL, and %s in a JSON body",
		list("parameters", o.parameters()), list("fields", o.fields()))
}

// withQuery passes on only a request whose URL has no other parameters than these.
func (o options) withQuery(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		query, err := o.checkQuery(r.URL.RawQuery)
		if err != nil {
			fail(w, r, problemOf(err))
			return
		}
		checked, u := *r, *r.URL
		u.RawQuery, checked.URL = query, &u
		if p := checkScope(&checked); p != nil {
			fail(w, r, p)
			return
		}
		next(w, &checked)
	}
}

// asks reports whether a flag is set in a query that has been checked.
func asks(r *http.Request, flag string) bool { return r.URL.Query().Has(flag) }

// without refuses the parameters that have no effect on the form of a request that what describes.
func without(r *http.Request, what string, others ...string) error {
	params := r.URL.Query()
	if i := slices.IndexFunc(others, func(name string) bool { return params.Get(name) != "" }); i >= 0 {
		return fmt.Errorf("%w parameter %q: it does not go with %s", cluster.ErrInvalid, others[i], what)
	}
	return nil
}

// decode reads a body that has been checked.
func decode(r *http.Request, into any) error {
	if err := json.NewDecoder(r.Body).Decode(into); err != nil && err != io.EOF {
		return fmt.Errorf("%w request body: %w", cluster.ErrInvalid, err)
	}
	return nil
}
