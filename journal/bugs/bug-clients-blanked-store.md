# A store whose last sector read as zeros paid confirmed orders again

**Found by** the checker of the promises, on real processes.

**How it showed.** Three orders were paid and confirmed. The last 4 KiB of the wallet's store then read as zeros, and the same three commands paid all three again, with no warning.

**Cause.** The Go and TypeScript stores took any end with no newline for a line that a crash had cut short. They dropped it, and the evidence with it.
The command line had a sibling: it did not check the ref that it keeps for a `send` with no `--ref`, so a damaged one was a new ref.

**Fix.** A store drops its end only if that is the start of a line. Any other end is damage, so the store does not open, and is left whole. A ref that the command line invents carries a checksum.
A file that loses its end with no trace looks like an old copy, and the guide says that an old copy pays again.

The first fix also refused a line that was only cut short, if its ref held the character U+FFFD, as text that was read in the wrong encoding does.

**Tests.** `TestAStoreWhoseEndIsBlankedIsRefusedButNoneThatIsCutShort`, its twin in `stores.test.ts`, and `TestADamagedRefIsNotTakenForANewOne`.

**Cost.** A write that fails, or a power cut on some file systems, can leave zeros where nothing was ever sent. The store cannot tell those from lost lines, so it too now waits for [its owner](../../docs/wallets/send.md).
