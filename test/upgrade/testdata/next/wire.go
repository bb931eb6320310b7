package wire

import "github.com/flotilla-db/flotilla/internal/multiraft/codec"

const kindFuture = 100

type Future struct{}

func (Future) append(b []byte) []byte { return codec.AppendUints(b, kindFuture) }

func (f *Frame) decodeBody(d *codec.Decoder, it Item) Body {
	if ahead := *d; ahead.Uint() == kindFuture {
		*d = ahead
		return Future{}
	}
	return f.decodeBodyAsToday(d, it)
}
