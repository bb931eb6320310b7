package pages

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync/atomic"

	"github.com/flotilla-db/flotilla/internal/disk"
)

// repairName is a finished repair, until it becomes the hot file. It is in force from when the log has
// its version, and the next to open the store renames it. A checkpoint removes any other, since that
// relies on name.db as it was.
const repairName = "repair"

// HashSize is the bytes that one block takes among a database's hashes.
const HashSize = 8

// A Range is a part of a database, in bytes.
type Range struct{ Offset, Length int64 }

// HashesSize returns the size of all the hashes of a version.
func (v Version) HashesSize() int64 { return HashSize * blocksIn(v.Size) }

// ReadHashes fills p with the hashes of its blocks, from an offset among those on. It reads no block.
func (v *Snapshot) ReadHashes(p []byte, off int64) error {
	v.mu.Lock()
	defer v.reap()
	defer v.mu.Unlock()
	if err := v.failure(); err != nil {
		return err
	}
	if err := v.prepare(); err != nil {
		return v.store.report(err)
	}
	for no := off / HashSize; len(p) >= HashSize; no, p = no+1, p[HashSize:] {
		le.PutUint64(p, v.replay.hash(v.from, no))
	}
	return nil
}

// A Repair takes the files in a store's directory to any other version, given the hashes of that and
// the blocks that they lack. It writes a checkpoint: blocks that differ go to a new hot file, and those
// past the end are added to name.db. So the old checkpoint stays whole until the new one is in force.
//
// No Checkpoint or Fold may run from Survey until then. Only Interrupt is safe for concurrent use.
type Repair struct {
	pool        *Pool
	dir         string
	name        string // empty if the store is damaged, for which nobody vouches
	interrupted atomic.Bool

	// old has the hashes of what is there, and next those of what is wanted.
	old, next          *manifest
	data, oldHot, temp disk.File
	// blocks are those still to be written, in order, and lacking those of them that must be supplied.
	blocks, lacking []uint32
	// partial is the beginning of the next that is supplied.
	partial []byte
	// span waits to be written to an offset in a file.
	span   []byte
	spanAt int64
	spanIn disk.File
}

// Repair returns one for the store in dir. It does no I/O.
func (p *Pool) Repair(dir string) *Repair { return &Repair{pool: p, dir: dir} }

// Survey finds out what there is, for a store that is sound at a position.
func (r *Repair) Survey(name string, at Position) error {
	r.name = name
	if err := r.pool.vet(r.dir, name, at, r.interrupted.Load); err != nil {
		return err
	}
	c := &checkpoint{store: r.pool.Store(r.dir, name, at)}
	if err := c.load(); err != nil {
		return err
	}
	r.old, r.data, r.oldHot = c.manifest, c.data.File, c.hot.File
	if len(r.old.hot) == 0 {
		r.oldHot = nil
	}
	size, err := r.data.Size()
	if err != nil || size == r.old.version.Size {
		return err
	}
	// Survives a power loss that would bring back an earlier manifest, which reads what is cut off here.
	if err := r.pool.fs.SyncDir(r.dir); err != nil {
		return err
	}
	defer r.pool.Vouch(r.dir, r.name)
	return r.data.Truncate(r.old.version.Size)
}

// SurveyDamaged is Survey for a store of which nothing is believed. It reads all of name.db from the disk.
func (r *Repair) SurveyDamaged(name string) (err error) {
	r.data, err = r.pool.fs.Open(dataPath(r.dir, name), disk.Existing)
	if errors.Is(err, fs.ErrNotExist) {
		r.data, err = r.pool.fs.Open(path.Join(r.dir, name+quarantineSuffix), disk.Existing)
	}
	if err != nil {
		return err
	}
	old := new(manifest)
	if old.version.Size, err = r.data.Size(); err != nil {
		return err
	}
	// Survives a power loss that would take back what a killed process wrote, and this is about to count on.
	if err := r.data.Sync(); err != nil {
		return err
	}
	r.data.Evict(old.version.Size) // the page cache could hide rot
	buffer := make([]byte, spanBlocks*blockSize)
	for no := int64(0); no < old.blocks(); {
		span := buffer[:min(old.blocks()-no, spanBlocks)*blockSize]
		if err := r.occupy(func() error { return readPadded(r.data, span, no*blockSize) }); err != nil {
			return err
		}
		for block := range slices.Chunk(span, blockSize) {
			old.hashes, no = append(old.hashes, hashBlock(no, (*[blockSize]byte)(block))), no+1
		}
	}
	r.data.Evict(old.version.Size)
	r.old = old
	return nil
}

