package database

import (
	"errors"
	"testing"

	"github.com/flotilla-db/flotilla/internal/database/stock"
	"github.com/flotilla-db/flotilla/test/knownbug"
)

func TestTextThatGosDriverHasReplacedIsRefused(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	insert := func(json string) string {
		return `{"type":"execute","stmt":{"sql":"INSERT INTO t VALUES (?)","args":[{"type":"text","value":"` + json + `"}]}}`
	}
	h.client().expectFrom(stock.GoDriver, "SQLITE_MISUSE", insert(`M\ufffdller`))
	h.client().expectFrom(stock.GoDriver, "SQLITE_MISUSE", insert(`\\ufffd\\\ufffd`))
	h.client().expectFrom(stock.GoDriver, "SQLITE_MISUSE", "INSERT INTO t VALUES ('M\ufffdller')")
	h.expect("1", all)
	h.client().expectFrom(stock.GoDriver, "ok ok", insert("M\ufffdller"), insert(`C:\\ufffd`))
	h.expect("ok", insert(`another client's \ufffd`))
}

func TestAnOffsetThatTheNativeClientMayHaveSwappedIsRefused(t *testing.T) {
	t.Parallel()
	const trim = "DELETE FROM t WHERE a IN (SELECT a FROM t LIMIT 2 OFFSET - 1)"
	h := withTable(t, Options{})
	h.client().expectFrom(stock.Native, "SQLITE_MISUSE", trim+";")
	h.client().expectFrom(stock.Native, "1", "SELECT a FROM t LIMIT 1 OFFSET 0;")
	h.client().expectFrom(stock.Native, "ok", "UPDATE t SET a = 'LIMIT 1 OFFSET 2';")
	h.client().expectFrom(stock.Native, "ok", "DELETE FROM t WHERE a IN (SELECT a FROM t LIMIT - 1 OFFSET 2);")
	onCursor := `{"batch":{"steps":[{"stmt":{"sql":"DELETE FROM t WHERE a IN (SELECT a FROM t LIMIT 2 OFFSET - 1) RETURNING a;"}}]}}`
	<-h.submit(Call{Kind: Cursor, Body: stock.Native.Sign([]byte(onCursor))})
	h.expect("1", "SELECT count(*) FROM t")
}

func TestAReadThatTheNativeClientHasSwappedGivesNoWrongPage(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	h.expect("ok", insertTwo)
	var broken error
	c := h.client()
	// This is how it sends LIMIT 1, 0, which has no row.
	if got := c.read(h.submit(Call{Kind: PipelineV3, Body: stock.Native.Sign(body("", "SELECT a FROM t LIMIT 1 OFFSET 0;"))})); got == "1" {
		broken = errors.New("it gets a row of another page")
	}
	knownbug.Expect(t, "native-client-swaps-limit-and-offset", broken)
}

func TestAScriptThatLeavesASettingToLaterCallsIsRefused(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	for _, name := range []string{"recursive_triggers", "query_only", "legacy_alter_table", "ignore_check_constraints"} {
		script := "PRAGMA " + name + " = ON; SELECT 1;"
		h.expect("SQLITE_MISUSE ok", sequence(script), closeStream)
		h.expect("ok ok", sequence(script+"PRAGMA "+name+" = OFF"), closeStream)
	}
}

func TestTheRowIDOfAnInsertThatAddedNoRowIsNotStored(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	const upsert = "INSERT INTO t (rowid, a) VALUES (1, 1) ON CONFLICT DO UPDATE SET a = a;"
	h.expect("SQLITE_MISUSE ok", sequence(upsert+storesRowID), closeStream)
	h.expect("1", all)
	h.client().expectFrom(stock.GoDriver, "ok SQLITE_MISUSE", "UPDATE t SET a = 1 -- exchanges", readsRowID)
	h.expect("ok ok", sequence(upsert+"UPDATE t SET a = 2 WHERE rowid = last_insert_rowid() AND changes() = 1"), closeStream)
}

