package backup

import "time"

// Saved in one go, a base would take much of a node's CPU for a while, and its clients would queue. So one that nobody needs yet
// is read at baseRate bytes a second. It holds a snapshot meanwhile, so a large one goes faster. See journal/decisions/backup-beside-the-load.md.
const baseRate, longestBase = 4 << 20, time.Minute

// AtLeisure returns a file that [Archive.PutBase] reads slowly, except while hurried returns true.
func AtLeisure(f File, hurried func() bool) File {
	perByte := min(float64(time.Second)/baseRate, float64(longestBase)/float64(max(f.Version().Size, 1)))
	return slowFile{f, time.Now(), perByte, hurried}
}

type slowFile struct {
	File
	began   time.Time
	perByte float64 // nanoseconds
	hurried func() bool
}

// ReadAt waits until the bytes before the offset have had their time. It does not make up for a hurry.
func (f slowFile) ReadAt(p []byte, offset int64) (int, error) {
	due := f.began.Add(time.Duration(float64(offset) * f.perByte))
	if pause := min(time.Until(due), time.Duration(float64(len(p))*f.perByte)); pause > 0 && !f.hurried() {
		time.Sleep(pause)
	}
	return f.File.ReadAt(p, offset)
}
