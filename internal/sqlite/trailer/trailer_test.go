package trailer

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// stock runs SQL on a file's contents with the sqlite3 program, and returns what they become.
func stock(t *testing.T, file []byte, sql string) (_ []byte, output string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "a.db")
	must(0, os.WriteFile(path, file, 0o600))
	out, err := exec.Command("sqlite3", path, sql).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", sql, err, out)
	}
	return must(os.ReadFile(path)), strings.TrimSpace(string(out))
}

// export is that of release 0.1.0, whose header has no mark, so that less shows it to be one.
func export(file []byte) []byte {
	var h header
	copy(h[:], file)
	sum := sha256.New()
	sum.Write(file)
	return slices.Concat(file, h.trailer(sum))
}

func TestAnExportHasItsStatedSizeAndGivesItsDatabase(t *testing.T) {
	file, _ := stock(t, nil, books)
	r, size, err := Append(bytes.NewReader(file), int64(len(file)))
	exported := must(io.ReadAll(must(r, err)))
	if int64(len(exported)) != size {
		t.Fatalf("it has %d bytes, and was to have %d", len(exported), size)
	}
	if size, err := check(exported); err != nil || size != int64(len(file)) {
		t.Fatal(size, err)
	}
	if _, err := check(exported[:len(file)]); !errors.Is(err, ErrDamaged) {
		t.Error("without its last page:", err)
	}
}

func check(file []byte) (int64, error) { return Check(bytes.NewReader(file), int64(len(file))) }

const books = "CREATE TABLE t (memo); INSERT INTO t VALUES ('pay 100')"

func TestNoChangedByteOfAnExportGivesAnotherDatabase(t *testing.T) {
	file, _ := stock(t, nil, "PRAGMA page_size = 512;"+books)
	today, _, err := Append(bytes.NewReader(file), int64(len(file)))
	for _, exported := range [][]byte{export(file), must(io.ReadAll(must(today, err)))} {
		changeEachByte(t, exported, exported[:len(file)])
	}
}

func changeEachByte(t *testing.T, exported, file []byte) {
	if size, err := check(exported); err != nil || !bytes.Equal(exported[:size], file) {
		t.Fatal(size, err)
	}
	for at := 18; at < len(exported); at++ { // ahead of that, SQLite itself refuses the file
		for _, flip := range []byte{1, 0x80, 0xff} {
			damaged := bytes.Clone(exported)
			damaged[at] ^= flip
			size, err := check(damaged)
			if !errors.Is(err, ErrDamaged) && !bytes.Equal(damaged[:size], file) {
				t.Fatalf("byte %d: %v", at, err)
			}
		}
	}
}

func TestAnExportThatIsCutOrAddedToIsDamaged(t *testing.T) {
	file, _ := stock(t, nil, "PRAGMA page_size = 512;"+books)
	damaged := bytes.Replace(export(file), []byte("pay 100"), []byte("pay 900"), 1)
	longer := append(damaged, make([]byte, 2048)...)
	for size := len(file) + 1; size <= len(longer); size++ {
		if _, err := check(longer[:size]); !errors.Is(err, ErrDamaged) {
			t.Fatalf("with %d bytes after the database: %v", size-len(file), err)
		}
	}
	if _, err := check(bytes.Repeat(export(file), 2)); !errors.Is(err, ErrDamaged) {
		t.Error("exported twice into one file:", err)
	}
}

func TestSQLiteReadsAndEditsAnExport(t *testing.T) {
	for _, setup := range []string{"", "PRAGMA page_size = 65536;", "PRAGMA auto_vacuum = FULL;"} {
		file, _ := stock(t, nil, setup+books)
		for _, edit := range []string{
			"SELECT 1", "UPDATE t SET memo = 'pay 900'", "CREATE TABLE u (a)", "DROP TABLE t", "VACUUM",
			"INSERT INTO t VALUES (zeroblob(200000))", "PRAGMA user_version = 3", "BEGIN; DELETE FROM t",
			"PRAGMA journal_mode = WAL", "PRAGMA journal_mode = WAL; UPDATE t SET memo = 'pay 900'",
			"PRAGMA locking_mode = EXCLUSIVE; DELETE FROM t", "PRAGMA page_size = 1024; VACUUM",
			"BEGIN; INSERT INTO t VALUES (zeroblob(20000000)); ROLLBACK",
			"PRAGMA secure_delete = OFF; BEGIN; CREATE TABLE u (a); DROP TABLE u; COMMIT",
		} {
			edited, _ := stock(t, export(file), edit)
			size, err := check(edited)
			if err != nil {
				t.Errorf("%s%s: %v", setup, edit, err)
				continue
			}
			for _, file := range [][]byte{edited, edited[:size]} {
				if _, verdict := stock(t, file, "PRAGMA integrity_check"); verdict != "ok" {
					t.Errorf("%s%s: %s", setup, edit, verdict)
				}
			}
		}
	}
}

func TestAFileFromElsewhereIsNotJudged(t *testing.T) {
	file, _ := stock(t, nil, books)
	for _, file := range [][]byte{file, append(file, make([]byte, 4096)...), []byte("text"), nil} {
		if size, err := check(file); err != nil || size != int64(len(file)) {
			t.Error(size, err)
		}
	}
}

func TestAPartOfAFileGetsNoChecksum(t *testing.T) {
	file, _ := stock(t, nil, books)
	r, _, err := Append(bytes.NewReader(file[:5000]), int64(len(file)))
	if _, err := io.ReadAll(must(r, err)); err == nil {
		t.Error("it was exported")
	}
}
