package pages

// An Estimate takes writes that each change one block, and keeps none. It fails with [ErrTooLarge] where a head would.
type Estimate struct{ head Head }

// NewEstimate returns one for a file of some size.
func NewEstimate(size int64) *Estimate {
	e := new(Estimate)
	e.head.size, e.head.sealed.Size = size, size
	return e
}

// WriteAt implements io.WriterAt.
func (e *Estimate) WriteAt(p []byte, off int64) (int, error) {
	if err := e.head.grow(off + int64(len(p))); err != nil {
		return 0, err
	}
	if off >= e.head.sealed.Size && string(p) == string(zeros[:len(p)]) {
		return len(p), nil
	}
	return len(p), e.head.charge(maxRecord)
}

// Truncate shortens the file.
func (e *Estimate) Truncate(size int64) error {
	cut := blocksIn(e.head.size) - blocksIn(size)
	e.head.size = size
	return e.head.charge(1 + int(cut)*maxZeroRecord)
}
