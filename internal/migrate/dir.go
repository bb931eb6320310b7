package migrate

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/flotilla-db/flotilla/internal/sqlite"
)

// inFolder is the file of a migration that has a folder to itself, as with Prisma.
const inFolder = "migration.sql"

var (
	undoFile   = regexp.MustCompile(`(?i)\.(down|undo|rollback)(\.|$)`)
	flywayUndo = regexp.MustCompile(`^U[0-9][0-9._]*(__|$)`)
	// Flyway runs these besides its versions: repeatable migrations, baselines and callbacks.
	flywayExtra = regexp.MustCompile(`^(R__|B[0-9][0-9._]*__|(before|after)(Each)?Migrate)`)
	// No tool runs these, though they may have a migration's number.
	neverRun = regexp.MustCompile(`(_test\.go|\.md|\.sql(~|\.bak|\.orig))$`)
	// These hold SQL under another ending. Editors hide their own files.
	holdsSQLByName = regexp.MustCompile(`(?i)^[^.].*\.(sql[. ].*|ddl|[pt]sql|pgsql)$`)
	// sqlc's output and a schema for Drizzle are named like those, and are an application's code.
	codeByName = regexp.MustCompile(`\.sql\.(go|[cm]?[jt]s)$`)
	// A script's settings under Flyway that change nothing here.
	idleSettings = regexp.MustCompile(`(?i)^(\s*(#.*|executeInTransaction\s*=\s*\w+|encoding\s*=\s*UTF-8))*\s*$`)
)

// A style is one tool's way to name migrations, which passes over those of any other. It is an example.
type style string

const (
	plainStyle  style = "001_name.sql"
	folderStyle style = "001_name/" + inFolder
	upDownStyle style = "001_name.up.sql"
	flywayStyle style = "V1__name.sql"
)

func styleOf(name string) style {
	switch {
	case strings.HasPrefix(name, "V") && version(name) != nil:
		return flywayStyle
	case strings.HasSuffix(name, ".up"):
		return upDownStyle
	}
	return plainStyle
}

// NameOf returns the name of the migration at a path. A name stays as it is.
func NameOf(path string) string {
	if filepath.Base(path) == inFolder {
		return filepath.Base(filepath.Dir(path))
	}
	return strings.TrimSuffix(filepath.Base(path), ".sql")
}

// A Folder is a directory of migrations.
type Folder struct {
	Files []Migration // in the order of their numbers
	// Note tells of SQL in a subfolder, where the folder's own tool does not look either.
	Note string

	dir     string
	journal []string // the names that drizzle-kit lists; nil if it has no journal here
}

// ReadDir refuses a directory unless each entry is a migration or is known not to be one, and its own
// tool would run them in the same order. The rest is for [Folder.Plan] to check.
func ReadDir(dir string) (f Folder, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return f, err
	}
	f.dir = dir
	if f.journal, err = readDrizzleJournal(dir); err != nil {
		return f, err
	}
	for _, entry := range entries {
		path, err := upwardFile(dir, entry.Name(), entries)
		if err != nil {
			return f, err
		} else if path == "" {
			continue
		}
		sql, err := os.ReadFile(path)
		if err != nil {
			return f, err
		}
		f.Files = append(f.Files, Migration{Name: NameOf(path), SQL: string(sql)})
	}
	if len(f.Files) == 0 {
		return f, fmt.Errorf("%s holds no .sql files", dir)
	}
	slices.SortFunc(f.Files, func(a, b Migration) int { return Compare(a.Name, b.Name) })
	err = f.checkSubfolders(entries)
	if err != nil && f.toolLooksOnlyAtTop() {
		f.Note, err = err.Error(), nil
	}
	return f, cmp.Or(err, f.checkOrder())
}

