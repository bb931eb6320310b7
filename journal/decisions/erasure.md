# What was deleted cannot be read or exported

**Problem.** All 499 values that a trial had deleted were in the next export. SQLite only unlinks what it deletes, and an export was the replica's
file. `VACUUM` helped, but a firm of over 256 MiB cannot run it. Looking further, we found these places:

| Where a deleted row stays | Who could see it | Now |
|---|---|---|
| Between the cells of its page | An export | Zeroed as it is deleted (`secure_delete = FAST`), and again in an export |
| Free pages, the gap that a split leaves, and behind the end of a long value in a reused page | An export | Zeroed in an export (`sqlite/scrub`), so also what d1d15c9 deleted |
| An FTS3, FTS4 or FTS5 index, until a merge | Any token, through `f_data` or `f_segdir`; an export | Those columns cannot be read (`sqlite/hidden.go`). An export merges the index first |
| An R-tree's node, behind its last entry | The same, through `r_node` | The same; an export zeroes the rest of each node |

## While deleting

Measured with `BenchmarkPosting` and `BenchmarkLargeDelete` in `database`, on one CPU of a busy machine, in three alternating rounds. The table has 200,000 rows, 40 MB.

| `secure_delete` | `OFF` | **`FAST`** | `ON` |
|---|---|---|---|
| A posting, µs of CPU | 76 to 86 | 84 to 90 | 80 to 90 |
| Its delta, bytes | 567 to 576 | 585 to 595 | 585 to 602 |
| Deleting the older half, ms | 353 to 454 | 306 to 462 | 298 to 581 |
| Its delta, MB | 1.01 to 1.03 | 1.15 to 1.16 | 1.24 to 1.26 |
| Deleting every tenth row, ms | 371 to 433 | 417 to 529 | 279 to 580 |
| Its delta, MB | 0.82 to 0.83 | 1.15 to 1.16 | 1.15 to 1.16 |
| `DROP TABLE`, ms | 26 to 38 | 34 to 37 | 257 to 317 |
| Its delta, MB | 0.04 | 0.04 | 0.21 |

The times overlap, but for `DROP TABLE`; a posting may cost a few percent more. `ON` writes every page that it frees, so a drop or a large `DELETE` would count against a call's 256 MiB, and
one that works today would fail. Nor would it help with rows that were deleted earlier. So we take `FAST`, for some 3% more bytes in a posting's delta, and do the rest on the way out.

## While exporting

| Option | Outcome |
|---|---|
| `VACUUM INTO` a temporary file | Not built. It needs room for a copy of each of 16 exports at once, and renumbers the rows of a table without an `INTEGER PRIMARY KEY` |
| Tell each page's kind by its first byte, in one pass | Not built. Only a value's cell says where it ends in its last page |
| **Walk the trees, then send each page with only its cells** | 1.2 to 1.4 GB/s for both passes, from memory (`BenchmarkExport`), and four bytes of memory for each page |

What must be rewritten by SQL, such as a full-text index, goes to a temporary file that lies over the snapshot. An export is thus no longer the replica
byte for byte, and its first byte comes after one pass. An export of an export is the same file, which lets a repeated import see that it is done. A file whose pages do not form trees is not exported; `flotilla salvage` copies it.

## Full-text indexes

FTS5's own `secure-delete` would erase at once. But FTS4 has none, and it makes the index unreadable to SQLite before 3.42.
A merge after each deletion costs as much as the index. So the raw columns are refused. Showing NULL instead would have let a dump through SQL succeed, with a broken index in it.

An export first ran `'optimize'` once. Random orders of deletions and merges showed that this can leave deleted words: FTS5 keeps its marks of deletion while an empty level lies above,
never merges a lone segment, and may only finish a merge that was under way. `'rebuild'` cannot serve a table whose content is elsewhere. So the export optimizes twice, and then, if the segment is
not at the top, edits the index's list of segments so that it is merged once more (`schema/merge.go`).

**What remains.** The nodes' own disks keep deleted rows in free pages, full-text indexes and the log. A full-text table whose content is elsewhere, or nowhere, forgets a row only when it is told to.
A token that can write can keep anything, as with a trigger.
