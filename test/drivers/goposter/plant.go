package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// planted makes the client's retries wrong from below, so that the client needs no switch for that.
type planted struct {
	plant string
	next  http.RoundTripper
}

func (p planted) RoundTrip(r *http.Request) (*http.Response, error) {
	if p.plant == "" || r.Method != http.MethodPost {
		return p.next.RoundTrip(r)
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	has := func(text string) bool { return bytes.Contains(body, []byte(text)) }
	keyed := r.Header.Get("Idempotency-Key") != ""
	if p.plant == "new-key" && keyed && has("INSERT") {
		r.Header.Set("Idempotency-Key", rand.Text())
	}
	response, err := p.next.RoundTrip(r)
	switch {
	case err == nil:
	case p.plant == "no-retry":
		return failure("SQLITE_IOERR"), nil
	case p.plant == "rerun-commit" && !keyed && has("COMMIT"):
		return failure("NOT_APPLIED"), nil
	case p.plant == "skip-step" && !keyed && has("INSERT"):
		var call struct{ Baton string }
		err = json.Unmarshal(body, &call)
		return answer(`{"baton":%q,"results":[{"response":{"result":{"cols":[]}}},{"response":{}}]}`, call.Baton), err
	}
	return response, err
}

func failure(code string) *http.Response {
	return answer(`{"results":[{"error":{"code":%q}},{"error":{"code":%[1]q}}]}`, code)
}

func answer(format string, args ...any) *http.Response {
	return &http.Response{
		StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/json"}},
		Body: io.NopCloser(strings.NewReader(fmt.Sprintf(format, args...))),
	}
}
