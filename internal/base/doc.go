package base

// Layouts are in the notation of docs/reference/formats.md.
//
// # A node's copy
//
// `base/blocks` is the line `quillway base 1`, and then one record for each block seen: a `u32` length, a CRC-32 that also
// covers the chain id and the record's position, and the fields of `record` in `internal/base/store.go`. Everything from the
// first bad record on is fetched again, so the file may be deleted while the node is stopped.
