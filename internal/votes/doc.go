package votes

// Layouts are in the notation of docs/reference/formats.md.
//
// # The vote journal and the guard
//
// `journal` and `guard` are each a register: four slots of equal size, a multiple of 4,096 bytes. Slots 0 and 1 are one side
// and 2 and 3 the other. Saves use the sides in turn, and write the same content to both slots.
//
//	sector  = crc:u32 | serial:u64 | content_length:u32 | the next 496 bytes of content, padded with zeros
//	crc     = CRC-32C of "quillway/register/v1" | the sector's offset in the file:u32 | the rest of the sector
//	content = inode:u64 | birth_time_ns:u64 | value        (0 where the platform does not tell)
//	value   = node key:32 | record (up to 16 KiB)          in journal
//	        = (height:u64 | hash:32)...                    in guard: the last blocks signed, highest first
//
// A side's last save is its highest serial. It is damaged if a sector that it needs is unsound in both slots, and otherwise
// torn if one has only an older serial. Damage on either side means lost votes. Otherwise the value is that of the highest
// save that is not torn.
//
// The journal's record is empty until the first save, and then:
//
//	record = mandate? | pledge:statement | lock:proof? | decided:proof? | lost:flag | floor:anchor | consent:u8 | excused:u64
//	proof  = statement | certificate
//	anchor = height:u64 | hash:32 | certificate
//
// `mandate` is that of the last turn in which the node voted or led, and `pledge` its last pledge, or zeros. `lock` is the
// pledge certificate on which it last locked, and `decided` the lock certificate on which it last signed. `floor` is the
// block that was signed without it after it had `lost` its votes. `consent` has 1 added by `accept-lost-votes`, if votes
// were lost, and 2 by `--without-witness`. Both last until the signer has caught up. After an accepted loss, votes of its
// own up to the height `excused` no longer count as lost.
//
// `journal.kept` and `guard.kept` are hard links to those two, made at each start: see kept.go.
//
// A third register, `chain`, holds the chain id. Once a vote has been cast, a node with another genesis refuses the folder.
// If `chain` is missing or damaged, it is written again.
//
// The file `switches` has the certificates of the last 16 switch blocks: `leaf_hash:32 | list of (epoch:u64 | anchor)`. A
// signer keeps it in `votes`, and other nodes in `data/chain`. A damaged one is ignored.
//
// The folder `recent` has a signer's newest blocks, in files of 16 heights that are laid out as the chain's logs are. Each
// block that it locks on is there before it saves the lock. A signed head is filed up to 32 heights above its own, under the
// hash `height:u64 | zeros`. Package recent says how long they stay. With no room for a copy, a signer votes without one. A
// copy that fails stops it, as any failed write does.
//
// Earlier releases wrote each locked block to `locked-0` and `locked-1` in turn: `hash:32 | length:u32 | block`, and then any
// older bytes. A signer reads those, and deletes them once the keepers have the blocks.
//
// While a signer's cold start waits for missing members, the file `waiting` names them. `signer stop-waiting` renames it to
// `stop-waiting`, which the signer deletes as it goes on. Neither file counts at a later start.
//
// A gateway has one register, `data/witness`: `active | height:u64`. The height is that of the highest block that the gateway
// may have confirmed. It is saved beside each head, and before any client hears of that block. The gateway replaces no head up
// to that height. If the register is missing, damaged or a copy, or has no height, it replaces none of its heads. The six
// bytes of the label are not read, since earlier versions also wrote `behind` and `unused`.
