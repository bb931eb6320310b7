package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

// All that goes into the bucket is sealed:
//
//	salt (32 bytes), then pieces: length and last-bit (4 bytes), AES-256-GCM(S2(up to 1 MiB))
//
// The key comes from the archive's, the salt and a label that says what the bytes are, so one object
// cannot pass for another. A piece's nonce is its number and its header, so pieces cannot be
// reordered, and a stream that is cut between two is not taken for whole.
const (
	saltSize, headerSize = 32, 4
	pieceSize            = 1 << 20
	lastPiece            = 1 << 31
)

// A key seals and opens streams.
type key []byte

func (k key) derive(salt []byte, label string) cipher.AEAD {
	// None of these fails with a key of this size.
	derived, _ := hkdf.Key(sha256.New, k, salt, label, 32)
	block, _ := aes.NewCipher(derived)
	aead, _ := cipher.NewGCM(block)
	return aead
}

func nonce(number uint64, header []byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, number), header...)
}

// pieces is a stream that is made piece by piece.
type pieces struct {
	next func(number uint64) (piece []byte, last bool, err error)
	// release, if it is set, is called once all has been read.
	release func()
	number  uint64
	unread  []byte
	err     error
}

func (s *pieces) Read(p []byte) (int, error) {
	for len(s.unread) == 0 {
		if s.err != nil {
			if s.release != nil {
				s.release()
				s.release = nil
			}
			return 0, s.err
		}
		var last bool
		if s.unread, last, s.err = s.next(s.number); last && s.err == nil {
			s.err = io.EOF
		}
		s.number++
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// A room is the memory for one piece. A pack has hundreds of streams, which would each leave that as garbage.
type room struct{ plain, sealed []byte }

var rooms = sync.Pool{New: func() any { return new(room) }}

func (r *room) release() { rooms.Put(r) }

func sized(b *[]byte, size int) []byte {
	*b = slices.Grow((*b)[:0], size)[:size]
	return *b
}

// seal returns the sealed form of plain, which must have exactly size bytes.
func (k key) seal(label string, plain io.Reader, size int64) io.Reader {
	salt := make([]byte, saltSize)
	rand.Read(salt)
	aead, room := k.derive(salt, label), rooms.Get().(*room)
	return &pieces{unread: salt, release: room.release, next: func(number uint64) ([]byte, bool, error) {
		in := sized(&room.plain, int(min(size, pieceSize)))
		out := sized(&room.sealed, headerSize+s2.MaxEncodedLen(len(in))+aead.Overhead())
		if _, err := io.ReadFull(plain, in); err != nil {
			return nil, false, fmt.Errorf("reading what is to be saved: %w", err)
		}
		packed := s2.Encode(out[headerSize:], in)
		header := uint32(len(packed) + aead.Overhead())
		if size -= int64(len(in)); size == 0 {
			header |= lastPiece
		}
		binary.BigEndian.PutUint32(out, header)
		return aead.Seal(out[:headerSize], nonce(number, out[:headerSize]), packed, nil), size == 0, nil
	}}
}

// open undoes seal. It passes on no byte that is not authentic, and ends in io.EOF only if the stream
// is whole and nothing follows it. It fails with [ErrDamaged], or with sealed's own error.
func (k key) open(label string, sealed io.Reader) io.Reader {
	return k.unseal(label, sealed, func(room *room) (_ []byte, err error) {
		room.sealed, err = s2.Decode(room.sealed[:cap(room.sealed)], room.plain)
		return room.sealed, err
	})
}

// checked is open for a reader that wants the stream as it is, still sealed.
func (k key) checked(label string, sealed io.Reader) io.Reader {
	return k.unseal(label, sealed, func(room *room) ([]byte, error) { return room.sealed, nil })
}

// unseal gives pass each piece that is authentic: as it was read, the first with the salt, and decrypted.
func (k key) unseal(label string, sealed io.Reader, pass func(*room) ([]byte, error)) io.Reader {
	var aead cipher.AEAD
	room := rooms.Get().(*room)
	return &pieces{release: room.release, next: func(number uint64) (_ []byte, last bool, err error) {
		before := headerSize
		if number == 0 {
			before += saltSize
		}
		if err := fill(sealed, sized(&room.sealed, before)); err != nil {
			return nil, false, err
		}
		if number == 0 {
			aead = k.derive(room.sealed[:saltSize], label)
		}
		header := binary.BigEndian.Uint32(room.sealed[before-headerSize:])
		length, last := int(header&^lastPiece), header&lastPiece != 0
		if length > s2.MaxEncodedLen(pieceSize)+aead.Overhead() {
			return nil, false, errAltered
		}
		room.sealed = slices.Grow(room.sealed, length)[:before+length]
		in := room.sealed
		if err := fill(sealed, in[before:]); err != nil {
			return nil, false, err
		}
		if room.plain, err = aead.Open(sized(&room.plain, length)[:0], nonce(number, in[before-headerSize:before]), in[before:], nil); err == nil {
			in, err = pass(room)
		}
		if err != nil {
			return nil, false, errAltered
		}
		if last {
			if err := fill(sealed, make([]byte, 1)); err == nil {
				return nil, false, errAltered
			} else if !errors.Is(err, errCutShort) {
				return nil, false, err
			}
		}
		return in, last, nil
	}}
}

var (
	errAltered  = fmt.Errorf("%w: it has been altered", ErrDamaged)
	errCutShort = fmt.Errorf("%w: it has been cut short", ErrDamaged)
)

// fill differs from io.ReadFull in telling a short object from a connection that broke, which net/http
// reports as io.ErrUnexpectedEOF.
func fill(r io.Reader, p []byte) error {
	for len(p) > 0 {
		n, err := r.Read(p)
		if p = p[n:]; len(p) > 0 && err == io.EOF {
			return errCutShort
		} else if len(p) > 0 && err != nil {
			return err
		}
	}
	return nil
}