// upwardFile returns the path of the SQL that an entry of a directory stands for, if that is to run.
func upwardFile(dir, entry string, all []os.DirEntry) (string, error) {
	path := filepath.Join(dir, entry)
	name, isSQL := strings.CutSuffix(entry, ".sql")
	stem := name
	if !isSQL {
		stem = strings.TrimSuffix(name, filepath.Ext(name))
	}
	numbered := version(name) != nil || version(stem) != nil
	likeSQL := holdsSQLByName.MatchString(entry) && !codeByName.MatchString(entry)
	switch isFolder := isDir(path); {
	case isFolder && exists(path, inFolder) && numbered:
		return filepath.Join(path, inFolder), nil
	case isFolder && exists(path, inFolder):
		return "", fmt.Errorf("%s needs a number, as in 001_tables", path)
	case isFolder && numbered || !isSQL && endsInSQL(name):
		return "", errLeftOut(path)
	case isFolder || neverRun.MatchString(entry):
		return "", nil
	case flywayUndo.MatchString(stem):
		return "", checkUndoes(path, stem, all)
	case strings.HasSuffix(entry, ".sql.conf"):
		settings, err := os.ReadFile(path)
		if err == nil && !idleSettings.Match(settings) {
			err = fmt.Errorf("%s has settings for Flyway that Flotilla does not follow; remove it, and its "+
				"migration too if that is not to run", path)
		}
		return "", err
	case !isSQL && (numbered || flywayExtra.MatchString(name) || likeSQL):
		return "", fmt.Errorf("%s would be left out. If it is a program, write it as SQL, or run its tool "+
			"on each database; if it is no migration, move it away", path)
	case !isSQL:
		return "", nil
	case strings.HasPrefix(name, "R__"):
		return "", fmt.Errorf("%s would run after each change under Flyway, and Flotilla runs a file "+
			"once; give it a version", path)
	case !numbered:
		return "", fmt.Errorf("%s needs a number, as in 001_tables.sql", entry)
	case !undoFile.MatchString(name):
		return path, nil
	}
	for _, up := range []string{".up$2", ".do$2", "$2"} {
		if exists(dir, undoFile.ReplaceAllString(name, up)+".sql") {
			return "", nil
		}
	}
	return "", fmt.Errorf("%s undoes a migration that is not there; move it away", path)
}

// checkUndoes fails unless a file such as U2__name has a migration to undo. Under refinery it is itself one.
func checkUndoes(path, name string, all []os.DirEntry) error {
	undone := "V" + strings.TrimSuffix(name[1:], ".sql")
	if slices.ContainsFunc(all, func(e os.DirEntry) bool {
		other, isSQL := strings.CutSuffix(e.Name(), ".sql")
		return isSQL && styleOf(other) == flywayStyle && Compare(other, undone) == 0
	}) {
		return nil
	}
	return fmt.Errorf("%s undoes a migration that is not there; move it away, or call it %s.sql if it is to run", path, undone)
}

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

