package independent

import "strings"

// issue has the cluster make a token for a database.
func (c *cluster) issue(db string, flags ...string) string {
	c.t.Helper()
	var out []byte
	c.await("a token for "+db, func() bool {
		var err error
		out, err = c.cli(c.anyNode(), append([]string{"db", "token", db}, flags...)...).Output()
		return err == nil
	})
	return strings.TrimSpace(string(out))
}
