package transport

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/flotilla-db/flotilla/internal/format"
)

// A link opens with a greeting each way, the dialler's first. No HTTP request starts with a zero
// byte, which lets both share a port. Integers are little-endian. Without TLS, see also checkedConn.
//
//	| "\x00FLT" | version u16 | length u16 | hello, as JSON |
//
// From then on the dialler sends frames:
//
//	| CRC-32C of the rest u32 | flags u32 | a length u32 for each channel | Raft | Calls | Bulk |
//
// Each channel is a stream of | length u32 | message |, of which a frame carries the next slice,
// cut anywhere. Large messages therefore need no format of their own, and the other channels
// overtake them. Those on Bulk also overtake each other: see bulk.go.
// The listener sends nothing but single bytes, which echo the flags it has seen.
const (
	magic = "\x00FLT"

	greetingHeader = 8
	maxHello       = 1024

	frameHeader   = 8 + 4*int(channelCount)
	messageHeader = 4
	maxSlice      = 256 << 10
	maxFrame      = frameHeader + maxSlice*int(channelCount)

	// A buffer that grew beyond maxKept is let go once it is empty.
	maxKept = 2 << 20
)

const (
	flagProbe     = 1 << iota // acknowledge this frame
	flagIdle                  // the last frame: nothing is lost, and the sender stays up
	flagLeaving               // the last frame: the sender is shutting down
	flagTemplates             // see templated.go
	knownFlags    = flagProbe | flagIdle | flagLeaving | flagTemplates
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errMalformed = errors.New("malformed or damaged data on a peer link")
)

type hello struct {
	Cluster string `json:"cluster,omitempty"`
	From    string `json:"from,omitempty"`
	To      string `json:"to,omitempty"`
	Address string `json:"address,omitempty"`
	Process string `json:"process,omitempty"`
	Card    Card   `json:"card,omitzero"`
	Refusal string `json:"refusal,omitempty"` // in an answer: why the link is not accepted
	// Namesake, in an answer, is where another process runs under the dialler's name.
	Namesake string `json:"namesake,omitempty"`
}

func writeHello(w io.Writer, h hello) error {
	body, err := json.Marshal(h)
	if err != nil {
		return err
	}
	b := le.AppendUint16(le.AppendUint16([]byte(magic), format.Link), uint16(len(body)))
	_, err = w.Write(append(b, body...))
	return err
}

// A refusal is a failure to link that waiting will not cure, and that an operator should hear of.
type refusal string

func (r refusal) Error() string { return string(r) }

func readHello(r io.Reader) (h hello, err error) {
	var header [greetingHeader]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return h, err
	}
	version, size := le.Uint16(header[4:]), le.Uint16(header[6:])
	if string(header[:4]) != magic || size > maxHello {
		return h, errMalformed
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return h, err
	}
	if version != format.Link {
		return h, refusal(fmt.Sprintf("peer protocol version %d is not %d", version, format.Link))
	}
	if json.Unmarshal(body, &h) != nil {
		return hello{}, errMalformed
	}
	return h, nil
}

type frame struct {
	flags  uint32
	slices [channelCount][]byte // each at most maxSlice
}

// encode overwrites buf with the frame.
func (f *frame) encode(buf []byte) []byte {
	buf = le.AppendUint32(le.AppendUint32(buf[:0], 0), f.flags)
	for _, s := range f.slices {
		buf = le.AppendUint32(buf, uint32(len(s)))
	}
	for _, s := range f.slices {
		buf = append(buf, s...)
	}
	le.PutUint32(buf, crc32.Checksum(buf[4:], castagnoli))
	return buf
}

// A frameReader takes frames from a stream, usually with one read each.
type frameReader struct {
	from   io.Reader
	buf    *scratch // nil while the stream has nothing, and none of a frame has come
	unread []byte   // within buf
}

// next returns a frame that is valid until the next call.
func (r *frameReader) next() (f frame, err error) {
	if err := r.fill(frameHeader); err != nil {
		return f, err
	}
	var sizes [channelCount]int
	total := frameHeader
	for ch := range sizes {
		size := le.Uint32(r.unread[8+4*ch:])
		if size > maxSlice {
			return f, errMalformed
		}
		sizes[ch] = int(size)
		total += int(size)
	}
	if err := r.fill(total); err != nil {
		return f, err
	}
	b := r.unread[:total]
	r.unread = r.unread[total:]
	f.flags = le.Uint32(b[4:])
	if le.Uint32(b) != crc32.Checksum(b[4:], castagnoli) || f.flags&^knownFlags != 0 {
		return frame{}, errMalformed
	}
	b = b[frameHeader:]
	for ch, size := range sizes {
		f.slices[ch], b = b[:size], b[size:]
	}
	return f, nil
}

func (r *frameReader) fill(need int) error {
	if len(r.unread) >= need {
		return nil
	}
	if r.buf == nil {
		r.buf = takeScratch()
	}
	if cap(r.buf.b) < need {
		r.buf.b = make([]byte, max(2*need, 4<<10))
	}
	buf := r.buf.b[:cap(r.buf.b)]
	have := copy(buf, r.unread)
	n, err := io.ReadAtLeast(r.from, buf[have:], need-have)
	if r.unread = buf[:have+n]; len(r.unread) == 0 {
		r.buf.free()
		r.buf, r.unread = nil, nil
	}
	return err
}

// An assembler cuts one channel's slices into messages. It copies only those that span frames,
// and takes memory as their bytes arrive, not as their length promises.
type assembler struct{ partial []byte }

func (a *assembler) feed(slice []byte, deliver func(msg []byte)) error {
	for len(slice) > 0 {
		if len(a.partial) == 0 {
			if n := recordSize(slice); n <= int64(len(slice)) {
				deliver(slice[messageHeader:n:n])
				slice = slice[n:]
				continue
			}
		}
		n := int(min(recordSize(a.partial)-int64(len(a.partial)), int64(len(slice))))
		a.partial, slice = append(grow(a.partial, n), slice[:n]...), slice[n:]
		switch size := recordSize(a.partial); {
		case size > messageHeader+MaxMessage:
			return errMalformed
		case size == int64(len(a.partial)):
			deliver(a.partial[messageHeader:])
			a.partial = recycle(a.partial)
		}
	}
	return nil
}

// recordSize returns how long b must be to hold its first message, as far as b tells.
func recordSize(b []byte) int64 {
	if len(b) < messageHeader {
		return messageHeader
	}
	return messageHeader + int64(le.Uint32(b))
}

// grow makes room for n more bytes. It doubles, where append would copy a large buffer far more
// often.
func grow(b []byte, n int) []byte {
	if cap(b)-len(b) >= n {
		return b
	}
	return slices.Grow(b, max(n, len(b)))
}

func recycle(b []byte) []byte {
	if cap(b) > maxKept {
		return nil
	}
	return b[:0]
}