func isDir(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func endsInSQL(name string) bool { return strings.EqualFold(filepath.Ext(name), ".sql") }

func errLeftOut(path string) error {
	return fmt.Errorf("%s would be left out; a migration is a file such as %s or %s, at the top of the "+
		"directory. Move it there, or away", path, plainStyle, folderStyle)
}

func (f Folder) toolLooksOnlyAtTop() bool {
	return f.journal != nil || !slices.ContainsFunc(f.Files, func(m Migration) bool {
		return !strings.Contains(m.SQL, "+goose") && !isDbmates(m)
	})
}

// checkSubfolders fails if a migration may lie below the top.
func (f Folder) checkSubfolders(entries []os.DirEntry) error {
	for _, entry := range entries {
		folder := filepath.Join(f.dir, entry.Name())
		if strings.HasPrefix(entry.Name(), ".") || !isDir(folder) {
			continue
		}
		err := fs.WalkDir(os.DirFS(folder), ".", func(path string, found fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return fmt.Errorf("%s: %w", folder, err)
			case (path == inFolder || path == "down.sql") && exists(folder, inFolder):
			case endsInSQL(path) || !found.IsDir() && styleOf(found.Name()) == flywayStyle,
				!found.IsDir() && isDir(filepath.Join(folder, path)): // a link, which is not followed
				return errLeftOut(filepath.Join(folder, path))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (f Folder) styleOf(m Migration) style {
	if exists(filepath.Join(f.dir, m.Name), inFolder) {
		return folderStyle
	}
	return styleOf(m.Name)
}

// Plan is [Listing.Plan], if the folder's own tool would run just these files. Those that the cluster
// has are past judging.
func (f Folder) Plan(l Listing) ([]Submission, error) {
	plan, err := l.Plan(f.Files)
	if err != nil {
		return nil, err
	}
	for _, name := range f.journal {
		if !slices.ContainsFunc(f.Files, func(m Migration) bool { return m.Name == name }) &&
			!l.Lists(name) && !slices.Contains(l.Withdrawn, name) {
			return nil, fmt.Errorf("drizzle-kit's journal lists %s, which is not in %s; put it back", name, f.dir)
		}
	}
	examples, accepted := map[style]string{}, map[style]bool{}
	for _, file := range f.Files {
		s := f.styleOf(file)
		examples[s], accepted[s] = file.Name, accepted[s] || l.accepted(file)
	}
	for _, next := range plan {
		if own := f.styleOf(next.Migration); len(examples) > 1 && !accepted[own] {
			delete(examples, own)
			other := slices.Min(slices.Collect(maps.Keys(examples)))
			return nil, fmt.Errorf("%s is named like %s, and %s like %s, and no tool would run both; "+
				"rename one, or move it away", next.Name, own, examples[other], other)
		}
		if err := f.checkForDrizzle(next.Migration); err != nil {
			return nil, err
		}
	}
	return plan, nil
}

// checkForDrizzle fails if the folder is drizzle-kit's, and that would not run a file as the cluster would.
func (f Folder) checkForDrizzle(m Migration) error {
	if f.journal == nil && !exists(filepath.Join(f.dir, m.Name), "snapshot.json") {
		return nil
	}
	if f.journal != nil && !slices.Contains(f.journal, m.Name) {
		return fmt.Errorf("drizzle-kit's journal does not list %s, so Drizzle would not run it; remove "+
			"the file, or generate it again", m.Name)
	}
	// The cluster knows the tool only by its marks, which a file may lack. After the ON that drizzle-kit
	// itself writes, it only fills new tables.
	for _, step := range m.read(parse).body.Steps {
		outline := strings.Join(sqlite.Outline(step.SQL, 3), " ")
		if step.Actions == sqlite.RunActions && changesRows.MatchString(outline) &&
			!strings.HasPrefix(outline, "INSERT INTO __NEW_") {
			return fmt.Errorf("%s: Drizzle would ignore the PRAGMA foreign_keys = ON ahead of line %d; remove it",
				m.Name, step.Line)
		}
	}
	return nil
}

// checkOrder fails unless the files are in one order, which is also their tool's.
func (f Folder) checkOrder() error {
	files, journal := f.Files, f.journal
	for i := 1; i < len(files); i++ {
		a, b := files[i-1].Name, files[i].Name
		// Prisma and dbmate sort names as text.
		byText := f.styleOf(files[i]) == folderStyle || isDbmates(files[i])
		switch listed := slices.Index(journal, b); {
		case Compare(a, b) == 0:
			return fmt.Errorf("%s and %s have the same number", a, b)
		case byText && b < a:
			return fmt.Errorf("their tool would run %s before %s, against their numbers; give "+
				"all numbers as many digits", b, a)
		case listed >= 0 && listed < slices.Index(journal, a):
			return fmt.Errorf("drizzle-kit's journal has %s before %s, against their numbers", b, a)
		}
	}
	return nil
}

func isDbmates(m Migration) bool {
	for line := range strings.Lines(strings.TrimPrefix(m.SQL, byteOrderMark)) {
		if dbmateMarker.MatchString(strings.TrimSpace(line)) {
			return true
		}
	}
	return false
}

// readDrizzleJournal returns the names that drizzle-kit lists for a directory, if it is its own.
func readDrizzleJournal(dir string) (names []string, _ error) {
	path := filepath.Join(dir, "meta", "_journal.json")
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if snapshots, _ := fs.Glob(os.DirFS(dir), "meta/*_snapshot.json"); snapshots != nil {
			return nil, fmt.Errorf("%s is missing, which says what Drizzle would run; put it back", path)
		}
		return nil, nil
	}
	var journal struct{ Entries []struct{ Tag string } }
	if err == nil {
		err = json.Unmarshal([]byte(strings.TrimPrefix(string(text), byteOrderMark)), &journal)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	names = []string{}
	for _, entry := range journal.Entries {
		names = append(names, entry.Tag)
	}
	return names, nil
}
