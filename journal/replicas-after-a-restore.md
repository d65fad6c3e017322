# Replicas after a restore

The chain shows a lost transfer. It does not show a lost cursor ([shops-3](bug-72e50e95-shops-3.md), [shops-13](bug-72e50e95-shops-13.md)) or a lost rejection ([shops-7](bug-72e50e95-shops-7.md)).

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

## What is left

- In an account's first hour of deposits, a replica that starts after the restore takes a lost cursor for new, if the service has tables there.
- A lost rejection is paid if its ref is sent again.
- It is also paid after a restore of the server's files that keeps the timeline. If `synchronous_standby_names` was set, that goes for any restore of files, and for the promotion of a standby that was not the synchronous one.