// errMisfit is about what was supplied, and so is no damage.
var errMisfit = errors.New("the pages of a repair do not match their hashes")

// Plan takes the position to reach, and its hashes as [Snapshot.ReadHashes] gives them. It does no I/O.
func (r *Repair) Plan(to Position, hashes []byte) error {
	next := &manifest{index: to.Index, version: to.Version, hashes: make([]uint64, len(hashes)/HashSize)}
	for no := range next.hashes {
		next.hashes[no] = le.Uint64(hashes[no*HashSize:])
	}
	if len(hashes) == 0 || int64(len(hashes)) != to.Version.HashesSize() || !next.addsUp() {
		return errMisfit
	}
	for no := range next.blocks() {
		hash, inOld := next.hashes[no], no < r.old.blocks()
		same := r.old.hash(no) == hash
		// The first is always hot, so that one rename replaces whichever manifest is in force.
		if no == 0 || inOld && !(same && r.old.readsData(no)) {
			next.hot = append(next.hot, uint32(no))
		} else if same {
			continue
		}
		if r.blocks = append(r.blocks, uint32(no)); !same && hash != 0 {
			r.lacking = append(r.lacking, uint32(no))
		}
	}
	next.ages, r.next = make([]uint8, len(next.hot)), next
	return nil
}

// Hot returns the size of the hot file that is planned, and Room all that the repair takes of the disk.
func (r *Repair) Hot() int64  { return r.next.slotOffset(len(r.next.hot)) }
func (r *Repair) Room() int64 { return r.Hot() + max(0, r.next.version.Size-r.old.version.Size) }

// Lacks returns how many bytes have yet to be supplied.
func (r *Repair) Lacks() int64 { return int64(len(r.lacking))*blockSize - int64(len(r.partial)) }

// Wanted returns the first of those, up to a number. They may reach past the end, where all is zeros.
func (r *Repair) Wanted(most int64) (ranges []Range) {
	have := int64(len(r.partial))
	for i := 0; i < len(r.lacking) && most > 0; i++ {
		next := Range{int64(r.lacking[i])*blockSize + have, min(blockSize-have, most)}
		if i > 0 && r.lacking[i] == r.lacking[i-1]+1 {
			ranges[len(ranges)-1].Length += next.Length
		} else {
			ranges = append(ranges, next)
		}
		have, most = 0, most-next.Length
	}
	return ranges
}

