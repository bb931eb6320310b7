package admission

import (
	"fmt"
	"strings"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

// Problem is an HTTP error.
type Problem struct {
	Status  int
	Code    string
	Message string // starts with Code and says what to do
}

// Reason is a kind of Problem.
type Reason struct {
	Status int
	Code   string
}

// Every HTTP error that Flotilla gives. After all but OutcomeUnknown, nothing has run.
var (
	BadRequest       = Reason{400, "BAD_REQUEST"}
	Unauthorized     = Reason{401, "UNAUTHORIZED"}
	Forbidden        = Reason{403, "FORBIDDEN"}
	NotFound         = Reason{404, "NOT_FOUND"}
	MethodNotAllowed = Reason{405, "METHOD_NOT_ALLOWED"}
	Exists           = Reason{409, "ALREADY_EXISTS"}
	Refused          = Reason{409, "REFUSED"}
	TooLarge         = Reason{413, "TOO_LARGE"}
	MigrationFailed  = Reason{422, "MIGRATION_FAILED"}
	NotApplied       = Reason{503, hrana.CodeNotApplied}
	OutcomeUnknown   = Reason{504, hrana.CodeOutcomeUnknown}
)

// Because makes a Problem with a message.
func (r Reason) Because(format string, args ...any) *Problem {
	message := strings.TrimPrefix(fmt.Sprintf(format, args...), r.Code+": ")
	return &Problem{r.Status, r.Code, r.Code + ": " + message}
}

// JSON returns the body of the response. The message is there twice, because the Go client
// shows only "error" and the others only "message".
func (p *Problem) JSON() []byte {
	b := hrana.AppendString([]byte(`{"code":`), p.Code)
	b = hrana.AppendString(append(b, `,"message":`...), p.Message)
	b = hrana.AppendString(append(b, `,"error":`...), p.Message)
	return append(b, '}')
}
