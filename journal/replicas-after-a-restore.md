# Replicas after a restore

The chain shows a lost transfer. It does not show a lost cursor ([shops-3](bugs/bug-72e50e95-shops-3.md), [shops-13](bugs/bug-72e50e95-shops-13.md)) or a lost rejection ([shops-7](bugs/bug-72e50e95-shops-7.md)).

All that this page says of cursors and skips has been replaced by [plans](receiving-plans.md). What it says of orders still holds.

## A missing cursor

To a replica that has just started, a lost cursor looks like a new one.

- **Make every cursor by an explicit call.** That breaks each first run of a released program, and a call in the start-up code brings the bug back.
- **Let the dump's rows win, by a trigger.** The replica can credit between the dump's `CREATE TABLE` and its `COPY`.
- **Only detect the dump's rows.** Tried: one run of two still credited 600 for 300, in that same gap.
- **Chosen:** a new cursor starts by itself only if the account's first deposit is under an hour old, as in a trial or a new shop. There is no such hour if the database has none of the service's tables, or if the replica knew the lost cursor. Otherwise the error gives a statement for a person to run. Accounts' ids start at random, so a dump's rows join no account of new tables, and are noticed.

## A pending order that may have been decided

- **Wait for asynchronous standbys too.** The primary does not know of one that is cut off.
- **Reject it.** A lost commit may have paid it, and the caller would pay again under a new ref.
- **Stop for a person.** Every planned move would then stop all payments.
- **Chosen:** treat it as if its placing had been lost too. A caller that still waits places it again by itself, and one that got `pending` is already told to.

## Telling a copy from the original

[tills-14](bugs/bug-72e50e95-tills-14.md) and [tills-15](bugs/bug-72e50e95-tills-15.md) were restores that the table's oid did not show.

- **The table's file, in place of its oid.** That shows `TRUNCATE` and not `DELETE`, and `VACUUM FULL` would raise a false doubt.
- **At an upgrade, trust rows that are younger than their primary key,** since a dump makes the key last. That misses a load of data alone.
- **Chosen:** a row names the transaction that wrote it, and is believed only while its `xmin` agrees. Any load writes rows anew, while vacuums and crashes keep `xmin`. A row that names none is not believed.

## A lost skip

- **Count skips, and refuse a cursor that has too few.** To repeat the `Skip` would then also pass over the deposits between the backup and the skip, whose credits are lost.
- **Repeat the skip unasked.** The restore may also have lost a credit by hand, which a person must make again.
- **Only have replicas remember the ranges,** put them back, and stop at the first deposit in one. That was the first fix. But the guide has all replicas stopped for a dump, and then none remembers. It stays, since it also notices restored files.
- **Stop only at deposits that are older than the restore.** That rests on the database's clock, and a quiet rehearsal would pass where the real restore stops.
- **Chosen:** every restored cursor stops for a person, though most services never skip. A cursor names the transaction that wrote it, as an order does. It outlasts a failover if the server has a synchronous standby, since that must need no person. A `Skip` does not end the stop, since a second one may be lost too. At an upgrade, a cursor is trusted if it is younger than its table's primary key.

## A restore that no chain can check

On a new network, no nonce shows that the tables lack the earlier network's last payments.

- **Have `quillway_carry_over` take the account's last nonce.** That is exact, but the last balances have no nonces, and the earlier gateways are gone.
- **Demand one transfer that was saved in these very tables,** since a wallet checks its store against the chain first. [That was wrong](bugs/bug-72e50e95-carry-over-unasked.md).
- **Chosen:** it always asks. A person adds any lost refs, and says so.

## What is left

In each case the tables, the chain and the replicas' memory are just as they would be had the lost commit never been made. Replicas must go on in that history, so they go on in this one.

- **A lost rejection is paid if its ref is sent again.** No rule could refuse that and take a new order.

The rest are open bugs, since a stricter rule or another format would prevent each. Their tests are expected to fail.

- **Restored files** lose a rejection unnoticed if they keep the timeline. They lose a `Skip` unnoticed then too, or if the server had a synchronous standby, as does the promotion of another standby. To doubt every restart and failover would stop credits for a person after a plain crash. A table with no log was considered as a sign, but a crash empties it too, and a copy of a stopped server keeps it. So the guide has two statements that raise the doubt by hand. See `TestRestoredFilesPayNoRejectedOrderThoughNobodyTellsOfTheRestore` and `TestRestoredFilesCreditNothingSkippedThoughNobodyTellsOfTheRestore`.
- **A load of data alone into an earlier release's tables** also hides a lost `Skip`. To doubt those cursors would stop every upgrade. No test shows this.
- **In an account's first hour of deposits,** a replica that starts after the restore takes a lost cursor for new, if the service has tables there. Without the hour, every released program that is paid before its first start would stop. See `TestACursorThatIsLostInItsFirstHourCreditsNothingThatWasSkipped`.
- **A new network** pays lost refs again if the backup has no account of the address, [as a wallet with no record does](bugs/bug-72e50e95-apps-15.md).
