# The founders' file was refused for a note

**Found by** a model that tested the operators' tools, and wrote none of them.

**How it showed.** `genesis check` refused a file with `#address,amount`, from which the last release had founded a network.

**Cause.** Notes had become stricter in every file.

**Fix.** `genesis check` and the audit skip any line that begins with `#`, since the genesis's root shows a missing row.

**Test.** `TestAnyNoteIsSkippedInTheFileThatANetworkWasFoundedFrom`.

**Cost.** None.