func TestAKeyKeepsItsClientsGuardsAndOutlastsItsBaton(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	send := func(from stock.Client, key, baton string, requests ...string) <-chan Reply {
		text := body(baton, requests...)
		if baton == "" {
			text = append([]byte(`{"baton":null,`), text[1:]...)
		}
		return h.submit(Call{Kind: PipelineV3, Key: key, Body: from.Sign(text)})
	}
	const insert = "INSERT INTO t VALUES (2) RETURNING a"
	c := h.client()
	c.expectFrom(stock.Serverless, "1", all)
	h.client().check(send(stock.Serverless, "k", c.baton, insert), "2")
	h.client().check(send(stock.Serverless, "k", "", insert), "2") // as that client repeats it
	h.client().check(send(stock.AnyClient, "k", "", insert), "2")  // through a node of release 0.2
	h.expect("1,2", all)

	// After a script has failed, the stream takes a whole transaction. So that needs a key too.
	for i, key := range []string{"mine", StreamKey("unasked")} {
		c.expectFrom(stock.Serverless, "SQLITE_ERROR", sequence("BEGIN; INSERT INTO none VALUES (1); COMMIT"))
		for range 2 {
			h.client().check(send(stock.Serverless, key, c.baton, sequence("BEGIN; INSERT INTO t SELECT max(a) + 1 FROM t; COMMIT")), "ok")
		}
		h.expect([]string{"3", "4"}[i], "SELECT max(a) FROM t")
	}
}

func TestASettingThatGosPoolMayDropIsRefusedOrNoted(t *testing.T) {
	t.Parallel()
	h := newFamily(t, "CASCADE")
	held := h.client()
	held.expectFrom(stock.GoDriver, "1", "SELECT 1") // so it has a baton, as in a Connector's second PRAGMA
	held.expectFrom(stock.GoDriver, "SQLITE_MISUSE", "PRAGMA recursive_triggers = ON")
	held.expectFrom(stock.GoDriver, "ok", keysOff)
	held.expectFrom(stock.GoDriver, "ok", "REPLACE INTO p VALUES (1, 'b')")
	h.client().expectFrom(stock.GoDriver, "SQLITE_CONSTRAINT", "REPLACE INTO p VALUES (1, 'c')")
	h.expect("1", "SELECT count(*) FROM c")
	held.expectFrom(stock.GoDriver, "ok", keysOn)
	h.client().expectFrom(stock.GoDriver, "ok", "DELETE FROM p")
}

func TestAKeyedCallOfGosIsTheSameOnAnyConnection(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	held := h.client()
	held.expectFrom(stock.GoDriver, "1", all)
	for baton, index := range map[string]string{held.baton: `,"replication_index":8`, "": ""} {
		insert := `{"type":"execute","stmt":{"sql":"INSERT INTO t VALUES (2) RETURNING a"` + index + `}}`
		h.client().check(h.submit(Call{Key: "k", Body: stock.GoDriver.Sign(body(baton, insert))}), "2")
	}
	h.expect("1,2", all)
}

func TestABatchLeavesNoSettingInSilence(t *testing.T) {
	t.Parallel()
	h := withTable(t, Options{})
	h.expect("ok", "CREATE TABLE checked (a CHECK (a > 0))")
	c, batch := h.client(), batchOf("PRAGMA ignore_check_constraints = ON", "INSERT INTO checked VALUES (0)")
	<-c.send(batch, closeStream)
	<-h.client().send("INSERT OR IGNORE INTO checked VALUES (-1)", closeStream)
	var broken error
	if c.read(h.client().send("SELECT count(*) FROM checked")) == "1" {
		broken = errors.New("the batch has run, and the next call has dropped its row")
	}
	knownbug.Expect(t, "batch-leaves-its-setting-in-silence", broken)
}
