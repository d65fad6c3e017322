# Two Go wallets could use one store at once, through a symbolic link

**Found by** a tester of the clients, reading the code.

**How it showed.** A store opened under its own name while it was open under a link to it. Each wallet could then pay the same ref, and write over the other's lines.

**Cause.** The lock was a file beside the name that was given, so each name had its own.

**Fix.** `OpenFileStore` follows links first, as TypeScript did already. A hard link, or a mount of the file without its folder, is still a second name with its own lock, so give a container the whole folder.

**Test.** `TestAStoreHasOneUserUnderAllItsNames`.
