# Owed and spare

A producer answers for [what it owes](../docs/protocol.md#what-a-producer-owes), and not for the queue.

## Measured

`quillway drill overload` and `bench/overload` print the figures.
