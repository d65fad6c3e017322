# Replicas check the database in every statement

## The problem

A model that tested 72e50e95 showed fourteen bugs in the replicas, and most had one cause. A replica learnt something in one statement,
and relied on it in the next: its account's id, that the standby had a commit, or how far it had read. A pooler, a failover or a
restore can put another server between any two statements.

## What was chosen

Each statement checks all that it relies on, in the functions that Go and TypeScript share.

| Question | Chosen | Turned down, and why |
|---|---|---|
| How is an account named? | By its chain and address, in every call. | An id that is a hash of those. Every row of the old tables would need a new key. |
| How is a cancelled wait for the standby seen? | By the warning in the statement's own reply. pgx shows warnings only to the pool's owner, so Go reads the reply itself. | A second, strict statement. That was the last release's way, and a pooler sends it to the new primary. |
| What if a term's write is lost? | Each statement names the term's counts, and fails if the server has less. | Reading all pending orders again now and then. It would mend late, and only orders. |
| Encodings | Bytes. | Refusing all but UTF8. Tables that exist in other encodings must still open. |
| Old replicas during an upgrade | Their functions are dropped, so they fail. | Keeping the functions, which would keep the bugs. |

## The upgrade

In WIN1252, the old Go package stored `é` as `Ã©`, and the TypeScript one as `é`. Nothing says which wrote a row, so a row that can be
read both ways keeps the second reading as an `alias`. Where one ref has two rows, the one that went further keeps it, and the other is never signed.

The first draft dropped each wallet's checkpoint. Its test showed a ref paid twice, since a wallet with none then took old nonces on trust.
Setting it to 0 would have an account look up every transfer that it ever made before it paid again. So it goes back only to the first nonce that has no transfer.

The first draft could also lose a deadlock with an old replica, which locks the tables in another order. It now tries again.

`test/postgres/upgrade_test.go` fills the old tables through the old functions, and checks that the upgraded ones equal new ones.
In eight more runs, a Go replica of 72e50e95 was paying and crediting in WIN1252 while a new one upgraded the tables. Each of 400 orders was paid once and credited once.

## What it costs

None that `BenchmarkOrders` could show, at 1,000 orders a second for 12 s on four cores of a shared machine. These are the median waits of three runs each, in turn.

| | Before | After |
|---|---|---|
| Go | 5.2, 8.2 and 5.2 s | 5.1, 5.2 and 8.3 s |
| TypeScript | 5.4, 5.5 and 6.5 s | 5.8, 5.5 and 8.7 s |
