//go:build linux

package fastpath

import (
	"fmt"
	"testing"

	"github.com/flotilla-db/flotilla/internal/api/admission"
)

// stockBatch is what @libsql/client sends for batch(..., "write"), with fewer steps.
func stockBatch(version string) []byte {
	const body = `{"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":"BEGIN IMMEDIATE"}},` +
		`{"condition":{"type":"ok","step":0},"stmt":{"sql":"COMMIT"}}]}},{"type":"close"}]}`
	return fmt.Appendf(nil, "POST /db/acme/%s/pipeline HTTP/1.1\r\nhost: x\r\nconnection: keep-alive\r\n"+
		"authorization: Bearer t\r\ncontent-type: application/json\r\naccept: */*\r\naccept-language: *\r\n"+
		"sec-fetch-mode: cors\r\nuser-agent: node\r\naccept-encoding: gzip, deflate\r\ncontent-length: %d\r\n\r\n%s",
		version, len(body), body)
}

func TestAStockBatchNeedsNoWorkaround(t *testing.T) {
	for _, version := range []string{"v2", "v3"} {
		call := stockBatch(version)
		if allocations := testing.AllocsPerRun(10, func() {
			if r, err := parse(call, admission.Small); err != nil || len(r.client.Sign(r.body)) != len(r.body) {
				t.Errorf("%s: client %d, %v", version, r.client, err)
			}
		}); allocations > 0 {
			t.Errorf("%s: %v allocations", version, allocations)
		}
	}
}

func BenchmarkParse(b *testing.B) {
	call := stockBatch("v2")
	for b.Loop() {
		if _, err := parse(call, admission.Small); err != nil {
			b.Fatal(err)
		}
	}
}
