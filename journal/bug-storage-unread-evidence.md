# Evidence that one start could not read was written over

**How it showed.** A node started while its file `evidence` could not be read. The next proof that a peer repeated replaced the file, and a false mandate in it was lost. Peers do not repeat those.

**Found by** a developer, who looked for failed reads that are taken for damage or absence.

**Cause.** Any failure to open or read the file counted as damage.

**Fix.** The node starts as before, but tries the file again each second for a minute before it writes, and adds what it finds.

**Test.** `TestEvidenceThatOneStartCouldNotReadIsNotWrittenOver`.

**Cost.** With a bad sector in the file, new evidence is not saved in the first minute. Until the file has been read, `/v1/evidence` lacks its proofs.
