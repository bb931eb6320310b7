package database

import (
	"bytes"
	"io"
	"testing"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

const fortyMegabytes = "CREATE TABLE big(id INTEGER PRIMARY KEY, k, body); CREATE INDEX big_k ON big(k);" +
	counted + "INSERT INTO big SELECT i, random(), randomblob(180) FROM n LIMIT 200000"

// The figures of these two are in journal/decisions/erasure.md.
func BenchmarkLargeDelete(b *testing.B) {
	for name, sql := range map[string]string{
		"older half": "DELETE FROM big WHERE id <= 100000", "every tenth": "DELETE FROM big WHERE id % 10 = 0",
		"drop": "DROP TABLE big",
	} {
		b.Run(name, func(b *testing.B) {
			replicated := 0
			for b.Loop() {
				b.StopTimer()
				h := newFake(b, Options{})
				h.expect("ok", sequence(fortyMegabytes))
				h.set(func() { h.deltaBytes = 0 })
				b.StartTimer()
				h.expect("ok", sql)
				h.set(func() { replicated = h.deltaBytes })
			}
			b.ReportMetric(float64(replicated)/1e6, "MB-replicated")
		})
	}
}

func BenchmarkExport(b *testing.B) {
	h := newFake(b, Options{})
	h.expect("ok ok", sequence(fortyMegabytes), "DELETE FROM big WHERE id % 10 = 0")
	file := h.export()
	b.SetBytes(int64(len(file)))
	for b.Loop() {
		clean, err := sqlite.Export(b.Context(), bytes.NewReader(file), FileOptions(b.TempDir()))
		if err == nil {
			_, err = io.Copy(io.Discard, io.NewSectionReader(clean, 0, clean.Size()))
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
