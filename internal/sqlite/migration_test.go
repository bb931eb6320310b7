package sqlite

import "testing"

func TestADeletionBesideATriggerReadsNoWholeChild(t *testing.T) {
	made := new(memFile)
	open(t, made, "CREATE TABLE p (id INTEGER PRIMARY KEY)", "CREATE TABLE log (id)", "INSERT INTO p VALUES (1), (2)",
		"CREATE TABLE c (p INTEGER REFERENCES p ON DELETE CASCADE)", "CREATE INDEX i ON c (p)",
		"CREATE TRIGGER g AFTER DELETE ON p BEGIN INSERT INTO log VALUES (old.id); END", counted+"INSERT INTO c SELECT 1 FROM n LIMIT 50000")
	file := &countingFile{memFile: made}
	steps := Value{Type: Text, Bytes: []byte(`{"steps": [{"sql": "DELETE FROM p WHERE id = 2"}]}`)}
	if err := asSystem(open(t, file, "BEGIN IMMEDIATE")).Query(RunMigration, []Value{steps}, nil); err != nil || file.read > 100<<10 {
		t.Errorf("it read %d bytes: %v", file.read, err)
	}
}

func asSystem(c *Conn) *Conn {
	c.SetAccess(System)
	return c
}
