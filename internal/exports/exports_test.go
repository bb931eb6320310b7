package exports

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want an error with %q", err, text)
	}
}

func wantFile(t *testing.T, path, want string) {
	t.Helper()
	if got, err := os.ReadFile(path); string(got) != want {
		t.Errorf("%s holds %q, want %q: %v", filepath.Base(path), got, want, err)
	}
}

func put(t *testing.T, path, text string) { must(t, os.WriteFile(path, []byte(text), 0o600)) }

func of(text string) Snapshot {
	return func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	}
}

func cutShort(w io.Writer) error { return errors.Join(of("part")(w), io.ErrUnexpectedEOF) }

func TestAFileIsReplacedOnlyOnRequestAndOnlyByAWholeOne(t *testing.T) {
	dir := t.TempDir()
	file, link := filepath.Join(dir, "file"), filepath.Join(dir, "link")
	put(t, file, "old")
	must(t, os.Symlink("file", link))
	for _, path := range []string{file, link} {
		if _, err := Write(path, false, of("new")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("%s: %v", path, err)
		}
	}
	_, err := Write(file, true, cutShort)
	wantError(t, err, "EOF")
	wantFile(t, file, "old")

	_, err = Write(link, true, of("new"))
	must(t, err)
	wantFile(t, file, "new")
	if files, _ := os.ReadDir(dir); len(files) != 2 || files[1].Type() != fs.ModeSymlink {
		t.Errorf("the directory holds %v", files)
	}

	put(t, file+"-wal", "commits")
	_, err = Write(link, true, of("newer"))
	wantError(t, err, "file-wal")
}

func TestOverlappingExportsDoNotMix(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "a.db")
	around := func(inner Snapshot) Snapshot {
		return func(w io.Writer) error {
			of("the first, ")(w)
			Write(file, false, inner)
			return of("whole")(w)
		}
	}
	_, err := Write(file, false, around(cutShort))
	must(t, err)
	wantFile(t, file, "the first, whole")

	must(t, os.Remove(file))
	if _, err := Write(file, false, around(of("the second"))); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the one that finished last: %v", err)
	}
	wantFile(t, file, "the second")

	set, err := Begin(filepath.Join(dir, "set"))
	must(t, err)
	defer set.Close(false)
	_, err = Begin(filepath.Join(dir, "set"))
	wantError(t, err, "another process")
}

func TestASetResumesAfterACrash(t *testing.T) {
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	set, err := Begin(dir)
	must(t, err)
	for _, name := range []string{"kept", "unnamed", "rotten", "recreated"} {
		_, _, err := set.Add(name, 1, of("old"), unsuspended)
		must(t, err)
	}
	_, err = set.manifest.WriteString(`{"name":"torn","si`)
	must(t, errors.Join(err, set.Close(false)))
	must(t, os.Rename(in("unnamed.db"), in(strings.Replace(setTemp, "*", "1", 1))))
	put(t, in("rotten.db"), "odd")
	put(t, in("notes.partial"), "not ours")

	set, err = Begin(dir)
	must(t, err)
	_, _, err = set.Add("rotten", 1, of("new"), unsuspended)
	wantError(t, err, "checksum")
	_, _, err = set.Add("recreated", 2, of("new"), unsuspended)
	wantError(t, err, "another database")
	for name, want := range map[string]string{"kept": "old", "unnamed": "new", "torn": "new"} {
		_, _, err := set.Add(name, 1, of("new"), unsuspended)
		must(t, err)
		wantFile(t, in(name+Suffix), want)
	}
	must(t, set.Close(true))
	left, _ := filepath.Glob(in("*.partial"))
	if !slices.Equal(left, []string{in("notes.partial")}) {
		t.Errorf("left %v", left)
	}

	whole, err := os.ReadFile(in(ManifestName))
	must(t, err)
	for size := range len(whole) + 1 {
		m, err := parseManifest(whole[:size])
		if complete := err == nil && m.Complete; complete != (size == len(whole)) {
			t.Errorf("%d bytes of %d: complete is %v, %v", size, len(whole), complete, err)
		}
	}
	lines := strings.SplitAfter(string(whole), "\n")
	_, err = parseManifest([]byte(strings.Join(slices.Delete(lines, 1, 2), "")))
	wantError(t, err, "damaged")
}

func TestASetLeavesOtherExportsAlone(t *testing.T) {
	dir := t.TempDir()
	put(t, filepath.Join(dir, "a.db"), "last year's")
	_, err := Begin(dir)
	wantError(t, err, "a.db")
	if files, _ := os.ReadDir(dir); len(files) != 1 {
		t.Errorf("the directory holds %v", files)
	}
}

func TestAFileInUseIsNoSource(t *testing.T) {
	dir := t.TempDir()
	file, link := filepath.Join(dir, "main.sqlite"), filepath.Join(dir, "acme.db")
	put(t, file, "pages")
	must(t, os.Symlink(file, link))
	source, err := Open(link, nil)
	must(t, err)
	defer source.Close()

	put(t, file+"-wal", "commits")
	_, err = Open(link, nil)
	wantError(t, err, "part of the data")

	must(t, os.Remove(file+"-wal"))
	put(t, file, "other pages")
	_, err = io.ReadAll(io.NewSectionReader(source, 0, source.Size()))
	wantError(t, err, "changed")
}

func unsuspended() (Restrictions, error) { return Restrictions{}, nil }
