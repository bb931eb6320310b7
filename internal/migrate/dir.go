package migrate

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// inFolder is the file of a migration that has a folder to itself, as with Prisma.
const inFolder = "migration.sql"

var (
	undoFile   = regexp.MustCompile(`(?i)\.(down|undo|rollback)(\.|$)`)
	flywayUndo = regexp.MustCompile(`^U[0-9][0-9._]*(__|$)`)
	program    = regexp.MustCompile(`\.(go|[cm]?[jt]s)$`)
)

// NameOf returns the name of the migration at a path. A name stays as it is.
func NameOf(path string) string {
	if filepath.Base(path) == inFolder {
		return filepath.Base(filepath.Dir(path))
	}
	return strings.TrimSuffix(filepath.Base(path), ".sql")
}

// ReadDir returns the migrations in a directory, in the order of their numbers. It refuses one with
// a migration that it would pass over, or that its own tool would run in another order. Their SQL
// is for [Listing.Plan] to check.
func ReadDir(dir string) ([]Migration, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var files []Migration
	var programs []string
	for _, entry := range entries {
		if program.MatchString(entry.Name()) && version(entry.Name()) != nil {
			programs = append(programs, entry.Name())
		}
		path, err := upwardFile(dir, entry.Name())
		if err != nil {
			return nil, err
		} else if path == "" {
			continue
		}
		sql, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		files = append(files, Migration{Name: NameOf(path), SQL: string(sql)})
	}
	for _, name := range programs {
		// Only goose mixes programs with SQL. One with a file's number, such as its test, is neither.
		shares := func(m Migration) bool { return Compare(m.Name, name) == 0 }
		if len(files) == 0 || filepath.Ext(name) == ".go" && !slices.ContainsFunc(files, shares) {
			return nil, fmt.Errorf("%s is a program, and Flotilla runs only SQL; write it as SQL, "+
				"or run its tool on each database", filepath.Join(dir, name))
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s holds no .sql files", dir)
	}
	slices.SortFunc(files, func(a, b Migration) int { return Compare(a.Name, b.Name) })
	return files, checkOrder(dir, files)
}

// upwardFile returns the path of the SQL that an entry of a directory stands for, if that is to run.
func upwardFile(dir, entry string) (string, error) {
	path := filepath.Join(dir, entry)
	name, isSQL := strings.CutSuffix(entry, ".sql")
	numbered := version(name) != nil
	info, err := os.Stat(path)
	isFolder := err == nil && info.IsDir()
	switch {
	case isFolder && exists(path, inFolder) && numbered:
		return filepath.Join(path, inFolder), nil
	case isFolder && exists(path, inFolder):
		return "", fmt.Errorf("%s needs a number, as in 001_tables", path)
	case isFolder && numbered || !isSQL && strings.EqualFold(filepath.Ext(name), ".sql"):
		return "", fmt.Errorf("%s would be left out; a migration is a file such as "+
			"001_tables.sql or 001_tables/%s", path, inFolder)
	case !isSQL || flywayUndo.MatchString(name):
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

func exists(dir, name string) bool {
	_, err := os.Stat(filepath.Join(dir, name))
	return err == nil
}

// checkOrder fails unless sorted files are in one order, which is also their tool's.
func checkOrder(dir string, files []Migration) error {
	journal, err := readDrizzleJournal(dir)
	if err != nil {
		return err
	}
	for i := 1; i < len(files); i++ {
		a, b := files[i-1].Name, files[i].Name
		// Prisma and dbmate sort names as text.
		byText := exists(filepath.Join(dir, b), inFolder) || isDbmates(files[i])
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
		return nil, nil
	}
	var journal struct{ Entries []struct{ Tag string } }
	if err == nil {
		err = json.Unmarshal([]byte(strings.TrimPrefix(string(text), byteOrderMark)), &journal)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, entry := range journal.Entries {
		names = append(names, entry.Tag)
	}
	return names, nil
}