// Write supplies the next bytes that are wanted. After an error, only Abort is of use.
func (r *Repair) Write(p []byte) (int, error) {
	if int64(len(p)) > r.Lacks() {
		return 0, errMisfit
	}
	if r.temp == nil {
		if err := r.begin(); err != nil {
			return 0, err
		}
	}
	rest := p
	for own := new([blockSize]byte); len(r.blocks) > 0; r.blocks = r.blocks[1:] {
		no, block := int64(r.blocks[0]), own
		if len(r.lacking) > 0 && r.lacking[0] == r.blocks[0] {
			n := min(len(rest), blockSize-len(r.partial))
			if r.partial, rest = append(r.partial, rest[:n]...), rest[n:]; len(r.partial) < blockSize {
				break
			}
			block, r.partial, r.lacking = (*[blockSize]byte)(r.partial), r.partial[:0], r.lacking[1:]
			if hashBlock(no, block) != r.next.hashes[no] {
				return 0, errMisfit
			}
		} else if err := r.readOwn(no, block); err != nil {
			return 0, err
		}
		if err := r.put(no, block); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (r *Repair) begin() (err error) {
	if r.temp, err = r.pool.fs.Open(path.Join(r.dir, tempName), disk.Create|disk.Scattered); err != nil {
		return err
	}
	if err := r.temp.Truncate(0); err != nil {
		return err
	}
	if err := r.temp.Allocate(r.Hot()); err != nil {
		return err
	}
	r.span, r.spanIn = r.next.encode(), r.temp
	if r.next.version.Size <= r.old.version.Size {
		return nil
	}
	return r.data.Allocate(r.next.version.Size)
}

// readOwn fills a block that need not be supplied.
func (r *Repair) readOwn(no int64, block *[blockSize]byte) error {
	if r.next.hashes[no] == 0 {
		clear(block[:])
		return nil
	}
	from, off := r.data, no*blockSize
	if slot, hot := r.old.slot(no); hot {
		from, off = r.oldHot, r.old.slotOffset(slot)
	}
	if !from.ReadCached(block[:], off) {
		if err := r.occupy(func() error {
			from.Prefetch(off, spanBlocks*blockSize)
			return readPadded(from, block[:], off)
		}); err != nil {
			return err
		}
	}
	if hashBlock(no, block) != r.next.hashes[no] {
		return damaged("block %d in %s fails its hash", no, r.dir)
	}
	return nil
}

func (r *Repair) put(no int64, block *[blockSize]byte) error {
	f, off := r.data, no*blockSize
	length := min(blockSize, r.next.version.Size-off)
	if slot, hot := r.next.slot(no); hot {
		f, off, length = r.temp, r.next.slotOffset(slot), blockSize
	}
	if f != r.spanIn || off != r.spanAt+int64(len(r.span)) || len(r.span) >= spanBlocks*blockSize {
		if err := r.drain(); err != nil {
			return err
		}
		r.span, r.spanAt, r.spanIn = r.span[:0], off, f
	}
	r.span = append(r.span, block[:length]...)
	return nil
}

func (r *Repair) drain() error {
	return r.occupy(func() error { return writeThrough(r.spanIn, r.span, r.spanAt) })
}

func (r *Repair) occupy(work func() error) error {
	if r.interrupted.Load() {
		return ErrClosed
	}
	return r.pool.options.Pacer.Occupy(work)
}

// Finish follows the last Write. It makes the repair durable, but not in force, and returns its version.
func (r *Repair) Finish() (Version, error) {
	if len(r.blocks) > 0 {
		return Version{}, fmt.Errorf("%w: %d are missing", errMisfit, len(r.blocks))
	}
	if err := r.drain(); err != nil {
		return Version{}, err
	}
	// These syncs survive a power loss after the log has recorded the new version.
	for _, f := range []disk.File{r.data, r.temp} {
		if err := f.Sync(); err != nil {
			return Version{}, err
		}
	}
	if err := r.pool.fs.Rename(path.Join(r.dir, tempName), path.Join(r.dir, repairName)); err != nil {
		return Version{}, err
	}
	return r.next.version, r.pool.fs.SyncDir(r.dir)
}

// Interrupt has the call that is running fail soon, and all later ones.
func (r *Repair) Interrupt() { r.interrupted.Store(true) }

// Close ends a repair that the log is going to record.
func (r *Repair) Close() { closeFiles(r.data, r.oldHot, r.temp) }

// Abort ends any other, and removes what it has written as far as it can.
func (r *Repair) Abort() {
	defer r.Close()
	if r.temp == nil {
		return
	}
	defer r.pool.Vouch(r.dir, r.name) // or else the file is out of use already
	fsys := r.pool.fs
	_ = fsys.RemoveAll(path.Join(r.dir, tempName))
	// Without a sync a finished one could come back, so name.db then keeps what that relies on.
	if fsys.RemoveAll(path.Join(r.dir, repairName)) == nil && len(r.blocks) > 0 {
		_ = r.data.Truncate(r.old.version.Size)
	}
}

// findRepair returns the manifest of a repair that is in force and its file, or else fs.ErrNotExist.
func findRepair(fsys disk.FS, dir string, logged Position) (*manifest, disk.File, error) {
	m, f, err := openManifest(fsys, path.Join(dir, repairName))
	if errors.Is(err, ErrDamaged) || err == nil && (m.version != logged.Version || m.index > logged.Index) {
		closeFiles(f)
		return nil, nil, fs.ErrNotExist
	}
	return m, f, err
}

// CompleteRepair gives the files of a repair that is in force their names. It does nothing if there is
// none. It needs no sync: what a power loss undoes is done again.
func (p *Pool) CompleteRepair(dir, name string, logged Position) error {
	_, f, err := findRepair(p.fs, dir, logged)
	closeFiles(f)
	var names []string
	if err == nil {
		names, err = p.fs.List(dir)
	}
	if err == nil && !slices.Contains(names, name+dataSuffix) {
		err = p.fs.Rename(path.Join(dir, name+quarantineSuffix), dataPath(dir, name))
	}
	if err == nil {
		err = p.fs.Rename(path.Join(dir, repairName), path.Join(dir, hotName))
	}
	if err == nil {
		p.Vouch(dir, name)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
