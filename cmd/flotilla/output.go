package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/mattn/go-runewidth"
	"golang.org/x/term"
)

func isTerminal(stream any) bool {
	f, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}

func printJSON(w io.Writer, value any) error {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	_, err := io.WriteString(w, escapeControls(text.String()))
	return err
}

// escapeControls escapes the control characters that JSON allows, and that a terminal would obey.
func escapeControls(encoded string) string {
	var b strings.Builder
	for _, c := range encoded {
		if c > '~' && unicode.IsControl(c) {
			fmt.Fprintf(&b, `\u%04x`, c)
		} else {
			b.WriteRune(c)
		}
	}
	return b.String()
}

func formatBytes(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }

func formatCount[N int | int64 | float64](n N) string {
	return humanize.Comma(int64(float64(n) + 0.5))
}

// plural returns "1 database" or "6,000 databases".
func plural(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return formatCount(n) + " " + noun
}

// printable keeps a tenant's text from breaking a line or steering the operator's terminal.
func printable(s string) string {
	if !strings.ContainsFunc(s, unicode.IsControl) {
		return s
	}
	var b strings.Builder
	for _, c := range s {
		if unicode.IsControl(c) {
			b.WriteString(strings.Trim(fmt.Sprintf("%q", c), "'"))
		} else {
			b.WriteRune(c)
		}
	}
	return b.String()
}

// printableLines is printable for text that may have several lines.
func printableLines(s string) string {
	lines := strings.Split(s, "\n")
	for i, line := range lines {
		lines[i] = printable(line)
	}
	return strings.Join(lines, "\n")
}

// tableWindow bounds the rows that a table holds back in order to align them. Beyond it they are
// printed, and later columns may only widen.
const tableWindow = 1000

// A table prints rows in aligned columns.
type table struct {
	w      io.Writer
	widths []int
	rows   [][]string
	err    error // the first from w

	underline bool // the header, which is yet to be printed, gets a rule under it
}

func newTable(w io.Writer, header ...any) *table {
	t := &table{w: w, widths: make([]int, len(header))}
	t.add(header...)
	return t
}

// add takes at most one cell for each column of the header.
func (t *table) add(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		row[i] = printable(fmt.Sprint(cell))
		t.widths[i] = max(t.widths[i], runewidth.StringWidth(row[i]))
	}
	if t.rows = append(t.rows, row); len(t.rows) == tableWindow {
		t.flush()
	}
}

func (t *table) flush() error {
	if t.underline {
		rule := make([]string, len(t.widths))
		for i, width := range t.widths {
			rule[i] = strings.Repeat("-", width)
		}
		t.rows, t.underline = slices.Insert(t.rows, 1, rule), false
	}
	var b strings.Builder
	for _, row := range t.rows {
		for i := range len(row) - 1 {
			row[i] = runewidth.FillRight(row[i], t.widths[i])
		}
		b.WriteString(strings.TrimRight(strings.Join(row, "  "), " ") + "\n")
	}
	t.rows = t.rows[:0]
	if t.err == nil {
		_, t.err = io.WriteString(t.w, b.String())
	}
	return t.err
}

// A progress shows how far a job is: as a bar on a terminal, else as a line now and then.
type progress struct {
	w            io.Writer
	terminal     bool
	began, shown time.Time
}

func newProgress(w io.Writer) *progress {
	return &progress{w: w, terminal: isTerminal(w), began: time.Now(), shown: time.Now()}
}

func (p *progress) show(label string, done, total int) {
	const width = 24
	interval := 5 * time.Second
	if p.terminal {
		interval = 100 * time.Millisecond
	}
	if time.Since(p.shown) < interval {
		return
	}
	p.shown = time.Now()
	figures := fmt.Sprintf("%s/%s  %s", formatCount(done), formatCount(total), p.elapsed())
	if !p.terminal {
		fmt.Fprintf(p.w, "%s: %s\n", label, figures)
		return
	}
	full := min(max(width*done/max(total, 1), 0), width)
	bar := strings.Repeat("█", full) + strings.Repeat("░", width-full)
	fmt.Fprintf(p.w, "\r\x1b[K%s  %s  %s", label, bar, figures)
}

// clear takes the bar off the screen, so that something else can be printed.
func (p *progress) clear() {
	if p.terminal {
		fmt.Fprint(p.w, "\r\x1b[K")
	}
}

func (p *progress) elapsed() string { return fmt.Sprintf("%.1fs", time.Since(p.began).Seconds()) }
