# A signer said nothing if its hypervisor kept no generation counter

- **Found by** a model that read the code against Linux's, and wrote none of it.
- **How it showed:** In a test, `/dev/vmclock0` had no counter. The warning ended once the signer could open the device, though it still had only its clock to notice a resumed snapshot by.
- **Cause:** Only a failure to open the device was logged.
- **Fix:** The signer warns of a device with no counter too. Without one, [no rule can notice](../cold-start.md#resumed-memory).
- **Test:** `TestASignerWarnsIfItsHypervisorKeepsNoGenerationCounter`. No real hypervisor was tried.
- **Cost:** None.
