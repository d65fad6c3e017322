# What a refounding keeps

**The problem.** A new network got its balances from `last.csv`, and its settings from flags that the founder typed again from a list in the guide. Each new setting had to be added to that list, and privacy, followers and openers never were. So a private network became open for good ([keys-8](bugs/bug-e266838b-keys-8.md)).

| Option | Verdict |
|---|---|
| A note that the chain was private, which `genesis` checks | It mends one setting. The next one is forgotten in the same way. |
| A readable note for each setting | Roles and openers are addresses, and a note with an address is refused as a row that was set aside. Each setting would also need a second parser. |
| A second file beside `last.csv` | It can be left behind, and then nothing shows that it is missing. |
| The settings' own bytes in notes, after their hash | Chosen. A setting that is added later is carried with no further code, and a lost line is noticed. |

The bytes are in words of 32 digits, which no reader takes for an address. `genesis` prints the settings in words, as ever. An earlier release reads the file, and passes over the notes.

**What is dropped** is what names the old nodes or was chosen for their number: members, keepers, copies, gateways' own rates, the simulator's key and any notice. A test walks every field, so a new one must be carried or added to that list.

**What it costs.** A file from an earlier release needs `--private` or `--private=false`. Last balances can no longer come through a pipe, since the settings are read before the rows. A currency's decimals can no longer change at a refounding.
