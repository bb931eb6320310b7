package drivers

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"testing"

	flotilla "github.com/flotilla-db/flotilla/clients/go"
	"github.com/flotilla-db/flotilla/test/harness"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestAKeyCannotSeeAllOfItsWork(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	s := newStage(t, c, interpreters["go"](t))
	s.run(once("k", plainTx(insert("a")), fail)) // which is all that a node sees of a process that dies there
	var halved error
	if e := s.run(once("k", plainTx(insert("a")), plainTx(insert("b")))); e.Outcome == doneBefore && s.stored() == "a" {
		halved = errors.New("work is called done, and its second transaction has never run")
	}
	knownbug.Expect(t, "key-cannot-see-all-of-its-work", halved)

	db := must(sql.Open("flotilla", s.node.URL+"/db/"+s.name))
	defer db.Close()
	for range 2 {
		_ = flotilla.Retry(flotilla.WithKey(t.Context(), "l"), func(context.Context) error { // the rows tell
			_, err := db.Exec(inserting("c"))
			return err
		})
	}
	var doubled error
	if stored := s.stored(); stored == "a c c" {
		doubled = fmt.Errorf("a write that has left its context is applied twice: %s", stored)
	}
	knownbug.Expect(t, "key-cannot-see-all-of-its-work", doubled)
}
