package format

// EntryWithReceipts is Entry for the last piece of a unit that has some. It needs the version Second,
// as do the tickets of forwarded calls.
const EntryWithReceipts = 2
