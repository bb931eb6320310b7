package wire

import (
	"fmt"
	"strings"
)

// String describes a frame in one line, for people who debug. It holds no tenant's data.
func (f *Frame) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "[%07b at %d, counted %d, kept %d]",
		f.Header.Flags, f.Header.Sender.Position, f.Header.Counted, f.Header.Kept)
	for _, it := range f.Items {
		fmt.Fprintf(&b, " g%d:%d>%d ", it.Group, it.From, it.To)
		switch body := it.Body.(type) {
		case RaftMessage:
			b.WriteString(body.describe())
		case LogPiece:
			fmt.Fprintf(&b, "logPiece{left %d, %s}", body.Left, body.Message.describe())
		case FilePiece:
			fmt.Fprintf(&b, "filePiece{index %d, %d+%d of %d}",
				body.Copy.Index, body.Offset, len(body.Data), body.Copy.Version.Size)
		default:
			b.WriteString(strings.TrimPrefix(fmt.Sprintf("%T%+v", body, body), "wire."))
		}
	}
	return b.String()
}

func (m RaftMessage) describe() string {
	return fmt.Sprintf("%v{term %d, at %d/%d+%d, commit %d, reject %v}", m.GetType(), m.GetTerm(),
		m.GetLogTerm(), m.GetIndex(), len(m.Entries), m.GetCommit(), m.GetReject())
}
