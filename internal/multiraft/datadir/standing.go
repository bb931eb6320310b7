package datadir

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// The file Standing is a checksum, a length and a record. It is overwritten in place and never
// synced: one that a power loss has left old, torn or missing accuses no log.
const standingHeader = 8

// ReadStanding returns the record that WriteStanding was last given, an earlier one, or nil.
func (d *Dir) ReadStanding() ([]byte, error) { return d.readRecord(Standing) }

// ReadWitnessed returns the record that WriteWitnessed was last given, or nil.
func (d *Dir) ReadWitnessed() ([]byte, error) { return d.readRecord(Witnessed) }

func (d *Dir) readRecord(name string) ([]byte, error) {
	b, err := disk.ReadFile(d.fs, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil || len(b) < standingHeader {
		return nil, err
	}
	sum, end := binary.LittleEndian.Uint32(b), standingHeader+int(binary.LittleEndian.Uint32(b[4:]))
	if end > len(b) || crc32.ChecksumIEEE(b[4:end]) != sum {
		return nil, nil
	}
	return b[standingHeader:end], nil
}

func withHeader(record []byte) []byte {
	b := append(binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(len(record))), record...)
	binary.LittleEndian.PutUint32(b, crc32.ChecksumIEEE(b[4:]))
	return b
}

// WriteWitnessed replaces that record, and syncs it.
func (d *Dir) WriteWitnessed(record []byte) error {
	return disk.WriteFile(d.fs, Witnessed, withHeader(record))
}

// RemoveWitnessed deletes it. The sync keeps a power loss from handing it to a later log.
func (d *Dir) RemoveWitnessed() error {
	if err := d.fs.RemoveAll(Witnessed); err != nil {
		return err
	}
	return d.fs.SyncDir(".")
}

// WriteStanding replaces the record. One call may run at a time.
func (d *Dir) WriteStanding(record []byte) error {
	f, err := d.fs.Open(Standing, disk.Create)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(withHeader(record), 0)
	return errors.Join(err, f.Close())
}
