# The explorer misled in eight ways

Found by a model that tested e266838b in Chromium and wrote none of the code. No amount or balance was wrong.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart, a gateway called a cancelled payment "Not found… sending it again is safe". | No block has a rejected transfer, so a gateway forgets it. The text meant the same bytes, and did not say so. | The API's text says that it may have been rejected, and to sign no new payment. The page says "Not known here". |
| A click in a busy account's history opened another row. | Only the table of blocks held still. | Both tables use `heldStill`. |
| One kill of a producer counted twice, and two made it a suspect. | Only silent turns counted as one absence. A dead producer is passed over too. | Both causes do. |
| A change of keys showed no keys. | The page left them out. | The transfer and its account show them. |
| An outage of all producers showed as a hand-off, and its notice pointed at the signers. | Only a lack of signers counted as an outage. | A gap of 6 s beyond the interval before a tenure counts too. While a quorum is heard, the notice points at the producers. |
| A short id of digits alone was searched as a height. | Heights came first. | Ids that the tab has shown do. |
| A memo of 55 bytes that began `refund:` was shown as a refund. | Only the mark and the length were looked at. | Text is never a refund, in `RefundedID` and `refundedId` too, and so in the commands. |
| A cancel, a bulk transfer, a nonce and a change of settings had wrong or vague labels. | | Each says what it is. |

**Tests.** `internal/lab/browser/details_test.go`, `TestAProducerThatIsPassedOverWhileItIsDownHasFailedOnce` and `TestAMemoOfTextIsNoRefundThoughItHasTheMarkAndTheLength`.
