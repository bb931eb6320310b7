package database

import (
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/multiraft"
	"github.com/flotilla-db/flotilla/internal/multiraft/receipts"
)

// Kind is the Hrana endpoint that a call came to. The values travel between nodes.
type Kind uint8

// The kinds of call.
const (
	PipelineV2 Kind = iota
	PipelineV3
	Cursor
	// Socket is a pipeline of requests that a client sent one by one, and that should not suffer
	// for sharing a call. The leader runs at least the first, and fails those that are better off
	// in the next call with CodeDeferred.
	Socket
)

// MaxSocketStore is how much SQL a Socket call may store.
const MaxSocketStore = stream.MaxSocketStore

// CodeDeferred fails a request that was not run, as were none of those behind it.
const CodeDeferred = "DEFERRED"

// A Call is one Hrana request for one database.
type Call struct {
	Group uint64
	Kind  Kind
	// Body is the undecoded JSON. It must not change until the call is answered. From then on
	// nothing reads it, and the caller may use its memory again.
	Body []byte
	// Key is the idempotency key, if any.
	Key string
	// ReadOnly refuses every write.
	ReadOnly bool
	// Epoch is the database's when the caller's token was made, and any other revokes the token.
	// Zero, for administrators, services and insecure clusters, skips that check.
	Epoch int64
	// Service says that the caller has no Epoch, and yet is suspended and billed like one that has. NoDDL refuses
	// whatever changes the schema. Both need format.Fourth.
	Service, NoDDL bool
	// Token is judged again where the call runs: see tokens.go.
	Token auth.Identity
	// System marks Flotilla's own SQL, which may write the reserved libsql_flotilla_* tables.
	System bool
	// OwnClient says that one of Flotilla's own clients has sent it, about which nothing is guessed. It needs format.Fourth.
	OwnClient bool
	// Actor is the subject of the caller's token, for the change feed. FeedOrder is for a System call: either feed.Reading,
	// or a feed.Order to carry out once the call has committed a transaction. Both need format.Fourth.
	Actor, FeedOrder string
	Stage            Stage
	// Referral is for a Visiting call that is in no transaction.
	Referral Referral
	// Ticket, unless it is zero, names this attempt at the call, so that its outcome can be found out.
	Ticket receipts.Ticket
	Origin Origin
	// Repeats says that it has a key, and that its runtime may have sent it before, unknown to the application. It does not travel between nodes.
	Repeats bool
	// Gone, unless it is nil, is set once nobody waits for the reply. It does not travel between nodes: see gone.go.
	Gone   *atomic.Bool
	barred bool // see [Bar]
}

// An Origin is the node that has sent an attempt at a call here, which may be this one, and its number for that.
type Origin struct {
	Node    string
	Attempt uint64
}

// HasTicket reports whether it has.
func (c *Call) HasTicket() bool { return c.Ticket.Serial != 0 }

// A Referral lets any replica run a long read.
type Referral struct {
	// At was committed when a majority confirmed the leader, after the call had arrived.
	At multiraft.Commit
	// Backlog is how many reads the leader had. A replica with half as many turns the call away: it
	// would gain little, and must first replay the changes that its leader has at hand.
	Backlog uint64
}

// Stage says what has become of a call so far. The values travel between nodes.
type Stage uint8

// The stages of a call.
const (
	// First is for the leader, which may answer Referred.
	First Stage = iota
	// Visiting is for a node that the call was referred to. It runs on a snapshot or not at all.
	Visiting
	// Last is for the leader again, which keeps the call.
	Last
	// Late is Last for a read that a follower has refused. It may have waited there for as long as a
	// refusal may take, so the leader decides at once.
	Late
	// Inquiring runs nothing, and asks the leader about the attempt that had the Ticket. OK brings that
	// attempt's response, and Void proves that it will never be applied. Other replies say nothing of it.
	Inquiring
)

// isTenants reports whether an application makes the call, and not an operator.
func (c *Call) isTenants() bool { return c.Epoch != 0 || c.Service }

// revoked reports whether a database at this epoch refuses the caller's token.
func (c *Call) revoked(epoch int64) bool { return c.Epoch != 0 && c.Epoch != epoch }

// newerThan reports whether the caller's token was made at a later epoch than this.
func (c *Call) newerThan(epoch int64) bool { return c.Epoch > epoch }

// Status is the outcome of a call. The values travel between nodes.
type Status uint8

// The outcomes of a call. All but OK and Unknown prove that it changed nothing.
const (
	// OK means that Body is the whole Hrana response, which may hold SQL errors.
	OK Status = iota
	// NotLeader asks to run the call again at Leader, or to look around if that is empty. A Message
	// says why the call should be refused if no other replica takes it.
	NotLeader
	// NoGroup means that this node has no replica of the database.
	NoGroup
	// Deleted means that the database is gone for good.
	Deleted
	// NotApplied means that the call was refused, for the reason in Message.
	NotApplied
	// Unknown means that the call was applied wholly or not at all.
	Unknown
	// BadRequest means that the body or its baton is malformed.
	BadRequest
	// Unauthorized means that the caller's token has ended.
	Unauthorized
	// Referred asks to visit the node that Leader names, which has the call's transaction, or if it
	// names none then the other replicas, with the Referral.
	Referred
	// Void means that the call's ticket is good no more. One that is made from Position may be.
	Void
)

var statusNames = [...]string{
	"ok", "not_leader", "no_group", "deleted", "not_applied", "unknown", "bad_request",
	"unauthorized", "referred", "void",
}

func (s Status) String() string {
	if int(s) >= len(statusNames) {
		return "invalid"
	}
	return statusNames[s]
}

// A Reply answers a Call.
type Reply struct {
	Status Status
	// Body is the receiver's alone, to its capacity.
	Body    []byte
	Leader  string // a node's name
	Message string
	// Recorded says that Body speaks for every attempt at the call, and that no other can take
	// effect any more. It is the result stored under the call's key, or comes from the leader that
	// has the call's transaction or knows how it ended.
	Recorded bool
	// Position is the leader's, if the call has a ticket and has had a turn.
	Position receipts.Position
	Referral Referral
	// Bill has been counted if the Status is OK, and has not if it is Unknown. It does not travel between nodes.
	Bill Bill
}

// Replayed is the Message of an OK whose Body an earlier attempt made, and whose rows only that attempt can count.
const Replayed = "replayed"
