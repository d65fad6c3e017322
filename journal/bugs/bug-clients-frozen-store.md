# A TypeScript wallet that was frozen could erase a payment that its successor had sent

**Found by** a developer or a reviewer, while the bugs of commit 59b8f94 were being fixed; which of them was not recorded.

**How it showed.** A process was frozen while it opened its file store, just after it had read it. Its lock lapsed, and its successor saved and sent a payment. The first process then woke, and wrote what it had read over that line.
The ref was new again, and could be paid twice. It took a torn line in the file, or one whose sync had failed, since only then did the successor write at the same place.

**Cause.** Node has no lock that outlasts a freeze. The store checked the file's size before it wrote, but a process can freeze between any check and the write that follows it.

**Fix.** No process writes to a file that another has written. To open the store, a process:

1. makes an empty file as its claim, and an empty draft;
2. removes the claims and drafts of all others;
3. reads the store, writes its whole lines to the draft, syncs that, and renames it into place.

A save counts only if the claim still exists after the sync. Any successor has then yet to read the store, and will see the line. A frozen process finds its draft gone, or else appends to a file that no longer has a name.
The checks of the size, the cut and the write in place are gone, and the format is the same. Go needs none of this, since the kernel keeps its lock for as long as the process lives.

**Tests.** In `stores.test.ts`, "loses no saved line, at whichever step a process is frozen…" stops a process before each of its calls on files in turn, while a second process takes over and saves.
"loses no line that is saved while a process that had been frozen goes on opening it" plays the other order. The first replaces two tests that each played one step.

**Cost.** Opening a store needs room on the disk for a second copy, and the file gets a new inode each time. So give a container the store's folder, and not the file alone, which could not be renamed.
An empty file lies beside the store while it is open. A process that wakes from a freeze can make its successor's saves fail until that opens the store again.
On busy cores, a store of a million lines (374 MB) opened in 7.4 s, where it had taken about 8.

## An earlier version saved to the file that had been replaced

**How it showed.** A store of 59b8f94 waited for the lock while a new one opened and closed the same file. The old one then saved a payment, and the file stayed empty.

**Cause.** Earlier versions open the file before they take the lock. After the rename, the file that they hold has no name.

**Fix.** Once the rename is synced, the store appends a line that is no record to the old file, if that has no other name. An earlier version then refuses to load it, and one that had loaded it fails its check of the size.
An earlier version that wakes from a freeze can still save between the read and that line. So the store then reads the old file once more, and keeps any such line.
If the new process dies in just that moment, the line is lost, so the changelog still asks for the older processes to be stopped first.

**Test.** "leaves no usable file to an earlier version…", and "loses no line that an earlier version saves…".

**Cost.** A backup that is reading the store just as it is opened can end with that line, and is then refused as damaged.

## A store that Go had used could not be opened

Go's lock is a file that stays, and TypeScript's is a folder of the same name. So TypeScript waited 20 s and failed with `ENOTDIR`, as it did before this fix. It cannot tell whether Go still holds that file,
so it now refuses at once and says what to remove: "says what to do about the lock file…". After that, each client read what the other had written.

## On real processes

Four processes contended for one store. They were stopped, continued and killed at random moments, and their lock was made to lapse every few milliseconds.
That was played on a plain disk, on an ext4 disk that was filled again and again, and on one whose writes of data failed for a while. Each run on those two disks ended with a power cut.
Of 15,803 saved lines none was lost, and no ref was saved twice. Windows has not been tried.
