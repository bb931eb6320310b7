package clients

import (
	"fmt"
	"os/exec"
	"testing"
)

// In @libsql/client, migrate() would keep the note. This one sends the same as batch(..., "write"), which would delete it.
func TestTheServerlessClientsMigrateKeepsTheChildrenOfADeletedRow(t *testing.T) {
	const script = `
import { createClient } from "@tursodatabase/serverless/compat";
const connect = () => createClient({ url: process.argv[1], authToken: process.argv[2] });
const notes = async () => (await connect().execute("SELECT * FROM notes")).rows.length;
await connect().executeMultiple("CREATE TABLE IF NOT EXISTS entries (id INTEGER PRIMARY KEY);" +
  "CREATE TABLE IF NOT EXISTS notes (entry UNIQUE REFERENCES entries ON DELETE CASCADE);" +
  "INSERT OR IGNORE INTO entries VALUES (1); INSERT OR IGNORE INTO notes VALUES (1)");
const refusal = await connect().migrate(["DELETE FROM entries"]).then(() => "none", (error) => error.code);
console.log(refusal, await notes());
await connect().batch(["DELETE FROM entries"], "deferred");
console.log(await notes());`
	install(t, "js")
	c := startCluster(t)
	open(t, c, "acme")
	var output []byte
	c.Eventually("the program runs", func() (err error) {
		node := exec.CommandContext(t.Context(), "node", "--input-type=module", "-e", script, c.url+"/db/acme", c.token("acme", false))
		node.Dir = "js"
		if output, err = node.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	if string(output) != "SQLITE_CONSTRAINT 1\n0\n" {
		t.Errorf("it prints %q", output)
	}
}
