package transport

import "github.com/flotilla-db/flotilla/internal/transport/template"

// A frame with flagTemplates has its slice of Calls encoded by package template, whose stream lasts as long as the link.

// shorten encodes a frame's calls into buf, which is empty, and returns that.
func (f *frame) shorten(e *template.Encoder, buf []byte) []byte {
	calls := f.slices[Calls]
	if len(calls) == 0 || len(calls)+template.PlainOverhead > maxSlice {
		return buf
	}
	for len(calls) > 0 {
		// In a slice that begins within a message these are not the messages, which costs only bytes.
		n := int(min(recordSize(calls), int64(len(calls))))
		if worst := len(buf) + template.MaxGrowth*n + len(calls[n:]) + template.PlainOverhead; worst > maxSlice {
			buf = template.AppendPlain(buf, calls) // for which the last step has left room
			break
		}
		buf, calls = e.Append(buf, calls[:n]), calls[n:]
	}
	f.flags, f.slices[Calls] = f.flags|flagTemplates, buf
	return buf
}

// restore reverses that.
func (f *frame) restore(d *template.Decoder, buf []byte) (_ []byte, err error) {
	buf, err = d.Append(buf, f.slices[Calls], maxSlice)
	f.flags, f.slices[Calls] = f.flags&^flagTemplates, buf
	return buf, err
}
