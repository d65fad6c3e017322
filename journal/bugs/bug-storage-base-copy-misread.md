# A start wrote misread bytes into the copy of the base chain

**Found by** a developer, reading the code.

**How it showed.** In a test, one read gave a wrong byte during a start, and the sound file was damaged for good. No wrong block can be served that way, since every read checks its record's checksum.
But the node had to fetch those blocks again, and lost them if its base node no longer showed them.

**Cause.** A start writes the last megabyte of the file again, in case a sync had failed. It wrote back whatever it had read.

**Fix.** It now writes back only records that pass their checksum.

**Test.** `TestWrongBytesAtAStartAreNotWrittenIntoTheCopy`.

**Cost.** One write for each record of that megabyte, in place of one in all. A record that is misread twice running while the file is first read still counts as damage, so the node fetches it and the later ones again.
