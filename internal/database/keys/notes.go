package keys

import "github.com/zeebo/xxh3"

// A note is one byte that outlasts its leader, for Options.Lifetime. It is recorded like a call of that byte, under a key
// that begins with a zero, which no header can carry. Of a key's notes the newest counts.

// RecordNote records one.
func (t *Table) RecordNote(key string, value byte) error {
	return t.Record(key, Call{Body: []byte{value}}, []byte("{}"), nil, AfterNoChange)
}

// FindNote returns the note under a key and its row, if it is one of some values. Otherwise the row is zero, and the key
// is not looked at again until it has a newer note.
func (t *Table) FindNote(key string, values ...byte) (value byte, row int64, _ error) {
	defer t.closeSpare()
	err, hash := t.loadIndex(), xxh3.HashString128(key)
	id, known := t.index[hash.Lo]
	if !known {
		return 0, 0, err
	}
	for i, value := range values {
		switch m, _, err := t.compare(id, hash.Hi, Call{Body: values[i : i+1]}); {
		case err != nil || m == otherID:
			return 0, 0, err
		case m == SameBody:
			return value, id, nil
		}
	}
	delete(t.index, hash.Lo)
	return 0, 0, nil
}

// ReadAside has the next look leave the connection alone, as it must while that is compiling or running a statement.
func (t *Table) ReadAside() { t.onSpare = true }
