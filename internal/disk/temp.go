package disk

import (
	"errors"
	"os"
)

// A Temp is a [Checked] file without a name, so it vanishes when it is closed or the process dies.
type Temp struct {
	*Checked
	// Dir is the folder that it was made in.
	Dir string
}

// NewTemp returns an empty one in dir, or in the system's folder if that is empty.
func NewTemp(dir string) (*Temp, error) {
	f, err := os.CreateTemp(dir, "temp-")
	if err != nil {
		return nil, err
	}
	file := &osFile{File: f, fd: f.Fd()}
	file.exact, _ = file.habits()
	checked, err := Check(file)
	if err := errors.Join(err, os.Remove(f.Name())); err != nil {
		f.Close()
		return nil, err
	}
	return &Temp{checked, dir}, nil
}
