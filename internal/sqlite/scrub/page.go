package scrub

// A page is the usable part of a page of a b-tree.
type page struct {
	data     []byte
	header   []byte
	pointers int // where the offsets of its cells start
	cells    int
	interior bool
	ofTable  bool // and not of an index
}

func parsePage(data []byte, no uint32) (p page, ok bool) {
	const indexInterior, tableInterior, indexLeaf, tableLeaf = 2, 5, 10, 13
	start := 0
	if no == 1 {
		start = headerSize
	}
	kind := data[start]
	p = page{
		data: data, header: data[start:], pointers: start + 8, cells: u16(data[start+3:]),
		interior: kind == indexInterior || kind == tableInterior,
		ofTable:  kind == tableInterior || kind == tableLeaf,
	}
	if p.interior {
		p.pointers += 4
	}
	return p, (p.interior || p.ofTable || kind == indexLeaf) && p.pointers+2*p.cells <= len(data)
}

// A cell is data[from:to]. So many bytes of its value overflow, into the page that it ends with.
type cell struct {
	from, to int
	overflow int64
}

func (p page) cell(i int) (c cell, ok bool) {
	c.from = u16(p.data[p.pointers+2*i:])
	if c.to = c.from; p.interior {
		c.to += 4 // its child
	}
	var size int64
	if !p.interior || !p.ofTable {
		size, c.to = p.varint(c.to)
	}
	if p.ofTable {
		_, c.to = p.varint(c.to) // its rowid
	}
	local := p.local(size)
	if c.to, c.overflow = c.to+int(local), size-local; c.overflow > 0 {
		c.to += 4
	}
	return c, size >= 0 && c.to <= len(p.data)
}

// local returns how much of a value of this size stays in its cell.
func (p page) local(size int64) int64 {
	usable := int64(len(p.data))
	least, most := (usable-12)*32/255-23, (usable-12)*64/255-23
	if p.ofTable {
		most = usable - 35
	}
	if size <= most {
		return size
	} else if fillsPages := least + (size-least)%(usable-4); fillsPages <= most {
		return fillsPages
	}
	return least
}

// varint returns a number and where it ends, which is beyond the page if it does not fit.
func (p page) varint(at int) (n int64, end int) {
	for i := at; i < len(p.data); i++ {
		b := int64(p.data[i])
		if i == at+8 {
			return n<<8 | b, i + 1
		} else if n = n<<7 | b&0x7f; b < 0x80 {
			return n, i + 1
		}
	}
	return 0, len(p.data) + 1
}

// copyTo copies the headers, the cells and the links between free blocks.
func (p page) copyTo(clean []byte) (ok bool) {
	copy(clean, p.data[:p.pointers+2*p.cells])
	for i := range p.cells {
		c, ok := p.cell(i)
		if !ok {
			return false
		}
		copy(clean[c.from:], p.data[c.from:c.to])
	}
	for last, free := 0, u16(p.header[1:]); free != 0; last, free = free, u16(p.data[free:]) {
		if free <= last || free+4 > len(p.data) {
			return false
		}
		copy(clean[free:], p.data[free:free+4])
	}
	return true
}
