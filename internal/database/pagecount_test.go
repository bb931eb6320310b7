package database

import "testing"

func TestASnapshotKnowsTheSizeLimit(t *testing.T) {
	h := withTable(t, Options{MaxSize: 100 * 4096})
	h.client().expect("ok ok", "BEGIN IMMEDIATE", "INSERT INTO t VALUES (5)")
	h.client().expect("100", "PRAGMA max_page_count")
}
