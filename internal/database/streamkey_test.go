package database

import (
	"strings"
	"testing"

	"github.com/flotilla-db/flotilla/internal/hrana"
)

func TestWhatABrowserReadsBesideAWriteIsNotStored(t *testing.T) {
	h := withTable(t, Options{})
	call := Call{Key: StreamKey("k"), Body: body("", insertTwo, "SELECT randomblob(200000)", closeStream)}
	<-h.submit(call)
	if again := string((<-h.submit(call)).Body); !strings.Contains(again, hrana.CodeKeyExpired) {
		t.Errorf("its repeat got %.200s", again)
	}
	h.expect("1,2 1", all, "SELECT page_count < 10 FROM pragma_page_count")
}
