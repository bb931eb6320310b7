// Package stateless turns the requests of libSQL's older HTTP APIs into Hrana pipelines that open and close their
// stream, and the responses back. It does no I/O.
package stateless

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// A Call is one such request, as a pipeline.
type Call struct {
	Pipeline []byte
	// Answer returns the body of the response from the pipeline's. Its error is an *hrana.Error if the call has failed.
	Answer func(response []byte) ([]byte, error)
}

// An Endpoint reads the bodies of one path.
type Endpoint struct {
	Read    func(body []byte) (Call, error)
	MaxBody int
	Growth  int // how many times larger than its body a pipeline can be
}

// Endpoints are by their path under a database's URL.
var Endpoints = map[string]Endpoint{
	"":           {statements, 1 << 20, 32},
	"v1/execute": {hrana1("execute", "stmt"), math.MaxInt, 1},
	"v1/batch":   {hrana1("batch", "batch"), math.MaxInt, 1},
}

func pipeline(kind, field string, value []byte) []byte {
	return fmt.Appendf(nil, `{"requests":[{"type":%q,%q:%s},{"type":"close"}]}`, kind, field, value)
}

// hrana1 has the structures of a pipeline's request, under one field.
func hrana1(kind, field string) func([]byte) (Call, error) {
	return func(body []byte) (Call, error) {
		var request struct{ Stmt, Batch json.RawMessage }
		if err := json.Unmarshal(body, &request); err != nil {
			return Call{}, err
		}
		value := map[string]json.RawMessage{"stmt": request.Stmt, "batch": request.Batch}[field]
		if value == nil {
			return Call{}, fmt.Errorf("it has no field %q", field)
		}
		return Call{pipeline(kind, field, value), func(response []byte) ([]byte, error) {
			result, err := resultOf[json.RawMessage](response)
			return slices.Concat([]byte(`{"result":`), result, []byte("}")), err
		}}, nil
	}
}

// resultOf returns that of a pipeline's first request.
func resultOf[T any](response []byte) (result T, _ error) {
	var whole struct {
		Results []struct {
			Error    *hrana.Error
			Response struct{ Result T }
		}
	}
	switch err := json.Unmarshal(response, &whole); {
	case err != nil:
		return result, err
	case len(whole.Results) == 0:
		return result, errors.New("the response has no results")
	case whole.Results[0].Error != nil:
		return result, whole.Results[0].Error
	}
	return whole.Results[0].Response.Result, nil
}
