// Package hrana owns the JSON form of Hrana 2 and 3, the protocol of libSQL's clients.
//
// A server decodes calls into a Pipeline and encodes their responses with a Writer. Both are
// reusable and allocate nothing once warm. Whatever the input, decoding ends in an error or in a
// well-formed Pipeline whose memory is proportional to the body. Flotilla's own SQL takes the
// client's side, with Statement and ParseResponse.
package hrana

// RequestType says what a Request asks of its stream.
type RequestType uint8

const (
	Close RequestType = iota + 1
	Execute
	Batch
	Sequence
	Describe
	StoreSQL
	CloseSQL
	GetAutocommit
)

var requestNames = [...]string{
	Close: "close", Execute: "execute", Batch: "batch", Sequence: "sequence",
	Describe: "describe", StoreSQL: "store_sql", CloseSQL: "close_sql",
	GetAutocommit: "get_autocommit",
}

// String returns the type's name on the wire.
func (t RequestType) String() string { return requestNames[t] }

// Request is one request of a pipeline.
type Request struct {
	Type RequestType
	// Stmt is the statement of Execute. Sequence and Describe use only its SQL or SQLID,
	// StoreSQL uses both, and CloseSQL the SQLID.
	Stmt  Stmt
	Steps []Step // of Batch
}

// Stmt is a statement with its arguments.
type Stmt struct {
	SQL      []byte // nil if and only if SQLID refers to stored text
	SQLID    int32
	WantRows bool
	// TooManyArgs says that Args or NamedArgs had over MaxArgs, and lacks the rest.
	TooManyArgs bool
	// In a large call these two may be empty until [Pipeline.WithArgs] reads them from source.
	Args      []Value
	NamedArgs []NamedArg

	source []byte
}

// NamedArg is an argument bound by name. The name may lack its ':', '@' or '$'.
type NamedArg struct {
	Name  []byte
	Value Value
}

// Step is a statement of a batch, which runs only if its condition holds.
type Step struct {
	Cond Cond
	Stmt Stmt
}

// ValueType is one of SQLite's storage classes.
type ValueType uint8

const (
	Null ValueType = iota
	Integer
	Float
	Text
	Blob
)

// Value is an SQL value.
type Value struct {
	Type  ValueType
	Int   int64
	Float float64
	Bytes []byte // of Text and Blob; never nil for them, though possibly empty
}

// Col describes a column of a result. An empty DeclType is sent as null.
type Col struct {
	Name     string `json:"name"`
	DeclType string `json:"decltype"`
}

// Description is the answer to Describe. An empty parameter name is sent as null.
type Description struct {
	Params     []string
	Cols       []Col
	IsExplain  bool
	IsReadOnly bool
}

// The codes of the outcomes that are Flotilla's and not SQLite's.
const (
	CodeNotApplied     = "NOT_APPLIED"          // nothing changed and nothing will: safe to retry
	CodeOutcomeUnknown = "OUTCOME_UNKNOWN"      // applied wholly or not at all
	CodeSuspended      = "DATABASE_SUSPENDED"   // nothing changed, and no retry helps until an operator resumes the database
	CodeKeyExpired     = "IDEMPOTENCY_EXPIRED"  // not run, since an earlier call with its key was
	CodeKeyMismatch    = "IDEMPOTENCY_MISMATCH" // not run, since another request has had its key
	CodeKeyCommitted   = "KEY_COMMITTED"        // not begun, since a transaction with its key has committed
	CodeKeyUndone      = "KEY_UNDONE"           // likewise, and a restore has taken that back
)

// Error is the failure of a request or a step, as a client receives it.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"` // starts with Code
	// NotUndone says that the statement committed changes before it failed, as under OR FAIL. It is
	// Flotilla's addition, which leaves the message as SQLite gives it.
	NotUndone bool `json:"not_undone,omitempty"`
}

func (e *Error) Error() string {
	if e.NotUndone {
		return e.Message + "; it was not undone: what it changed before that is committed"
	}
	return e.Message
}
