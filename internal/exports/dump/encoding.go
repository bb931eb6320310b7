package dump

import (
	"bytes"
	"fmt"
	"io"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Decode drops a byte order mark, and turns UTF-16, as PowerShell's > writes it, into UTF-8. Other bytes stay as they are.
func Decode(r io.Reader) io.Reader { return transform.NewReader(r, unicode.BOMOverride(transform.Nop)) }

// An Encoding is what some SQL has shown of its own. Bytes that are not UTF-8 may be text in another encoding, or what
// the database really held. To convert the second kind would garble all its other text, so only the user can decide.
type Encoding struct {
	strayLine int  // the first with such bytes, or zero
	hasUTF8   bool // some character has several bytes
}

// See takes in text that begins at a line.
func (e *Encoding) See(text []byte, line int) {
	if e.hasUTF8 && (e.strayLine > 0 || utf8.Valid(text)) {
		return
	}
	for at := 0; at < len(text); {
		r, size := utf8.DecodeRune(text[at:])
		if size > 1 {
			e.hasUTF8 = true
		} else if r == utf8.RuneError && e.strayLine == 0 {
			e.strayLine = line + bytes.Count(text[:at], newline)
		}
		at += size
	}
}

// Check fails unless all was UTF-8. Its error ends in keep, which says how to take the bytes as they are.
func (e Encoding) Check(keep string) error {
	switch {
	case e.strayLine == 0:
		return nil
	case e.hasUTF8:
		return fmt.Errorf("line %d is not UTF-8, but other text is, which a conversion of the file would garble. "+
			"Correct that line, or %s", e.strayLine, keep)
	}
	return fmt.Errorf("line %d is not UTF-8. If the file is in another encoding, convert it from that one: for that of a Western "+
		"Windows, with iconv -f windows-1252 -t utf-8. Otherwise %s", e.strayLine, keep)
}
