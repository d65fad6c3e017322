# A producer was charged with the signers' outage

- **Found by** a model that used the explorer in a browser, and wrote none of it.
- **How it showed:** After 43% of the weight came back, a producer had lost a turn, and took over from itself.
- **Cause:** The record of hand-offs knew nothing of missing signers.
- **Fix:** A gateway notes when it hears no quorum. A hand-off then, or in the next 10 s, names the missing signers, and the explorer charges no producer.
- **Test:** `TestAHandOffJustAfterAnOutageNamesTheMissingSigners`, `TestAnOutageIsChargedToTheMissingSignersAndNoProducer`.
- **Cost:** A producer that does fail in those 10 s is not charged. An outage of under 6 s goes unnoticed. The doctor's and the API's totals still count such turns.
