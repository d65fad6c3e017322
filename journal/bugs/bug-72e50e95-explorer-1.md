# A gateway that had been paused blamed a healthy producer

- **Found by** a model that used the explorer in a browser, and wrote none of it.
- **How it showed:** A hand-off that came during the pause named the wrong producer.
- **Cause:** The gateway's record named the last producer that it knew of, unless the signers' reports reached it.
- **Fix:** An entry is `unconfirmed` until signers with over 30% of the weight name one producer. The explorer names and charges nobody for such an entry.
- **Test:** `TestTheTurnsSayWhenTheirRecordBeginsAndNameOnlyWhomSignersNamed`, `TestAProducerIsUnconfirmedUntilSignersNameItWhateverTheirCauses`.
- **Cost:** Some hand-offs name no producer. A gateway's log and doctor still give its own guess.
