package restore

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAPlaceThatWasPutBackFromACopyAdmitsNobody(t *testing.T) {
	w := &writer{placeFile: filepath.Join(t.TempDir(), "archive"+placeSuffix)}
	if err := os.WriteFile(w.placeFile, []byte("here"), 0o600); err != nil || w.readPlace() == nil {
		t.Fatalf("its own is not read: %v", err)
	}
	if err := os.Chtimes(w.placeFile, time.Time{}, time.Now().Add(-time.Minute)); err != nil || w.readPlace() != nil {
		t.Errorf("a copy's is read: %v", err)
	}
}
