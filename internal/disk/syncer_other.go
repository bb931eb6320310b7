//go:build !linux || !(amd64 || arm64)

package disk

import "time"

// A Syncer takes no Piece on these systems.
type Syncer struct{}

func NewSyncer() (*Syncer, error)             { return new(Syncer), nil }
func (*Syncer) Start(Piece, func(error)) bool { return false }
func (*Syncer) FD() int                       { return -1 }
func (*Syncer) Finish()                       {}
func (*Syncer) SyncTook() time.Duration       { return 0 }
func (*Syncer) Close()                        {}
