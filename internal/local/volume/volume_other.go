//go:build !linux

package volume

import "errors"

var errNotLinux = errors.New("a modelled disk needs Linux")

type Volume struct{}

func New(Options) (*Volume, error)      { return nil, errNotLinux }
func (*Volume) Limit(Limits) error      { return errNotLinux }
func (*Volume) Sync() error             { return errNotLinux }
func (*Volume) PowerOff() error         { return errNotLinux }
func (*Volume) Forget() error           { return errNotLinux }
func (*Volume) PowerOn() error          { return errNotLinux }
func (*Volume) Counts() (Counts, error) { return Counts{}, errNotLinux }
func (*Volume) Close() error            { return errNotLinux }
