package feed

import (
	"encoding/json"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// An Order is what an operator wants of one database's feed. Whatever else it says, the feed first catches up with
// the setting for all databases, and with a rescue or a recovery.
type Order struct {
	// Fleet is the setting for all as its sender knows it, which may be later than the leader's.
	Fleet Setting  `json:"fleet"`
	Set   *Setting `json:"set,omitempty"`
	// Revert is the commit to take back.
	Revert *Cursor `json:"revert,omitempty"`
	DryRun bool    `json:"dry_run,omitempty"`
}

// Encode returns what [Obey] takes.
func (o Order) Encode() string {
	text, _ := json.Marshal(o) // it has nothing that can fail
	return string(text)
}

// Obey carries out an order on a connection that is in no transaction. It takes the connection from any Recorder. After an
// error the connection's changes must be undone.
func Obey(conn *sqlite.Conn, d Database, fleet Setting, sizeLimit int64, order, actor string) error {
	var o Order
	if err := json.Unmarshal([]byte(order), &o); err != nil {
		return &sqlite.Error{Code: "SQLITE_MISUSE", Message: "the order for the feed is malformed"}
	}
	if o.Fleet.Edition > fleet.Edition {
		fleet = o.Fleet
	}
	conn.Observe(nil)
	r, err := open(conn, d, fleet)
	if err != nil {
		return err
	}
	defer r.Close()
	r.Begin(sizeLimit)
	due := r.log.lags(r.want, d.Group)
	if o.Set != nil {
		edition, cleared := r.want.Edition, r.want.LastOff()
		due = r.log.exists || r.want.On || o.Set.On
		r.want = *o.Set
		if r.want.Edition = edition; d.Fifth {
			r.want.Cleared = cleared
		}
	}
	if r.want.On && !sqlite.CanObserve {
		return errCannotObserve
	}
	if due {
		err = conn.StepAside(func(db sqlite.Aside) error { return r.follow(db, r.now(), actor) })
	}
	if err != nil || o.Revert == nil {
		return err
	}
	defer conn.Observe(nil)
	return r.revert(o.Revert.position, o.DryRun, actor)
}
