package membership

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/flotilla-db/flotilla/internal/disk"
	"github.com/flotilla-db/flotilla/internal/multiraft/codec"
)

// FromEntry reads an entry that changes a configuration. The Config still has the Index of the one that it
// follows.
func FromEntry(entry *pb.Entry) (Config, *pb.ConfChangeV2, error) {
	var change pb.ConfChangeV2
	err := proto.Unmarshal(entry.Data, &change)
	d := codec.NewDecoder(change.Context)
	next := Decode(&d)
	if err != nil || d.Err() != nil || entry.GetType() != pb.EntryConfChangeV2 {
		return Config{}, nil, fmt.Errorf("the configuration in entry %d is %w", entry.GetIndex(), disk.ErrUnknownFormat)
	}
	return next, &change, nil
}
