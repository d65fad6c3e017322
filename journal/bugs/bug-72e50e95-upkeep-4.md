# With an encrypted key, the doctor passed a dead node

- **Found by** a model that tested the operators' tools, and wrote none of them.
- **How it showed:** A second signer died, since its admin address was taken. Its doctor heard the first signer, and exited with 0.
- **Cause:** The doctor told nodes apart by their keys, and only warned if it could not read one.
- **Fix:** A checkup names the node's data folder, and the doctor then compares that. It still only warns if that path does not exist where it runs, as for a node in a container.
- **Test:** The last case of `TestTheDoctorDoesNotPassAnotherNodeForTheOneInItsConfig`.
- **Cost:** None.
