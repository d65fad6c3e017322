# One slow read left a repeated payment pending

On a busy machine a TypeScript test sent confirmed transfers again, and one came back `pending` after 25 s of its 180. No gateway lied at that step.

A repeated payment that the signers have marked final must not be called `confirmed`, so the client reads its status. It gave that read one patience, which the test sets to a second, and then gave up. That is the only way in which this call ends early with `pending`. The failure did not come again in 75 repeats, so the cause is inferred.

Both clients now read up to three times if a read only ran out of time. A base node that fails still ends the call at once. `TestOneSlowReadDoesNotLeaveARepeatedPaymentPending` shows it in Go. The TypeScript test now prints each reason.
