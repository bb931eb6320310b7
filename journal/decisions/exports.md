# Exports that cannot pass for more than they are

A directory of exports has a manifest, written before the first file and marked complete after the last.
An import counts a database that exists as done only if it holds the file's bytes.
Putting an export in place of a live database is three repeatable steps in the guide, and not a flag.

**The problem.** Both directions resumed by skipping whatever was already there, and exited 0. Using them after a rehearsed mistake
showed what that hid. An export that had been killed imported as 55 databases of 303. The import after a wrong `DELETE` skipped the
one database that it was run for. A second export took over the first one's `NAME.db.partial`, and the first then reported a damaged file as
exported. A link hid a `-wal` file from the check for one, and 1 row of 500 arrived. The zero bytes left by a failed
`export NAME - > FILE` imported as an empty database.

**The manifest.** These were weighed on paper, and only the last was built.

- *Write it at the end.* Then an unfinished export looks like a directory of files from elsewhere, which import must go on taking.
- *Write the names first and the checksums last.* A resumed run would have to hash the files that it finds, and so vouch for
  any that had been replaced or had rotted in between.
- *Rewrite it after each file.* That is quadratic in the number of databases.
- *Append a line for each file, and sync it before the file gets its name.* A crash leaves at worst a line without a file, which the next run
  drops. A file without a line is therefore never ours. It costs a second sync a file, which has not been measured at 6,000 databases.

A complete set is never resumed. A nightly job that reused its directory used to succeed for ever on the first night's data.

**Telling a resumed import from a useless one.** Both find the name taken. A record of progress beside the files needs a writable
backup, and says nothing of what has happened to the database since. So the command exports the database and compares, stopping at the
first difference. That also settles a lost answer. The price is that a database which was migrated on arrival differs, and
needs `--skip-existing`. Failing there is the safe mistake.

**An empty database** has no bytes, just like a failed copy. Import has to refuse one and take the other, so export writes SQLite's
one-page form of it.

**Replacing.** The cluster cannot rename, so some moment has no database of that name. An `import --replace` would hide that moment, and
the look at the data that should come before it. The guide first imports a copy under another name, which proves that the cluster takes the file, and the
step that deletes begins by verifying that copy and saving the live database. The test reads the steps from the guide, and follows them
once for each request that they make, with that request's answer lost.
