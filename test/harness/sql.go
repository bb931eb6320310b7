package harness

import (
	"net/http"
	"strconv"
)

// Rows are the result of a statement: int64 for integers, float64, string, or nil. A blob is its
// base64.
type Rows [][]any

// Exec runs statements on a stream of their own, in order, until one fails. It returns the rows of
// each. They commit one by one, unless they include BEGIN and COMMIT.
func (c Client) Exec(database string, statements ...string) ([]Rows, error) {
	s := Stream{Database: database}
	return s.Finish(c, statements...)
}

// A Stream is a Hrana stream, whose calls may each go to another node.
type Stream struct {
	Database string
	baton    *string
}

// Run is like Exec, but leaves the stream open.
func (s *Stream) Run(c Client, statements ...string) ([]Rows, error) {
	return s.call(c, batch(statements))
}

// Finish is like Run, and then closes the stream, which rolls back an open transaction.
func (s *Stream) Finish(c Client, statements ...string) ([]Rows, error) {
	return s.call(c, batch(statements), object{"type": "close"})
}

type object = map[string]any

func batch(statements []string) object {
	steps := make([]object, len(statements))
	for i, sql := range statements {
		steps[i] = object{"stmt": object{"sql": sql, "want_rows": true}}
		if i > 0 {
			steps[i]["condition"] = object{"type": "ok", "step": i - 1}
		}
	}
	return object{"type": "batch", "batch": object{"steps": steps}}
}

type value struct {
	Type   string
	Value  any
	Base64 string
}

type pipelineResponse struct {
	Baton   *string
	Results []struct {
		Error    *Error
		Response struct {
			Result struct {
				Results []*struct{ Rows [][]value } `json:"step_results"`
				Errors  []*Error                    `json:"step_errors"`
			}
		}
	}
}

func (s *Stream) call(c Client, requests ...object) ([]Rows, error) {
	var response pipelineResponse
	path, body := "/db/"+s.Database+"/v3/pipeline", object{"baton": s.baton, "requests": requests}
	if err := c.Admin(http.MethodPost, path, body, &response); err != nil {
		return nil, err
	}
	if len(response.Results) != len(requests) {
		return nil, &Error{Status: http.StatusOK, Message: "wrong number of results"}
	}
	// A closed stream keeps its last baton, so that using it again cannot open a new one unseen.
	if response.Baton != nil {
		s.baton = response.Baton
	}
	steps := response.Results[0].Response.Result
	for _, e := range append(steps.Errors, response.Results[0].Error) {
		if e != nil {
			e.Status = http.StatusOK
			return nil, e
		}
	}
	results := make([]Rows, len(steps.Results))
	for i, step := range steps.Results {
		if step == nil {
			return nil, &Error{Status: http.StatusOK, Message: "a step was skipped for no reason"}
		}
		for _, row := range step.Rows {
			results[i] = append(results[i], decodeRow(row))
		}
	}
	return results, nil
}

func decodeRow(row []value) []any {
	values := make([]any, len(row))
	for i, v := range row {
		switch text, _ := v.Value.(string); v.Type {
		case "integer":
			values[i], _ = strconv.ParseInt(text, 10, 64)
		case "blob":
			values[i] = v.Base64
		default:
			values[i] = v.Value
		}
	}
	return values
}
