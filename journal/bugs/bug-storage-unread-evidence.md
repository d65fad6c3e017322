# Evidence that one start could not read was written over

**How it showed.** A node started while its file `evidence` could not be read. The next proof that a peer repeated replaced the file, and a false mandate in it was lost. Peers do not repeat those.

**Found by** a developer, who looked for failed reads that are taken for damage or absence.

**Cause.** Any failure to open or read the file counted as damage.

**Fix.** The node starts as before, but renames the file to `evidence.N.unread` before it writes. It tries such files every 10 s, and adds what it finds. A first fix waited for a minute, and then still wrote over the file.

**Tests.** `TestEvidenceThatOneStartCouldNotReadIsNotWrittenOver` and `TestEvidenceComesBackHoweverLongItCouldNotBeRead`.

**Cost.** A file that stays damaged is kept, and read every 10 s. Until the file has been read, `/v1/evidence` lacks its proofs.
