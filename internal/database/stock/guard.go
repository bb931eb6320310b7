package stock

import (
	"cmp"

	"github.com/flotilla-db/flotilla/internal/auth"
	"github.com/flotilla-db/flotilla/internal/database/stream"
	"github.com/flotilla-db/flotilla/internal/hrana"
	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// A transaction or a PRAGMA ends with its stream. So what a call would leave to a stream that does not last is refused,
// in the request that asks for it: clients do not look at the answer to a close.

// A Call is one of a client.
type Call struct {
	Client   Client
	Token    auth.Digest
	Stream   *stream.State
	Body     []byte
	Pipeline *hrana.Pipeline // as that was decoded
	// Closes says that its stream is closed by it, or by its socket just after it.
	Closes bool
	HasKey bool
}

// A Transaction is what is known of the client that has left one open.
type Transaction struct {
	counters counters
	bare     bool // it is a [bareBegin], of that token
	token    auth.Digest
}

// A Guard refuses the parts of one call that its client would lose. The zero value refuses nothing.
type Guard struct {
	call      Call
	conn      *sqlite.Conn
	continues bool // a transaction that was open before the call
	// doomed is the call's intent, if its stream is not going to last.
	doomed       Intent
	refusedOff   bool // a request was refused, and the call has a PRAGMA foreign_keys = OFF
	changed      bool // the call has had an INSERT, an UPDATE or a DELETE
	missedNone   bool // its token has been found to have no note of a missed OFF
	counters     counters
	namesChanges *bool   // see readsChanges
	own          ownCall // in place of all that, for our own client
}

// Begin comes before a call runs on a connection. txn is the transaction that it continues, or nil.
func (g *Guard) Begin(c Call, conn *sqlite.Conn, txn *Transaction) {
	*g = Guard{call: c, conn: conn, continues: txn != nil, counters: countersOf(&c, txn)}
	ends := c.Closes || c.Client.closesUnseen(c.Pipeline)
	// The Go driver's pool drops a stream between two uses of its connection, which a sql.Conn does not.
	mayBePooled := !ends && c.Client == GoDriver && txn == nil && c.Pipeline.Baton != nil
	if !ends && !mayBePooled && !c.Client.DropsStreams() {
		return
	}
	i := &g.doomed
	if i.read(&g.call); mayBePooled {
		i.allowKeysOff() // as tools for migrations need. It is noted as missed, until they send ON
	}
	// The serverless client's executeMultiple() keeps its stream, and later calls would join a script that lacks its COMMIT.
	unfinished := c.Client == Serverless && i.Opens && !i.OpensLast && g.isScript()
	if !ends && !unfinished && i.Open { // its stream lasts as long as that transaction
		*i = Intent{}
	}
	i.Opens = i.Opens && (txn == nil || i.MayEnd) // or else SQLite refuses its BEGIN
}

// A knownIntent is that of all calls of one shape that open their stream. The shape includes the client.
type knownIntent struct {
	Intent
	onSocket bool
}

// read spares most calls the reading, since an application sends the same few over and over.
func (i *Intent) read(c *Call) {
	memo := c.Pipeline.Memo
	repeats := memo != nil && c.Pipeline.Baton == nil
	if repeats {
		if known, ok := (*memo).(*knownIntent); ok && known.onSocket == c.Stream.OnSocket {
			*i = known.Intent
			return
		}
	}
	c.Stream.Follow(&i.Intent, c.Pipeline, i.followSettings)
	if repeats {
		*memo = &knownIntent{*i, c.Stream.OnSocket}
	}
}

// Transaction returns what to keep with the one that the call leaves open.
func (g *Guard) Transaction() Transaction {
	counters := g.counters
	counters.mayHide = false // the stream has stayed open
	return Transaction{counters, g.call.Client == GoDriver && g.call.Pipeline.Baton == nil, g.call.Token}
}

// isScript reports whether all the statements of a doomed call are in one sequence.
func (g *Guard) isScript() bool {
	return g.doomed.Requests == 1 && g.call.Pipeline.Requests[g.doomed.Last.Request-1].Type == hrana.Sequence
}

// hidesEnd reports whether the call is one text of the application's, after which a library ends the stream by itself.
// A program that sends several requests, or builds a batch of its own, knows what a stream is. A dump needs none.
func (g *Guard) hidesEnd() bool {
	if g.doomed.Requests != 1 || g.doomed.mayBeDump(g.call.Client) {
		return false
	}
	return g.call.Client != AnyClient || g.call.Pipeline.Baton == nil && g.isScript()
}

const (
	unfinishedTransaction = "this begins a transaction and leaves it open on a stream that closes, or that other calls " +
		"share, so writes would be lost, or commit one by one. End it with COMMIT, or use the client's transaction(), " +
		"batch() or Begin()"
	unusedSetting = " would end with its stream, before the statements that it is meant for. Send them together in one " +
		`script that ends by taking it back, or use migrate() of @libsql/client; give drizzle-kit dialect "turso"`
	keysLeftOff = "this script was not run, since it leaves foreign keys off, and later calls would have them on again " +
		"and could delete children. Put all that needs them off into it, and end it with PRAGMA foreign_keys = ON"
)

// CheckRequest comes before the call's nth request runs, from 1.
func (g *Guard) CheckRequest(n int, r *hrana.Request) error {
	why := g.whyRefused(n, r)
	if why == "" {
		return nil
	}
	if g.refusedOff = g.doomed.keysOff; g.refusedOff { // a program may catch the refusal, or never look at it
		g.conn.Refills().MissKeysOff()
		g.call.Stream.MissedKeysOff = true
	}
	return g.call.Client.refusal(why)
}

func (g *Guard) whyRefused(n int, r *hrana.Request) string {
	if g.call.Client == GoDriver && hasReplacedText(g.call.Body) {
		return notUTF8
	}
	i := &g.doomed
	// Single statements that only read are a sound use of such a transaction: see CheckWrite.
	mayOnlyRead := !i.OpensLast && r.Type != hrana.Sequence && g.call.Client == AnyClient
	if i.Opens && i.Opened.Request == n && !mayOnlyRead {
		return unfinishedTransaction
	}
	for k, at := range i.unused {
		if at.Request == n {
			return sqlite.Settings[k].String() + unusedSetting
		}
	}
	if i.Last.Request != n || !g.hidesEnd() {
		return ""
	} else if i.LeavesKeysOff() {
		return keysLeftOff
	}
	for _, setting := range sqlite.Settings {
		if i.leaves(setting) {
			return setting.String() + unusedSetting
		}
	}
	return ""
}

// CheckWrite refuses a statement that would write in a transaction which nothing is going to commit. The caller must then
// roll that back.
func (g *Guard) CheckWrite(s *sqlite.Stmt, at stream.Position) error {
	if !g.doomed.Opens || s.ReadOnly() || s.IsExplain() || g.conn.Autocommit() {
		return nil
	}
	if from := g.doomed.Opened; cmp.Or(at.Request-from.Request, at.Step-from.Step) <= 0 {
		return nil
	}
	return g.call.Client.refusal(unfinishedTransaction)
}

// CheckStatement refuses one that relies on something which its client has dropped. stmt is nil within a script.
func (g *Guard) CheckStatement(s *sqlite.Stmt, stmt *hrana.Stmt, mayWrite bool) error {
	if g.conn == nil {
		g.checkOwnStatement(s)
		return nil
	}
	s.Refuse(g.lostCounters(s, stmt == nil))
	err := cmp.Or(g.checkArguments(s, stmt), g.checkText(s, stmt))
	if err == nil && mayWrite && !g.changed && g.conn.Autocommit() {
		err = s.CheckCopy() // which an earlier call has made
	}
	if err == nil && s.Verb() == sqlite.Change {
		g.changed, g.counters.changed = true, true
		g.counters.inserted = g.counters.inserted || s.Inserts()
	}
	return err
}
